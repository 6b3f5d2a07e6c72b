package alarm

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// A danger is news unless an alarm is showing one like it in that place. A danger is like
// a peak if it has the same measure and direction, and at least some level.

// Place is a length of levee, and the ends of the first and the last window for which an alarm has shown a danger there.
type Place struct {
	KM api.KMRange
	Span
	// asked says that it has called for attention.
	asked bool
}

func (ev *Event) lengths() []api.KMRange {
	if ev.Places != nil {
		return ev.Places
	}
	return []api.KMRange{ev.KM}
}

// placesShown returns where and when an episode that was raised on time has shown such a danger.
func (e *Episode) placesShown(level int, like *api.Peak) (all []Place) {
	present, open := live{}, 0 // all[open:] have not ended
	end := func(t roster.Time) {
		for ; open < len(all); open++ {
			all[open].To = t
		}
	}
	begin := func(ev *Event, from roster.Time, asked bool) {
		for _, km := range ev.lengths() {
			all = append(all, Place{km, Span{from, roster.Never}, asked})
		}
	}
	for i := range e.Events {
		ev := &e.Events[i]
		present.follow(ev)
		remains := false
		for _, met := range present {
			remains = remains || met.shows(level, like)
		}
		switch {
		case !remains:
			end(ev.Judged())
		case ev.Step == Recede && ev.Level == level && ev.Like.Kind == like.Kind && ev.Like.Low == like.Low:
			end(ev.Judged())
			begin(ev, ev.Judged(), true)
		case present[ev.Cause] == ev && ev.shows(level, like):
			begin(ev, ev.Judged().Add(-hindsight), open == len(all) || ev.Round > 0 || slices.Contains(e.Asks, ev.ask()))
		}
	}
	end(e.Closed)
	return all
}

// Showing returns the places for which an open episode has asked for attention to such a danger, where that is still present.
func (e *Episode) Showing(level int, like *api.Peak) (places []api.KMRange) {
	for _, p := range e.placesShown(level, like) {
		if p.asked && p.To == roster.Never {
			places = append(places, p.KM)
		}
	}
	return places
}

// PlacesTold returns where such a danger has been asked about, around some time. A late episode's places hold for all
// of that time, since its backlog may have more to come. If there is one, round is the Round with which a late finding asks again.
func (l *Log) PlacesTold(level int, like *api.Peak, during Span) (places []Place, round int) {
	for _, e := range l.Episodes() {
		switch {
		case !e.Lasted().overlaps(during.widen(hindsight)):
		case e.Kind == api.Danger:
			places = append(places, slices.DeleteFunc(e.placesShown(level, like), func(p Place) bool { return !p.asked || !p.overlaps(during.widen(hindsight)) })...)
		case e.Kind == LateDanger:
			if e.Lasted().overlaps(during) {
				round = e.NextRound()
			}
			for i := range e.Events {
				if ev := &e.Events[i]; ev.shows(level, like) && slices.Contains(e.Asks, ev.ask()) {
					for _, km := range ev.lengths() {
						places = append(places, Place{KM: km, Span: during})
					}
				}
			}
		}
	}
	return places, round
}

// LastAskedAbout returns the latest time of which a call for attention to such a danger has told, or 0. It leaves out
// those that tell only of what came well after a given time, and those whose rule was not met: one spike is no flood that has been told of.
func (l *Log) LastAskedAbout(level int, like *api.Peak, until roster.Time) (last roster.Time) {
	for _, e := range l.Episodes() {
		for i := range e.Events {
			ev := &e.Events[i]
			if shownAs(e.Kind) == api.Danger && ev.shows(level, like) && ev.During.From.Add(-hindsight) <= until && (ev.Measure == nil || !ev.Measure.Unmet) &&
				(e.Kind == LateDanger || ev.Round > 0 || slices.Contains(e.Asks, ev.ask())) {
				last = max(last, ev.Judged())
			}
		}
	}
	return last
}
