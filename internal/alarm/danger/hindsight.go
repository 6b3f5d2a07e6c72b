package danger

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/proto/roster"
)

// Step returns how far apart the windows are that the rule is tried on: a second,
// or more for a long window, so that each rule costs the same.
func (r *Rule) Step() time.Duration { return time.Second * max(1, r.Window()/defaultOver) }

// Spell is a time in which a rule stood.
type Spell struct {
	// First and Last are the ends of the first and the last window that met it.
	First, Last roster.Time
	// Worst is the window with the most readings beyond the limit.
	Worst []Reading
	// Cells are those in which it was met, each at its highest step.
	Cells cell.Steps
	// Stages says when that was, oldest first.
	Stages []Stage
}

// Stage is some windows of a spell, one after another, that open the same cells.
type Stage struct {
	// Last is the end of the last of them.
	Last  roster.Time
	Cells cell.Steps
}

// add takes the next window that meets the rule.
func (s *Spell) add(end roster.Time, cells cell.Steps) {
	if n := len(s.Stages); n > 0 && s.Stages[n-1].Cells == cells {
		s.Stages = s.Stages[:n-1]
	}
	s.Last, s.Cells, s.Stages = end, s.Cells.Join(cells), append(s.Stages, Stage{end, cells})
}

// Past is some of one subregion's past windows.
type Past struct {
	// Ends has the windows that end in From < time <= To.
	Ends Span
	// Readings are those of all the windows, and Beside gives the neighbours' for the window with a given end.
	Readings []Reading
	Beside   func(end roster.Time) Beside
	Scale    Scale
	// A backlog brings its alarming readings first, and those alone meet any share. So a window counts
	// only if it meets the rule when filled up with calm readings to AtLeast, which may be 0.
	AtLeast int
}

// Past returns subregion s's for a rule.
func (t *Tallies) Past(s int, r *Rule, scale Scale, ends Span) Past {
	return Past{Ends: ends, Scale: scale, Readings: t.Window(s, r.Measures, ends.From.Add(-r.Window()), ends.To),
		Beside: func(end roster.Time) Beside { return t.Beside(s, r, end) }}
}

// Alone is the Past.Beside of a subregion with no neighbours.
func Alone(roster.Time) Beside { return func(int) *Tally { return new(Tally) } }

// Spells tries the rule on some past windows, and sorts the readings to do so. It reads no clock and no alarm, so any rule can be tried on any time.
// A spell lasts until a window shows the rule to have ceased. unsure reports that a window would have met it, but for Past.AtLeast.
func (r *Rule) Spells(past Past) (spells []Spell, unsure bool) {
	readings, from, to := past.Readings, past.Ends.From, past.Ends.To
	if !r.reachable(r.count(readings).beyond) {
		return nil, false
	}
	slices.SortStableFunc(readings, func(a, b Reading) int { return cmp.Compare(a.Taken, b.Taken) })
	var (
		// The window is readings[first:end], and tally counts it.
		first, end int
		tally      Tally
		most       int32
		standing   bool
	)
	step := roster.Time(r.Step())
	for t := from - from%step + step; t <= to; t += step {
		for ; end < len(readings) && readings[end].Taken <= t; end++ {
			tally.add(r, readings[end:end+1], +1)
		}
		for ; first < end && readings[first].Taken <= t.Add(-r.Window()); first++ {
			tally.add(r, readings[first:first+1], -1)
		}
		if n := len(spells); n > 0 && t+step <= to && t.Sub(spells[n-1].Last) < r.Window()/12 {
			continue // it is much the same window as one that has just met the rule
		}
		window, beyond := readings[first:end], tally.total.beyond
		tally.readings = window
		met, doubt := false, false
		if r.Rise != nil || r.reachable(beyond) {
			met, doubt = r.countsBy(&tally, t, past.AtLeast, past.Beside(t))
		}
		switch {
		case doubt:
			unsure = true
		case !met:
			standing = standing && len(window) > 0 && !r.CeasedBy(&tally, 0)
		default:
			if !standing {
				spells, standing, most = append(spells, Spell{First: t}), true, 0
			}
			spell := &spells[len(spells)-1]
			spell.add(t, r.Opens(past.Scale, &tally, past.Beside(t)))
			if beyond > most {
				spell.Worst, most = window, beyond
			}
		}
	}
	return spells, unsure
}

// countsBy reports whether the window with some end meets the rule. If it does only for want of calm readings, it is unsure.
func (r *Rule) countsBy(t *Tally, end roster.Time, atLeast int, beside Beside) (met, unsure bool) {
	if r.MayRise(t.readings, end) {
		return true, false
	}
	met = len(t.readings) > 0 && r.MetBy(t, beside)
	unsure = met && len(t.readings) < atLeast && !r.metAmong(t, atLeast)
	return met && !unsure, unsure
}

// metAmong reports whether the rule would be met if the subregion had so many
// readings in all, evenly spread, and the others were calm.
func (r *Rule) metAmong(t *Tally, all int) bool {
	return r.Rise == nil && (r.mayCrowd(t) || r.anywhere(t, func(here, _ count) bool {
		return r.enough(here.beyond, max(here.heard, int32(all*r.cells/cells)))
	}))
}
