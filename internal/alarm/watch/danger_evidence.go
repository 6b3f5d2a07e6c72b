package watch

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// evidence is the readings for one look at a subregion, and what its rules have each needed of them.
type evidence struct {
	*danger.Tallies
	judge     *dangerJudge
	subregion int
	silences  map[slots]int
}

// read returns a subregion's readings for a rule, in a window that ends at a given time.
func (e *evidence) read(s int, r *danger.Rule, window time.Duration, end roster.Time) []danger.Reading {
	return e.Window(s, r.Measures, end.Add(-window), end)
}

// uncounted is for a caller that goes by values and places alone. A side of 0 is the subregion's own.
func (e *evidence) uncounted(side int, kind roster.Kind, during alarm.Span) []danger.Reading {
	return e.Readings(e.subregion+side, kind, during.From, during.To)
}

type slots struct {
	kind   roster.Kind
	during alarm.Span
}

// silent is the ledger's SilentSlots.
func (e *evidence) silent(kind roster.Kind, during alarm.Span) int {
	n, counted := e.silences[slots{kind, during}]
	if !counted {
		if e.silences == nil {
			e.silences = map[slots]int{}
		}
		n = e.judge.ledger.SilentSlots(e.subregion, kind, during.From, during.To)
		e.silences[slots{kind, during}] = n
	}
	return n
}

// peak returns that of the subregion's readings of some time, and of any that count with them across a border.
func (e *evidence) peak(r *danger.Rule, during alarm.Span) *api.Peak {
	return e.Peak(e.subregion, r, during)
}

// likeOf returns a peak of the measure and direction that a rule is about.
func likeOf(r *danger.Rule) *api.Peak { return &api.Peak{Kind: r.Kind, Low: r.Below != nil} }
