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

// telling is a time for which an episode has shown a danger.
type telling struct {
	Span
	by *Episode
}

// Told returns the episodes that between them have shown a danger of at least some
// level, throughout a time. It returns none if they leave any of that time out.
func (l *Log) Told(level api.Level, during Span) Incident { return l.ToldOf(level, nil, during) }

// ToldOf is Told for the dangers of the same measure and direction as a peak.
func (l *Log) ToldOf(level api.Level, like *api.Peak, during Span) (by Incident) {
	var all []telling
	episodes := l.Episodes()
	for i := range episodes {
		for _, span := range episodes[i].shown(slices.Index(levels, level), like) {
			if span.overlaps(during) {
				all = append(all, telling{span, &episodes[i]})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b telling) int { return cmp.Compare(a.From, b.From) })
	reached := during.From
	for _, t := range all {
		if t.From > reached {
			return nil
		}
		reached, by = max(reached, t.To), append(by, *t.by)
	}
	if reached < during.To {
		return nil
	}
	return by
}

// TimesShown returns those for which any episode has shown a danger of the same measure and direction as a peak.
func (l *Log) TimesShown(like *api.Peak) (spans []Span) {
	for _, e := range l.Episodes() {
		spans = append(spans, e.shown(0, like)...)
	}
	return spans
}

// shown returns the times for which the episode has shown a danger of at least a level.
func (e *Episode) shown(level int, like *api.Peak) (spans []Span) {
	if shownAs(e.Kind) != api.Danger {
		return nil
	}
	// standing has each such cause's place in spans, and renewed when it was last raised.
	standing, renewed := map[string]int{}, roster.Time(0)
	for i := range e.Events {
		ev := &e.Events[i]
		at, stands := standing[ev.Cause]
		switch grave := ev.shows(level, like); {
		case grave && e.Kind == LateDanger:
			spans = append(spans, ev.During.widen(lateSlack))
		case grave && !stands && ev.Measure != nil && ev.Measure.Unmet: // it has lapsed
		case grave && !stands:
			standing[ev.Cause], renewed = len(spans), ev.Judged()
			// It was shown from when it was recorded, which a wrong clock may have put far ahead.
			shown := max(renewed, min(ev.At, renewed.Add(hindsight)))
			spans = append(spans, Span{shown.Add(-hindsight), roster.Never})
		case grave:
			renewed = ev.Judged()
		case stands && (ev.Step == End || ev.Step == Lapse || ev.Step == Raise):
			spans[at].To = ev.Judged()
			delete(standing, ev.Cause)
		case ev.Step == Clear && ev.At >= e.Closed:
			// An operator has seen no more than the readings that had arrived.
			for _, at := range standing {
				spans[at].To = min(ev.At, renewed.Add(RenewLatest))
			}
			clear(standing)
		}
	}
	return spans
}
