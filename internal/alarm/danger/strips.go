package danger

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// An ask covers a strip of the subregion for as long as the strip's spell lasts: a run of steps in
// which it is lively. Missing readings keep nothing lively, so an outage or a stop ends a spell just as a calm does.
// Only a strip that its sensors have deserted goes on for a while with the danger beside it, since nothing has shown it to be calm.

const (
	// Step is the grain of a spell, in the readings' own time.
	Step = 5 * time.Second
	// A strip becomes lively when it and its neighbours have so many readings beyond the limit, and fewer keep it so.
	beginsAt, lastsAt = 3, 2
	// The spell of a deserted strip lasts up to so much longer.
	desertedFor = 3 * time.Minute
	// A spell ends after so long without a lively step.
	breakAfter = 30 * time.Second
	// onset is how soon after an ask a spell must begin, in a strip that the ask showed, to be the same danger.
	onset = time.Minute
	// followed is how far a spell is followed from a window. One that has lasted so long reaches an older ask where the rule has been met meanwhile.
	followed = time.Hour
)

// shortestMemory is long enough for every sensor to be heard in it more than once.
func shortestMemory(plan *roster.Plan) time.Duration { return max(defaultOver, 2*plan.Period) }

func memoryOf(plan *roster.Plan, rule api.Threshold) time.Duration {
	return max(time.Duration(rule.Over), shortestMemory(plan))
}

// stepOf returns the end of the step that has a time.
func stepOf(t roster.Time) roster.Time {
	step := roster.Time(Step)
	return (t + step - 1) / step * step
}

// strips has the spells of each strip, as its first and last lively steps, throughout the times that are known.
type strips struct {
	grid
	spells    [][]Span
	known     Span
	vacancies []vacancy
}

// where returns the strips that have a spell which passes a test.
func (s *strips) where(test func(Span) bool) (strips uint64) {
	for i, spells := range s.spells {
		if slices.ContainsFunc(spells, test) {
			strips |= 1 << i
		}
	}
	return strips
}

func (s *strips) lively(t roster.Time) uint64 {
	return s.where(func(spell Span) bool { return spell.Has(stepOf(t)) })
}

// continued returns the strips of an ask that are in the same spell at some step.
func (s *strips) continued(a *Ask, step roster.Time) uint64 {
	asked := min(max(a.At, s.known.From), s.known.To)
	return a.Strips & s.where(func(spell Span) bool {
		spell.To = spell.To.Add(breakAfter)
		return spell.Has(step) && spell.From <= asked.Add(onset) && asked <= spell.To
	})
}

// spells follows the strips from the trial's windows to its asks. It waits until they are needed, since most windows meet no rule.
func (t *trial) spells() *strips {
	if t.runs != nil {
		return t.runs
	}
	known, most := t.ends, t.ends.Widen(followed)
	for _, a := range t.asks {
		known = Span{max(most.From, min(known.From, a.At)), min(most.To, max(known.To, a.At))}
	}
	s := &strips{grid: t.grid, spells: make([][]Span, t.grid), known: known}
	begins := beginsAt
	for begins > 1 && t.reachable(int32(begins-1)) {
		begins--
	}
	// counts has the readings beyond the limit in heard[first:next], for each strip with its neighbours. seen has all that are placed there.
	from, to := stepOf(known.From.Add(-t.memory)), stepOf(known.To)
	heard, counts, seen, first, next := t.Heard(0, from.Add(-t.memory), to), make([]int, len(s.spells)), make([]int, len(s.spells)), 0, 0
	count := func(h *Reading, sign int) {
		if t.Rise != nil {
			return
		}
		west, east, beyond := 0, len(counts), int(t.tallyOf(h).beyond)
		if h.Placed {
			west, east = s.near(s.index(h.X))
		}
		for i := west; i < east; i++ {
			if counts[i] += sign * beyond; h.Placed {
				seen[i] += sign
			}
		}
	}
	usual, crossed := t.usualIn(t.memory), t.crossings(s, Span{from, to})
	stirred := make([]roster.Time, len(counts))
	for step := from; step <= to; step = step.Add(Step) {
		for ; next < len(heard) && heard[next].Taken <= step; next++ {
			count(&heard[next], +1)
		}
		for ; first < next && heard[first].Taken <= step.Add(-t.memory); first++ {
			count(&heard[first], -1)
		}
		rising, stirring := false, false
		if t.Rise != nil {
			window := t.window(step)
			rising, stirring = t.Met(window) || t.MayRise(window, step), t.Stirring(window)
		}
		var lively, deserted uint64
		for i, spells := range s.spells {
			switch n := len(spells); {
			case n == 0 || step.Sub(spells[n-1].To) > breakAfter:
				if rising || counts[i] >= begins {
					s.spells[i], lively, stirred[i] = append(spells, Span{step, step}), lively|1<<i, step
				}
			case rising || stirring || counts[i] >= min(begins, lastsAt) || counts[i] > 0 && crossed(i, step):
				lively, stirred[i] = lively|1<<i, step
			case t.Rise == nil && s.deserted(i, seen[i], usual) && step.Sub(stirred[i]) <= desertedFor:
				deserted |= 1 << i
			}
		}
		lively = adjoining(lively, lively|deserted)
		for i, spells := range s.spells {
			if lively&(1<<i) != 0 {
				spells[len(spells)-1].To = step
			}
		}
	}
	s.vacancies, t.runs = t.vacancies(known), s
	return s
}

// crossings returns a test of whether a strip lies at a border, with a reading beyond the limit in the next strip across that.
func (t *trial) crossings(s *strips, steps Span) func(strip int, step roster.Time) bool {
	last := len(s.spells) - 1
	across := func(side, strip int) func(step roster.Time) bool {
		taken := sync.OnceValue(func() (taken []roster.Time) {
			for _, h := range t.Heard(side, steps.From.Add(-t.memory), steps.To) {
				if h.Placed && s.index(h.X) == strip && t.tallyOf(&h).beyond > 0 {
					taken = append(taken, h.Taken)
				}
			}
			return taken
		})
		return func(step roster.Time) bool {
			i, _ := slices.BinarySearch(taken(), step+1)
			return i > 0 && step.Sub(taken()[i-1]) < t.memory
		}
	}
	west, east := across(-1, last), across(+1, 0)
	return func(strip int, step roster.Time) bool { return strip == 0 && west(step) || strip == last && east(step) }
}
