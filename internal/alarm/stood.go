package alarm

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// hindsight is how much sooner than its alarm a rule can turn out to have been met, with
	// every reading only a few seconds on its way. It is the default window.
	hindsight = 2 * time.Minute
	// lateSlack keeps a backlog that trickles in from making a record every second.
	lateSlack = sameFlood / 2
)

// stood returns the times, around a given one, for which some of a danger's Raises have stood. which must not tell apart two that are alike.
func (l *Log) stood(during Span, which func(*Event) bool) (spans []Span, in Incident) {
	for _, episodes := range [][]Episode{l.OfKind(api.Danger), l.OfKind(LateDanger)} {
		for i := range episodes {
			e := &episodes[i]
			if lasted := e.Lasted(); lasted.To < during.From || e.Kind == LateDanger && lasted.From > during.To {
				continue
			}
			if own := slices.DeleteFunc(e.stood(l.outlineOf(e), which), func(s Span) bool { return !s.Overlaps(during) }); len(own) > 0 {
				spans, in = append(spans, own...), append(in, *e)
			}
		}
	}
	return spans, in
}

// StoodThroughout returns the episodes that between them have shown such a danger for all of some time, or nil.
func (l *Log) StoodThroughout(during Span, level int, like *api.Peak) Incident {
	spans, in := l.stood(during, func(ev *Event) bool { return ev.Shows(level, like) })
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if s.From > during.From {
			break
		} else if s.To >= during.To {
			return in
		}
		during.From = max(during.From, s.To)
	}
	return nil
}

// stood has a Raise on time count from hindsight before it, and a late one for lateSlack longer at each end.
func (e *Episode) stood(turns []*Event, which func(*Event) bool) (spans []Span) {
	// standing has each such cause's place in spans.
	standing := map[string]int{}
	for _, ev := range turns {
		at, stands := standing[ev.Cause]
		switch such := ev.Step == Raise && which(ev); {
		case such && e.Kind == LateDanger:
			spans = append(spans, ev.During.Widen(lateSlack))
		case such && !stands:
			standing[ev.Cause] = len(spans)
			// It was shown from when it was recorded, which a wrong clock may have put far ahead.
			shown := max(ev.Judged(), min(ev.At, ev.Judged().Add(hindsight)))
			spans = append(spans, Span{From: shown.Add(-hindsight), To: roster.Never})
		case such:
		case stands && (ev.Step == End || ev.Step == Raise):
			spans[at].To = ev.Judged()
			delete(standing, ev.Cause)
		case (ev.Step == Clear || ev.Step == handOver) && ev.At >= e.Closed:
			// An operator has seen no more than the readings that had arrived.
			for _, at := range standing {
				spans[at].To = min(ev.At, e.renewedBefore(ev, which).Add(RenewLatest))
			}
			clear(standing)
		}
	}
	return spans
}

// renewedBefore returns when such a Raise was last judged, before one of the episode's events.
func (e *Episode) renewedBefore(event *Event, which func(*Event) bool) roster.Time {
	passed := false
	for _, ev := range slices.Backward(e.Events) {
		if passed = passed || ev == event; passed && ev.Step == Raise && which(ev) {
			return ev.Judged()
		}
	}
	return 0
}
