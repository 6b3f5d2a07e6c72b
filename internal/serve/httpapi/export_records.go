package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export/tables"
	"example.com/levee/internal/shard/control"
)

// exportRecords is the piece that has the alarms and the operator log. It is dated before anything is
// gathered for it, and before any reading arrived that has yet to be judged.
func (s *Server) exportRecords(c *call) error {
	subregions, window, err := s.exportWindow(c)
	if err != nil {
		return err
	}
	piece := api.ExportPiece{From: window.From, To: window.To, Subregions: subregions.String(), Issued: s.Node.Date(s.Now()).Stamp()}
	if piece.Issued < piece.To {
		return tooSoon("it is only %v: ask again once the window has ended at %v", piece.Issued, piece.To)
	}
	if err := s.admitRecords(c); err != nil {
		return err
	}
	// The reply's headers are not saved, so whatever they doubt must be in the piece.
	if api.DoubtsIn(c.header())&(api.CutOff|api.MayLackRecords|api.ClockUnconfirmed) != 0 {
		piece.Unreachable = subregions
	}
	// This comes before the records, so that they have the alarms of whatever it calls judged.
	judged, unanswered := s.judgedIn(c, subregions, window)
	var behind time.Duration
	for _, j := range judged {
		switch {
		case j.Unread || j.Expired != 0:
			unanswered = append(unanswered, j.Subregion)
		case j.Waiting || piece.Issued-api.Time(j.Behind.Milliseconds()) < piece.To:
			piece.Unjudged = append(piece.Unjudged, j.Subregion)
		default:
			behind = max(behind, j.Behind)
		}
	}
	piece.Issued -= api.Time(behind.Milliseconds())
	piece.Expired, piece.Instruments = expiredIn(judged), s.hasInstruments(subregions, window)
	list, err := s.alarmsIn(c, subregions, window)
	if err != nil {
		return err
	}
	log, err := s.actionsIn(c, subregions, window)
	if err != nil {
		return err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return err
	}
	alarms, errAlarms := tables.Alarms(list.Alarms)
	actions, errActions := tables.Actions(log.Actions)
	if err := cmp.Or(errAlarms, errActions); err != nil {
		return err
	}
	piece.Unreachable = slices.Compact(slices.Sorted(slices.Values(slices.Concat(piece.Unreachable, piece.Unjudged, unanswered, list.Unreachable, log.Unreachable))))
	return s.sendPiece(c, http.StatusOK, piece, "", alarms, actions)
}

type judgedQuery struct {
	Subregions []int
	From, To   roster.Time
}

var shardJudged = shardCall[judgedQuery, []control.Judged]{"judged", func(s *Server, _ *call, q judgedQuery) ([]control.Judged, error) {
	if err := s.owns(q.Subregions...); err != nil {
		return nil, err
	}
	return s.Node.JudgedIn(s.Now(), q.Subregions, q.From, q.To), nil
}}

// judgedIn asks each shard how far it has judged a window.
func (s *Server) judgedIn(c *call, subregions []int, w api.Window) (judged []control.Judged, unanswered []int) {
	shares, unanswered := shardJudged.acrossNoting(s, c, subregions, s.peers.Patience, func(some []int) judgedQuery {
		return judgedQuery{some, roster.TimeOf(w.From.UTC()), roster.TimeOf(w.To.UTC())}
	})
	for _, sh := range shares {
		if sh.err != nil {
			unanswered = append(unanswered, sh.Subregions...)
		} else {
			judged = append(judged, sh.out...)
		}
	}
	return judged, unanswered
}

// expiredIn returns an api.ExportPiece's Expired.
func expiredIn(judged []control.Judged) (latest api.Time) {
	for _, j := range judged {
		if j.Expired != 0 {
			latest = max(latest, j.Expired.Stamp())
		}
	}
	return latest
}
