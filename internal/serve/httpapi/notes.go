package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

var shardNote = shardCall[api.Action, recorded]{"note", func(s *Server, c *call, a api.Action) (recorded, error) {
	return s.record(c, &a, func(now roster.Time, confirmed func()) error {
		s.Node.Note(now, a, confirmed)
		return nil
	})
}}

// note adds to the operator log: that of the shard which it is about, if it names a place.
func (s *Server) note(c *call) error {
	var note api.PlacedNote
	taken, err := s.readNote(c, maxNote+kept.MaxTicket, &note)
	if err != nil {
		return err
	}
	if strings.TrimSpace(note.Comment) == "" {
		return problem(http.StatusBadRequest, "the note is empty: put its text in comment")
	}
	subject, shard := "the levee", s.shard
	var subregions api.Subregions
	if note.Subregions != "" {
		if subregions, err = s.parseSubregions(note.Subregions); err != nil {
			return err
		}
		subject, shard = s.Plan.InForce().Stretches.Name(subregions), s.Plan.ShardOf(subregions[0])
	}
	action, err := c.newAction(taken, note.Note, api.VerbNote, subject)
	if err != nil {
		return err
	}
	if action.RequestID != "" {
		s.collectRecords(c.Context(), c.client) // another shard may have its first try, and an answer that was kept with that
	}
	switch {
	case note.Keep != "" && note.Shown != nil, note.Ticket != "" && (note.Keep != "" || note.Shown != nil):
		return problem(http.StatusBadRequest, "give only one of keep, ticket and shown. The note was not added")
	case note.Ticket != "":
		if err := s.keepServed(&action, note.Ticket); err != nil {
			return problem(http.StatusBadRequest, "ticket: %v. The note was not added", err)
		}
	case note.Keep != "":
		q, err := api.ParseCondition(note.Keep)
		q.Subregions = subregions
		if q = kept.Until(q, action.At); err == nil {
			_, err = query.Resolve(s.Plan, q, taken, taken)
		}
		if err != nil {
			return problem(http.StatusBadRequest, "keep: %v. The note was not added", err)
		}
		s.keep(&action, q, nil)
	case note.Shown != nil:
		q, err := s.shownQuery(*note.Shown)
		if err != nil {
			return problem(http.StatusBadRequest, "shown: %v. The note was not added", err)
		}
		s.keep(&action, q, &api.ShownAnswer{Label: note.Shown.Label, Had: note.Shown.Had})
	}
	outcome, err := shardNote.on(s, c, shard, s.peers.patience+confirmPatience, action)
	if err != nil {
		return err
	}
	action = s.asLogged(action)
	action.AwaitsStorage = outcome.Unstored
	return s.confirm(c, action)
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
