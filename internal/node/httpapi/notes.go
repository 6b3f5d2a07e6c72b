package httpapi

import (
	"net/http"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/node/kept"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

var shardNote = shardCall[api.Action, struct{}]{"note", func(s *Server, c *call, a api.Action) (struct{}, error) {
	return s.record(c, api.VerbNote, func(now roster.Time, confirmed func()) error {
		s.Node.Note(now, a, confirmed)
		return nil
	})
}}

// note adds to the operator log: that of the shard which it is about, if it names a place.
func (s *Server) note(c *call) error {
	var note api.PlacedNote
	taken, err := s.readNote(c, maxNote, &note)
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
		subject, shard = subregions.Named(s.Plan.InForce().Stretches.Holding(subregions...)), s.Plan.ShardOf(subregions[0])
	}
	action, err := c.newAction(taken, note.Note, api.VerbNote, subject)
	if err != nil {
		return err
	}
	if note.Keep != "" {
		q, err := api.ParseCondition(note.Keep)
		q.Subregions = subregions
		if q = kept.Until(q, action.At); err == nil {
			_, err = query.Resolve(s.Plan, q, taken, taken)
		}
		if err != nil {
			return problem(http.StatusBadRequest, "keep: %v. The note was not added", err)
		}
		s.keep(&action, q)
	}
	if _, err := shardNote.on(s, c, shard, s.peers.patience+confirmPatience, action); err != nil {
		return err
	}
	return s.confirm(c, action)
}
