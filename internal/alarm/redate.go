package alarm

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Events replay by their dates, so each is dated after those before it. One from a fast clock would pass its date
// on to all that follow. A Redate brings such events back to the present, in the order that they have.

// farAhead is more than clocks that are in step can differ by.
const farAhead = 10 * time.Second

// Redating returns the event that brings the log's dates back to a time which is known to be the present, or nil if none is far ahead.
func (l *Log) Redating(now roster.Time) *Event {
	if l.Episodes(); l.latest.Sub(now) < farAhead {
		return nil
	}
	ev := &Event{At: now, Step: Redate}
	for i := range l.events {
		if at := l.events[i].At; l.events[i].Step != Redate && l.moved.of(at) > now {
			ev.Ahead = append(ev.Ahead, at)
		}
	}
	ev.Ahead = sortedSet(ev.Ahead)
	return ev
}

// moves has the new date for each that was ahead.
type moves map[roster.Time]roster.Time

func (m moves) of(t roster.Time) roster.Time {
	if to, moved := m[t]; moved {
		return to
	}
	return t
}

func (m moves) add(redate *Event) {
	for turn, at := range redate.Ahead {
		m[at] = min(m.of(at), redate.At+roster.Time(1+turn))
	}
}

// apply returns an event with its own date moved, and those by which it refers to others.
func (m moves) apply(recorded *Event) *Event {
	if m.of(recorded.At) == recorded.At && m.of(recorded.Of) == recorded.Of && !slices.ContainsFunc(recorded.Shown, func(s Shown) bool { return m.of(s.At) != s.At }) {
		return recorded
	}
	ev := *recorded
	if at := m.of(ev.At); at != ev.At {
		ev.At, ev.Since, ev.Deed = at, min(ev.Since, at), min(ev.Deed, at)
	}
	ev.Of, ev.Shown = m.of(ev.Of), slices.Clone(ev.Shown)
	for i := range ev.Shown {
		ev.Shown[i].At = m.of(ev.Shown[i].At)
	}
	return &ev
}
