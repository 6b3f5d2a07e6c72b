package alarm

import (
	"fmt"
	"slices"
)

// An episode's number is in its id, so it must not depend on which other records have been read. The Raise
// that opens an episode therefore gives it. A process that may lack some records cannot know which
// number is next, and takes the time instead.

// firstDated is above any count of episodes.
const firstDated = 1_000_000_000

// datedNumber returns a number that is free, from the seconds of an event's time.
func datedNumber(ev *Event, taken map[int]bool) int {
	number := max(firstDated, int(ev.At.Stamp().UTC().Unix()))
	for taken[number] {
		number++
	}
	return number
}

// Number gives a new event its Number, if it opens an episode. current says that the log
// lacks no records that others may have written, but for some that are lost, whose counts were no higher than lost.
func (l *Log) Number(ev *Event, current bool, lost int) {
	if ev.Number = 0; ev.Step != Raise || ev.Sequel {
		return
	}
	taken, last := map[int]bool{}, lost
	for _, e := range l.OfKind(ev.Kind) {
		if e.concerns(ev) {
			ev.Continues = true
			return
		}
		for _, number := range append([]int{e.Number}, e.Aliases...) {
			if taken[number] = true; number < firstDated {
				last = max(last, number)
			}
		}
	}
	if ev.Number = last + 1; !current {
		ev.Number = datedNumber(ev, taken)
	}
}

// number sets the Number and the Aliases of one subregion's episodes of one kind. Of two that were given one number, the
// earlier keeps it. Those that were given none count on from the one before, unless they were meant to continue it.
func number(episodes []Episode) {
	taken, last := make(map[int]bool, len(episodes)), 0
	for i := range episodes {
		e := &episodes[i]
		e.Aliases = nil
		for _, ev := range e.Events {
			if given := ev.Number; given != 0 && !taken[given] {
				e.Aliases, taken[given] = append(e.Aliases, given), true
			}
		}
	}
	for i := range episodes {
		e := &episodes[i]
		switch first := e.Events[0]; {
		case first.Number == 0 && !first.Continues && !taken[last+1]:
			e.Number = last + 1
		case len(e.Aliases) > 0:
			e.Number, e.Aliases = e.Aliases[0], e.Aliases[1:]
		default:
			e.Number = datedNumber(first, taken)
		}
		if taken[e.Number] = true; e.Number < firstDated {
			last = max(last, e.Number)
		}
	}
}

// IDs returns the episode's id, and then any others under which it has been shown.
func (e *Episode) IDs() []string {
	ids := []string{e.ID()}
	for _, number := range e.Aliases {
		ids = append(ids, e.idOf(number))
	}
	return ids
}

func (e *Episode) idOf(number int) string {
	return fmt.Sprintf("%s-%d-%d", e.Kind, e.Subregion, number)
}

// Named reports whether an id is one of the episode's.
func (e *Episode) Named(id string) bool { return slices.Contains(e.IDs(), id) }
