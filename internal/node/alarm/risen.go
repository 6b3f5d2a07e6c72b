package alarm

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Enough captured sensors can put all the Leaders out of a flood's reach. So far below the peak that an ask
// has shown, each sensor is held against what it read itself, which no other can change.

const (
	// risenRest is how long an ask for one sensor's rise stands for others to about that size.
	// Sensors that walk into the lesser of two boils rise just so, for as long as it lasts.
	risenRest = 30 * time.Minute
	// mostMarks bounds a record. A sensor that is left out can only ask too soon.
	mostMarks = 256
)

// Marks returns what an ask must keep of some readings: the highest of each sensor that is beyond a
// limit. It is nil if no size is markedly higher than the limit and markedly lower than the peak.
func Marks(readings []Leader, limit int) []Leader {
	marks := slices.DeleteFunc(slices.Clone(readings), func(l Leader) bool { return l.Size <= limit })
	slices.SortFunc(marks, func(a, b Leader) int { return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Sensor, b.Sensor)) })
	if len(marks) == 0 || !MarkedlyHigher(marks[0].Size, markedlyAbove(limit)) {
		return nil
	}
	seen := map[int]bool{}
	marks = slices.DeleteFunc(marks, func(l Leader) bool {
		again := seen[l.Sensor]
		seen[l.Sensor] = true
		return again
	})
	return marks[:min(len(marks), mostMarks)]
}

// Calls are the Raises that have asked for attention to one measure and direction, by the times that they tell of.
type Calls []*Event

// Calls returns the episodes' about such a danger.
func (in Incident) Calls(like *api.Peak) (calls Calls) {
	for _, e := range in {
		for i := range e.Events {
			if ev := &e.Events[i]; ev.shows(0, like) && ev.Measure != nil && slices.Contains(e.Asks, ev.ask()) {
				calls = append(calls, ev)
			}
		}
	}
	slices.SortStableFunc(calls, func(a, b *Event) int { return cmp.Compare(a.During.From, b.During.From) })
	return calls
}

// Overlook reports whether a reading has risen markedly, over a limit and over its sensor's own mark, though
// it is far below the peak of an ask that it is held against. Neither the last ask before it, nor any since, nor any rise around then, has told of such a size.
func (calls Calls) Overlook(reading Leader, taken roster.Time, limit int) bool {
	if len(calls) == 0 || !MarkedlyHigher(reading.Size, limit) {
		return false
	}
	last := 0
	for last+1 < len(calls) && calls[last+1].During.From <= taken {
		last++
	}
	near := func(size int) bool { return !MarkedlyHigher(size, reading.Size) && !MarkedlyHigher(reading.Size, size) }
	own := func(mark Leader) bool {
		return mark.Sensor == reading.Sensor && !MarkedlyHigher(reading.Size, mark.Size)
	}
	// A late ask can tell of a time that began before the last.
	covers := func(ev *Event) bool {
		return (ev == calls[last] || ev.During.To >= taken) && (near(ev.Size) || slices.ContainsFunc(ev.Measure.Marks, own))
	}
	rests := func(ev *Event) bool {
		return ev.Measure.Risen > 0 && near(ev.Measure.Risen) && ev.During.widen(risenRest).overlaps(Span{taken, taken})
	}
	dwarfs := func(ev *Event) bool { return MarkedlyHigher(ev.Size, reading.Size) }
	return !slices.ContainsFunc(calls, covers) && !slices.ContainsFunc(calls, rests) && slices.ContainsFunc(calls.inForce(taken), dwarfs)
}
