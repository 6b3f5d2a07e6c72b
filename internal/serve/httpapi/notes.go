package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/keeper"
)

type noteAction struct {
	Action api.Action
	By     *revision.Bearer
	// Subregions are those that it is about.
	Subregions []int `json:",omitempty"`
}

var shardNote = shardCall[noteAction, recorded]{"note", func(s *Server, c *call, in noteAction) (recorded, error) {
	if err := cmp.Or(s.refuseEnded(c, in.By), s.refuseOutside(in.By, in.Subregions...)); err != nil {
		return recorded{}, err
	}
	return s.record(c, &in.Action, func(now roster.Time, confirmed func()) error {
		s.Node.Note(now, in.Action, confirmed)
		return nil
	})
}}

// shardsToFile returns the fewest shards whose logs bring a note into every list about one of its subregions.
// A list reads the logs of the shards beside those that it names too.
func (s *Server) shardsToFile(subregions []int) (shards []int) {
	for _, shard := range s.shardsWithin(0, subregions) {
		if len(shards) == 0 || shard > shards[len(shards)-1]+1 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// note adds to the operator log: where it is about, or in this process's shard if it names no place.
// A district's note that names no place is about that district.
func (s *Server) note(c *call) error {
	var note api.PlacedNote
	taken, err := s.readNote(c, maxNote+kept.MaxTicket, &note)
	if err != nil {
		return err
	}
	if strings.TrimSpace(note.Comment) == "" {
		return problem(http.StatusBadRequest, "the note is empty: put its text in comment")
	}
	subject, shards := "the levee", []int{s.shard}
	subregions := s.Plan.InForce().SubregionsOf(c.district)
	if note.Subregions != "" {
		if subregions, err = s.parseSubregions(note.Subregions); err != nil {
			return err
		}
	}
	if err := s.refuseOutside(c.by, subregions...); err != nil {
		return err
	}
	if subregions != nil {
		subject, shards = s.Plan.InForce().Stretches.Name(subregions), s.shardsToFile(subregions)
	}
	action, err := c.newAction(taken, note.Note, api.VerbNote, subject)
	if err != nil {
		return err
	}
	var first *api.Action
	if action.RequestID != "" {
		first, _ = shardFirstTry.from(s, c, shards[0], s.peers.Patience, action) // a shard that does not answer will not take the note either
	}
	switch {
	case note.Keep != "" && note.Shown != nil, note.Ticket != "" && (note.Keep != "" || note.Shown != nil):
		return problem(http.StatusBadRequest, "give only one of keep, ticket and shown. The note was not added")
	case note.Ticket != "":
		answer, err := kept.OpenTicket(note.Ticket, s.keeper.Authority(), s.ticketEra())
		if err != nil {
			return problem(http.StatusBadRequest, "ticket: %v. The note was not added", err)
		}
		if err := s.refuseForeignAnswer(c.by, answer.Query()); err != nil {
			return err
		}
		s.keepServed(&action, first, shards, answer)
	case note.Keep != "":
		q, err := api.ParseCondition(note.Keep)
		q.Subregions = subregions
		if q = keeper.Until(q, action.At); err == nil {
			_, err = query.Resolve(s.Plan, q, taken, taken)
		}
		if err != nil {
			return problem(http.StatusBadRequest, "keep: %v. The note was not added", err)
		}
		s.keep(&action, first, shards, q, nil)
	case note.Shown != nil:
		q, err := s.shownQuery(*note.Shown)
		if err != nil {
			return problem(http.StatusBadRequest, "shown: %v. The note was not added", err)
		}
		if err := s.refuseForeignAnswer(c.by, q.Values().Encode()); err != nil {
			return err
		}
		s.keep(&action, first, shards, q, &api.ShownAnswer{Label: note.Shown.Label, Had: note.Shown.Had})
	}
	outcome, err := recordEach(shards, func(shard int) (recorded, error) {
		return shardNote.on(s, c, shard, s.peers.Patience+confirmPatience, noteAction{action, c.by, subregions})
	})
	if err != nil {
		return err
	}
	action = s.asLogged(*cmp.Or(first, &action))
	action.AwaitsStorage = outcome.Unstored
	return s.confirm(c, action)
}

// refuseForeignAnswer is refuseOutside for an answer that is to be kept. Its query is in URL form.
func (s *Server) refuseForeignAnswer(by *revision.Bearer, query string) error {
	params, _ := url.ParseQuery(query) // this network wrote it
	subregions, err := api.ParseSubregions(params.Get("subregions"))
	if err != nil || len(subregions) == 0 {
		return refuseBeyondDistricts(by, "an answer for the whole levee")
	}
	return s.refuseOutside(by, subregions...)
}

// shownQuery checks an answer that a note rests on, and returns its question.
func (s *Server) shownQuery(shown api.ShownAnswer) (api.Query, error) {
	params, err := url.ParseQuery(shown.Query)
	switch {
	case err != nil:
		return api.Query{}, err
	case !params.Has("to"):
		return api.Query{}, errors.New("its query must have the answer's from and to")
	case !slices.Contains([]api.Label{api.Complete, api.GapsExplained, api.Suspect, api.Unavailable}, shown.Label):
		return api.Query{}, fmt.Errorf("%.40q is no label", shown.Label)
	case min(shown.Had.Readings, shown.Had.Gaps, shown.Had.Pending) < 0:
		return api.Query{}, errors.New("a count is negative")
	}
	q, err := s.parseQuery(params)
	return q.Query, err
}
