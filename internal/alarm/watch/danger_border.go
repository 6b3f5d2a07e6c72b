package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
)

// A length across a border has its alarm on one side, and may have its highest readings on the other.

// beyondBorder is the readings that a neighbour adds to a subregion's danger.
type beyondBorder struct {
	subregion int
	readings  []danger.Reading
}

// beyondBorders returns those of some time, for a look at the windows with some ends. Those that a neighbour's own alarm follows are left to it.
// A look at the past calls it without the lock, so it is given the subregion's rules.
func (o *dangerMonitor) beyondBorders(l evaluation, rules []*danger.Rule, r *danger.Rule, during, ends alarm.Span) (all []beyondBorder) {
	s, own := l.subregion, l.seen.uncounted(0, r.Measures, during, ends)
	for _, side := range []int{-1, +1} {
		var widest *danger.Rule
		for _, other := range rules {
			if *likeOf(other) == *likeOf(r) && (widest == nil || other.Within > widest.Within) && other.Reaches(own, side) {
				widest = other
			}
		}
		if widest != nil && o.ledger.Covers(s+side) {
			readings := widest.Adjoining(l.seen.uncounted(side, r.Measures, during, ends), side)
			if len(readings) > 0 {
				all = append(all, beyondBorder{s + side, l.seen.unfollowed(side, r, readings, during.Join(ends))})
			}
		}
	}
	return all
}

// shownTimes is when a log of so many events has shown such a danger, during some time.
type shownTimes struct {
	events int
	like   api.Peak
	during alarm.Span
	spans  []alarm.Span
}

// unfollowed drops a neighbour's readings of the times for which it is known to have shown a danger like a rule's.
func (e *evidence) unfollowed(side int, r *danger.Rule, readings []danger.Reading, during alarm.Span) []danger.Reading {
	o, s, shown := e.monitor, e.subregion+side, &e.shown[side+1]
	if len(readings) == 0 || !o.owned.Contains(s) {
		return readings
	}
	// Without the lock it goes by the alarms that the look was prepared with, or later ones. A look that they overtake is tried again.
	like, overtaken := likeOf(r), e.lock == nil && shown.events != len(o.logOf(s).Events())
	if during = during.Widen(r.Window()); overtaken || shown.like != *like || shown.during.Join(during) != shown.during {
		e.locked(func() {
			log := o.logOf(s)
			*shown = shownTimes{len(log.Events()), *like, during, log.Stood(during, func(ev *alarm.Event) bool { return ev.Shows(0, like) })}
		})
	}
	return slices.DeleteFunc(readings, func(h danger.Reading) bool {
		return slices.ContainsFunc(shown.spans, func(t alarm.Span) bool { return t.From.Add(-r.Window()) <= h.Taken && h.Taken <= t.To })
	})
}

// peakOf returns that of a subregion's own readings of some time, and of those beyond its borders.
func (o *dangerMonitor) peakOf(l evaluation, e *edition, r *danger.Rule, during alarm.Span) *api.Peak {
	peak := r.Peak(o.plan, l.subregion, l.seen.uncounted(0, r.Measures, during, during))
	for _, b := range o.beyondBorders(l, o.rulesIn(e, l.subregion, during.To), r, during, during) {
		if p := r.Peak(o.plan, b.subregion, b.readings); p.Beats(peak) {
			peak = p
		}
	}
	return peak
}

// likeOf returns a peak of the measure and direction that a rule is about.
func likeOf(r *danger.Rule) *api.Peak { return &api.Peak{Kind: r.Kind, Low: r.Below != nil} }
