package alarm

import (
	"example.com/levee/internal/alarm/danger"
)

// A flood of days has thousands of renewals and acknowledgements, and its
// monitor asks about it hundreds of times a second. So that goes by an outline.

// outline is the events of a danger's episode that can change what stands.
type outline []*Event

func (l *Log) outlineOf(e *Episode) outline {
	o, made := l.outlines[&e.Events[0]]
	if !made {
		if l.outlines == nil {
			l.outlines = map[**Event]outline{}
		}
		o = e.turns()
		l.outlines[&e.Events[0]] = o
	}
	return o
}

func (e *Episode) turns() (turns []*Event) {
	standing := map[string]*Event{}
	for _, ev := range e.Events {
		switch was := standing[ev.Cause]; {
		case ev.Step == Raise && (was == nil || e.Kind == LateDanger || !alike(was, ev)):
			standing[ev.Cause] = ev
		case ev.Step == End:
			delete(standing, ev.Cause)
		case ev.Step == Clear || ev.Step == handOver:
			clear(standing)
		default:
			continue
		}
		turns = append(turns, ev)
	}
	return turns
}

// alike reports whether two Raises of one cause have the same level, rule, measure and direction.
func alike(a, b *Event) bool {
	p, q := a.peak(), b.peak()
	if p == nil || q == nil || a.Measure.Rule == nil || b.Measure.Rule == nil {
		return false
	}
	return a.Level == b.Level && p.Kind == q.Kind && p.Low == q.Low && danger.Same(*a.Measure.Rule, *b.Measure.Rule)
}
