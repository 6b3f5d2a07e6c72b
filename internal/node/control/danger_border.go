package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// A length across a border has its alarm on one side, and may have its highest readings on the other.

// beyondBorder is the readings that a neighbour adds to a subregion's danger.
type beyondBorder struct {
	subregion int
	readings  []danger.Reading
}

// beyondBorders returns those of some time, in which subregion s has its own. A neighbour that has an alarm for that time adds none.
func (o *dangerMonitor) beyondBorders(s int, e *edition, r *danger.Rule, own []danger.Reading, during alarm.Span) (all []beyondBorder) {
	for _, side := range []int{-1, +1} {
		var widest *danger.Rule
		for _, other := range e.In(s) {
			if *likeOf(other) == *likeOf(r) && (widest == nil || other.Within > widest.Within) && other.Reaches(own, side) {
				widest = other
			}
		}
		if widest != nil && o.ledger.Covers(s+side) && !o.alarmed(s+side, during) {
			all = append(all, beyondBorder{s + side, widest.Adjoining(o.ledger.AppendHeard(nil, s+side, r.Measures, during.From, during.To), side)})
		}
	}
	return all
}

// alarmed reports whether a subregion is known to have had a danger alarm in any part of some time.
func (o *dangerMonitor) alarmed(s int, during alarm.Span) bool {
	return o.owned.Contains(s) && slices.ContainsFunc(o.logOf(s).Episodes(), func(e alarm.Episode) bool {
		return (e.Kind == api.Danger || e.Kind == alarm.LateDanger) && e.Lasted().From <= during.To && during.From <= e.Lasted().To
	})
}

// heights is the readings by which a danger's peak and growth are measured.
type heights struct {
	own    []danger.Reading
	beyond []beyondBorder
}

func (o *dangerMonitor) heightsNow(l evaluation, r *danger.Rule) heights {
	own := o.recent(l, r)
	return heights{own, o.beyondBorders(l.subregion, o.rules.current(), r, own, alarm.Span{From: l.present.Add(-recentFor(r)), To: l.present})}
}

func (o *dangerMonitor) heightsIn(s int, e *edition, r *danger.Rule, spell *danger.Spell) heights {
	return heights{spell.All, o.beyondBorders(s, e, r, spell.All, alarm.Span{From: spell.First.Add(-r.Window()), To: spell.Last})}
}

// all returns them in order of time, if the subregion's own are.
func (h heights) all() []danger.Reading {
	if h.beyond == nil {
		return h.own
	}
	all := slices.Clone(h.own)
	for _, b := range h.beyond {
		all = append(all, b.readings...)
	}
	slices.SortStableFunc(all, byTaken)
	return all
}

func (h heights) peak(plan *roster.Plan, s int, r *danger.Rule) *api.Peak {
	peak := r.Peak(plan, s, h.own)
	for _, b := range h.beyond {
		if p := r.Peak(plan, b.subregion, b.readings); p.Beats(peak) {
			peak = p
		}
	}
	return peak
}
