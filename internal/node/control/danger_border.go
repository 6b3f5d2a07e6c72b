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

// beyondBorders returns those of some time, in which subregion s has its own. Those that a neighbour's own alarm follows are left to it.
func (o *dangerMonitor) beyondBorders(s int, e *edition, r *danger.Rule, own []danger.Reading, during alarm.Span) (all []beyondBorder) {
	for _, side := range []int{-1, +1} {
		var widest *danger.Rule
		for _, other := range e.In(s) {
			if *likeOf(other) == *likeOf(r) && (widest == nil || other.Within > widest.Within) && other.Reaches(own, side) {
				widest = other
			}
		}
		if widest != nil && o.ledger.Covers(s+side) {
			readings := widest.Adjoining(o.ledger.AppendHeard(nil, s+side, r.Measures, during.From, during.To), side)
			all = append(all, beyondBorder{s + side, o.unfollowed(s+side, r, readings)})
		}
	}
	return all
}

// unfollowed drops a subregion's readings of the times for which it is known to have shown a danger like a rule's.
func (o *dangerMonitor) unfollowed(s int, r *danger.Rule, readings []danger.Reading) []danger.Reading {
	if len(readings) == 0 || !o.owned.Contains(s) {
		return readings
	}
	shown := o.logOf(s).TimesShown(likeOf(r))
	return slices.DeleteFunc(readings, func(h danger.Reading) bool {
		return slices.ContainsFunc(shown, func(t alarm.Span) bool { return t.From.Add(-r.Window()) <= h.Taken && h.Taken <= t.To })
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
