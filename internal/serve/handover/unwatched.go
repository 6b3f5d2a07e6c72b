package handover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
)

// Watch is when the control processes of one shard were there to show its subregions and raise their alarms.
type Watch struct {
	Subregions api.Subregions
	Replicas   []Attendance
	// Removed are the shard's former processes, whose records have gone with them.
	Removed []int
}

// Attendance is one process's own record.
type Attendance struct {
	Control  int
	Answered bool
	Spells   []api.Interval
}

// Break is a time in which no control process is known to have watched some subregions.
type Break struct {
	api.Interval
	Subregions api.Subregions
	// Unasked are the replicas that did not answer, and may have watched.
	Unasked api.Subregions
	// Unkept are those whose record begins later, as after the loss of a disk, or has gone. They may have watched too.
	Unkept api.Subregions
	// Unrecorded is set if it is before the earliest record, as after an upgrade or the loss of all their disks.
	Unrecorded bool
}

// shortestBreak, in milliseconds, is more than a record can lack of a process that was there.
const shortestBreak = 10_000

// Breaks returns those that reach into the window, the oldest first.
func (s *Shift) Breaks() (breaks []Break) {
	for _, w := range s.Watches {
		var spells []api.Interval
		b := Break{Subregions: w.Subregions, Unrecorded: true}
		for _, r := range w.Replicas {
			if spells = append(spells, r.Spells...); !r.Answered {
				b.Unasked = append(b.Unasked, r.Control)
			}
		}
		if len(b.Unasked) == len(w.Replicas) {
			continue // the report names it as unreachable
		}
		slices.SortFunc(spells, func(a, b api.Interval) int { return cmp.Compare(a.From, b.From) })
		b.From = s.Plan.StartOf(w.Subregions[0]).Stamp()
		for _, spell := range append(spells, api.Interval{From: s.Written}) {
			if b.To = min(spell.From, s.Written); b.To-b.From >= shortestBreak && b.To > s.Window.From && b.From < s.Window.To {
				b.Unkept = w.unkeptAt(b.From)
				breaks = append(breaks, b)
			}
			b.From, b.Unrecorded = max(b.From, spell.To), false
		}
	}
	slices.SortStableFunc(breaks, func(a, b Break) int { return cmp.Compare(a.From, b.From) })
	return breaks
}

func (w *Watch) unkeptAt(t api.Time) []int {
	unkept := slices.Clone(w.Removed)
	for _, r := range w.Replicas {
		if r.Answered && (len(r.Spells) == 0 || r.Spells[0].From > t) {
			unkept = append(unkept, r.Control)
		}
	}
	slices.Sort(unkept)
	return unkept
}

// unwatched returns the breaks that are on record.
func (s *Shift) unwatched() []Break {
	return slices.DeleteFunc(s.Breaks(), func(b Break) bool { return b.Unrecorded })
}

// Tell puts a break into words.
func (s *Shift) Tell(b Break) string {
	place, when := s.Place(b.Subregions), fmt.Sprintf("from %s to %s", s.Clock(b.From), s.Clock(b.To))
	if b.Unrecorded {
		return fmt.Sprintf("There is no record of whether a control process watched %s %s.", place, when)
	}
	var unless []string
	if len(b.Unasked) > 0 {
		unless = append(unless, fmt.Sprintf("control %v was, which does not answer now", b.Unasked))
	}
	if len(b.Unkept) > 0 {
		unless = append(unless, fmt.Sprintf("control %v was, of which there is no record from that time", b.Unkept))
	}
	if len(unless) > 0 {
		return fmt.Sprintf("Perhaps nobody could see %s %s: no control process was at work, unless %s.", place, when, strings.Join(unless, ", or "))
	}
	// A disk that was put back lacks its later spells, and nothing on it shows that.
	return fmt.Sprintf("Nobody could see %s %s: no control process was at work, so no alarm could be raised then, unless one has since been put back on an older copy of its disk.", place, when)
}
