package control

import (
	"slices"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Only a batch brings a period to be judged for danger at a process that starts again. So none is deleted before its readings have been.

// judgedLog is how far a log's readings have been judged since the process started.
type judgedLog struct {
	done signedlog.Vector
	// next is how far the log went in period. It is done once no period up to that one is listed.
	next   signedlog.Vector
	period roster.Period
}

func (s *sealer) noteJudged(sub *subregion) {
	j, now := &sub.sealing.judged, s.plan.PeriodAt(s.clock.Date())
	if now == j.period {
		return
	}
	for near := range s.plan.LogsOf(roster.Span{First: sub.index, Last: sub.index}).All {
		if s.toBeJudged(near, 0, j.period) {
			return
		}
	}
	*j = judgedLog{done: j.next, next: slices.Clone(sub.data.Vector()), period: now}
}

// awaitsJudging reports whether a batch has a reading that may be yet to be judged.
func (s *sealer) awaitsJudging(sub *subregion, b *signedlog.Batch) bool {
	if sub.sealing.judged.done.Of(b.Head.Incarnation).Seq >= b.Head.Seq {
		return false
	}
	return slices.ContainsFunc(s.ledger.Verify(b), func(r ledger.Verified) bool {
		return r.HasReading && r.Period < sub.sealing.due && s.toBeJudged(r.Subregion, r.Period, r.Period) // one that is dated ahead holds nothing up
	})
}

func (s *sealer) toBeJudged(subregion int, first, last roster.Period) bool {
	return s.layout.owned.Contains(subregion) && slices.ContainsFunc([]ledger.Docket{ledger.Arrived, ledger.Postponed}, func(docket ledger.Docket) bool {
		_, _, listed := s.ledger.Listed(docket, subregion, first, last)
		return listed
	})
}
