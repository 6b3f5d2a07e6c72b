package danger

import (
	"cmp"
	"slices"
	"time"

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
}

// Spells tries the rule on the windows that end in from < time <= to, and sorts the readings
// to do so. A spell lasts until a window shows the rule to have ceased. neighbour is for the window with a given end.
//
// A backlog brings its alarming readings first, and those alone meet any share. So a window counts
// only if it meets the rule when filled up with calm readings to atLeast, which may be 0.
// unsure reports that some other window would have met it as it is.
func (r *Rule) Spells(readings []Reading, from, to roster.Time, atLeast int, neighbour func(end roster.Time) Neighbour) (spells []Spell, unsure bool) {
	return r.findSpells(readings, from, to, atLeast, func(end roster.Time) Beside { return r.tallying(neighbour(end)) })
}

// SpellsIn is Spells for the readings of a case.
func (r *Rule) SpellsIn(c Case, from, to roster.Time) (spells []Spell, unsure bool) {
	return r.findSpells(c.Heard(0, from.Add(-r.Window()), to), from, to, c.AtLeast, func(end roster.Time) Beside { return c.besideFor(r, end) })
}

func (r *Rule) findSpells(readings []Reading, from, to roster.Time, atLeast int, beside func(end roster.Time) Beside) (spells []Spell, unsure bool) {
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
			met, doubt = r.countsBy(&tally, t, atLeast, beside(t))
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
			spell.Last = t
			if beyond > most {
				spell.Worst, most = window, beyond
			}
		}
	}
	return spells, unsure
}

// counts reports whether the window with some end meets the rule. If it does only for want of calm readings, it is unsure.
func (r *Rule) counts(window []Reading, end roster.Time, atLeast int, beside Beside) (met, unsure bool) {
	if len(window) == 0 {
		return false, false
	}
	return r.countsBy(r.tally(window), end, atLeast, beside)
}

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
