package alarm

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

const (
	// hindsight is how much sooner than its alarm a rule can turn out to have been met, with
	// every reading only a few seconds on its way. It is the default window.
	hindsight = 2 * time.Minute
	// lateSlack keeps a backlog that trickles in from making a record every second.
	lateSlack = sameFlood / 2
)

// DangerAsks returns those that were made about some time, on time or late.
func (l *Log) DangerAsks(during Span) (asks []danger.Ask) {
	for _, ev := range l.asking {
		for _, a := range ev.Asks {
			if during.Has(a.At) {
				asks = append(asks, a)
			}
		}
	}
	return asks
}

// NextRound returns the Round for a danger's Raise that has Asks.
func (l *Log) NextRound() int { return l.round + 1 }

// Stood returns the times, around a given one, for which some of a danger's Raises have stood. which must not tell apart two that are alike.
func (l *Log) Stood(during Span, which func(*Event) bool) []Span {
	spans, _ := l.stood(during, which, 0, 0)
	return spans
}

func (l *Log) stood(during Span, which func(*Event) bool, lead, slack time.Duration) (spans []Span, in Incident) {
	for _, episodes := range [][]Episode{l.OfKind(api.Danger), l.OfKind(LateDanger)} {
		for i := range episodes {
			e := &episodes[i]
			if lasted := e.Lasted(); lasted.To < during.From || e.Kind == LateDanger && lasted.From > during.To {
				continue
			}
			if own := slices.DeleteFunc(e.stood(l.outlineOf(e).turns, which, lead, slack), func(s Span) bool { return !s.Overlaps(during) }); len(own) > 0 {
				spans, in = append(spans, own...), append(in, *e)
			}
		}
	}
	return spans, in
}

// StoodThroughout returns the episodes that between them have shown such a danger for all of some time, or nil.
func (l *Log) StoodThroughout(during Span, level int, like *api.Peak) Incident {
	spans, in := l.stood(during, func(ev *Event) bool { return ev.Shows(level, like) }, hindsight, lateSlack)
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

// Repeats reports whether some late asks, if there are any, only remind of times in which the incident was reminding, and has been answered since.
func (in Incident) Repeats(asks []danger.Ask, remind time.Duration) bool {
	if len(asks) > 0 && slices.ContainsFunc(in, func(e Episode) bool { return !e.Answered() }) {
		return false
	}
	return !slices.ContainsFunc(asks, func(late danger.Ask) bool {
		before, after := false, false
		for i := range in {
			for _, made := range in[i].Asks {
				for _, a := range made.Shows {
					if in[i].Kind == api.Danger && danger.SameClass(a.Rule, late.Rule) && a.At.Sub(late.At).Abs() <= remind {
						before, after = before || a.At < late.At, after || a.At > late.At
					}
				}
			}
		}
		return !late.Reminder || !before || !after
	})
}

// stood has a Raise on time count from lead before it, and a late one for slack longer at each end.
func (e *Episode) stood(turns []*Event, which func(*Event) bool, lead, slack time.Duration) (spans []Span) {
	// standing has each such cause's place in spans.
	standing := map[string]int{}
	for _, ev := range turns {
		at, stands := standing[ev.Cause]
		switch such := ev.Step == Raise && which(ev); {
		case such && e.Kind == LateDanger:
			spans = append(spans, ev.During.Widen(slack))
		case such && !stands:
			standing[ev.Cause] = len(spans)
			// It was shown from when it was recorded, which a wrong clock may have put far ahead.
			shown := max(ev.Judged(), min(ev.At, ev.Judged().Add(lead)))
			spans = append(spans, Span{From: shown.Add(-lead), To: roster.Never})
		case such:
		case stands && (ev.Step == End || ev.Step == Raise):
			spans[at].To = ev.Judged()
			delete(standing, ev.Cause)
		case ev.Step == Clear && ev.At >= e.Closed:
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
