package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// A length across a border has its alarm on one side, and may have its highest readings on the other.

// beyondBorder is the readings that a neighbour adds to a subregion's danger.
type beyondBorder struct {
	subregion int
	readings  []danger.Reading
}

// beyondBorders returns those of some time, for a look at the windows with some ends. Those that a neighbour's own alarm follows are left to it.
func (j *dangerJudge) beyondBorders(l evaluation, rules []*danger.Rule, r *danger.Rule, during, ends alarm.Span) (all []beyondBorder) {
	s, own := l.subregion, l.seen.uncounted(0, r.Measures, during)
	for _, side := range []int{-1, +1} {
		var widest *danger.Rule
		for _, other := range rules {
			if *likeOf(other) == *likeOf(r) && (widest == nil || other.Within > widest.Within) && other.Reaches(own, side) {
				widest = other
			}
		}
		if widest != nil && j.ledger.Covers(s+side) {
			readings := widest.Adjoining(l.seen.uncounted(side, r.Measures, during), side)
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
	j, s, shown := e.judge, e.subregion+side, &e.shown[side+1]
	if len(readings) == 0 || !j.owned.Contains(s) {
		return readings
	}
	log, like := j.logOf(s), likeOf(r)
	if during = during.Widen(r.Window()); shown.events != len(log.Events()) || shown.like != *like || shown.during.Join(during) != shown.during {
		*shown = shownTimes{len(log.Events()), *like, during, log.Stood(during, func(ev *alarm.Event) bool { return ev.Shows(0, like) })}
	}
	return slices.DeleteFunc(readings, func(h danger.Reading) bool {
		return slices.ContainsFunc(shown.spans, func(t alarm.Span) bool { return t.From.Add(-r.Window()) <= h.Taken && h.Taken <= t.To })
	})
}

// peakKey is all that peakOf goes by, within one look.
type peakKey struct {
	edition *danger.Book
	kind    roster.Kind
	low     bool
	window  time.Duration
	during  alarm.Span
}

// peakOf returns that of a subregion's own readings of some time, and of those beyond its borders.
func (j *dangerJudge) peakOf(l evaluation, e *edition, r *danger.Rule, during alarm.Span) *api.Peak {
	key := peakKey{e.Book, r.Measures, r.Below != nil, r.Window(), during}
	peak, known := l.seen.peaks[key]
	if known {
		return peak
	}
	peak = r.Peak(j.plan, l.subregion, l.seen.uncounted(0, r.Measures, during))
	for _, b := range j.beyondBorders(l, j.census.rulesIn(e, l.subregion, during.To), r, during, during) {
		if p := r.Peak(j.plan, b.subregion, b.readings); p.Beats(peak) {
			peak = p
		}
	}
	if l.seen.peaks == nil {
		l.seen.peaks = map[peakKey]*api.Peak{}
	}
	l.seen.peaks[key] = peak
	return peak
}

// likeOf returns a peak of the measure and direction that a rule is about.
func likeOf(r *danger.Rule) *api.Peak { return &api.Peak{Kind: r.Kind, Low: r.Below != nil} }
