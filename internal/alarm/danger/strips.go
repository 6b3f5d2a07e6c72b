package danger

import (
	"math/bits"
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

// LooksBack returns how old the readings can be that bear on a window's verdict or growth, apart from those that earlier asks rested on.
func (r *Rule) LooksBack(plan *roster.Plan) time.Duration { return memoryOf(plan, r.Threshold) }

// stepOf returns the end of the step that has a time.
func stepOf(t roster.Time) roster.Time { return roundUp(t, Step) }

func roundUp(t roster.Time, d time.Duration) roster.Time {
	if past := t % roster.Time(d); past > 0 {
		return t - past + roster.Time(d)
	}
	return t - t%roster.Time(d)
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
	first := stepOf(known.From.Add(-t.memory))
	all := t.signsOf(first, stepOf(known.To))
	s.follow(first, all)
	// Each vacancy lies within one run of vacant steps.
	var run Span
	for i, now := range all {
		step := first.Add(time.Duration(i) * Step)
		if now.vacant && (i == 0 || !all[i-1].vacant) {
			run.From = max(known.From, step)
		}
		if run.To = min(known.To, step.Add(Step)); now.vacant && (i+1 == len(all) || !all[i+1].vacant) && run.From <= run.To {
			s.vacancies = append(s.vacancies, t.vacancies(run)...)
		}
	}
	t.runs = s
	return s
}

// signs is what the window that ends at one step says of each strip, whatever came before.
type signs struct {
	// begins has the strips in which a spell would begin, and lasts those in which one would go on.
	begins, lasts uint64
	// deserted has those with too few readings to tell, and vacant says that two side by side have none.
	deserted uint64
	vacant   bool
}

// follow finds the spells, given the signs of each step from the first.
func (s *strips) follow(first roster.Time, all []signs) {
	// lively and stirred have an entry for each step. A strip is stirred if its own readings keep it lively.
	lively, stirred := make([]uint64, 0, len(all)), make([]uint64, 0, len(all))
	lately := func(steps []uint64, within time.Duration) (strips uint64) {
		for _, step := range steps[max(0, len(steps)-int(within/Step)):] {
			strips |= step
		}
		return strips
	}
	lastLively := func(strips uint64, step roster.Time) {
		for ; strips != 0; strips &= strips - 1 {
			spells := s.spells[bits.TrailingZeros64(strips)]
			spells[len(spells)-1].To = step
		}
	}
	step := first
	for _, now := range all {
		inSpell := lately(lively, breakAfter)
		began := now.begins &^ inSpell
		stirs := began | now.lasts&inSpell
		deserted := now.deserted & inSpell &^ stirs
		if deserted != 0 {
			deserted &= lately(stirred, desertedFor)
		}
		lives := adjoining(stirs, stirs|deserted)
		lastLively(lately(lively, Step)&^lives, step.Add(-Step))
		for ; began != 0; began &= began - 1 {
			i := bits.TrailingZeros64(began)
			s.spells[i] = append(s.spells[i], Span{step, step})
		}
		lively, stirred, step = append(lively, lives), append(stirred, stirs), step.Add(Step)
	}
	lastLively(lately(lively, Step), step.Add(-Step))
}

// signsOf returns those of the steps from the first to the last, and works out only those that are not remembered.
func (t *trial) signsOf(first, last roster.Time) []signs {
	// Whoever keeps the memory must keep following all the readings that it rests on.
	for side := -1; side <= 1; side++ {
		t.uncounted(side, first.Add(-t.memory), last)
	}
	known := t.past.of(t.Rule)
	if first < known.first || first > known.next() {
		known.first, known.signs = first, nil
	}
	if known.next() <= last {
		known.signs = t.appendSigns(known.signs, Span{known.next(), last})
	}
	return known.signs[first.Sub(known.first)/Step : last.Sub(known.first)/Step+1]
}

func (t *trial) appendSigns(all []signs, steps Span) []signs {
	if t.Rise != nil {
		for step := range steps.every(Step) {
			var now signs
			if window := t.window(step); t.Met(window) || t.MayRise(window, step) {
				now.begins, now.lasts = t.grid.all(), t.grid.all()
			} else if t.Stirring(window) {
				now.lasts = t.grid.all()
			}
			all = append(all, now)
		}
		return all
	}
	begins := int32(beginsAt)
	for begins > 1 && t.reachable(begins-1) {
		begins--
	}
	// placed and unplaced count heard[first:next].
	heard, first, next := t.uncounted(0, steps.From.Add(-t.memory), steps.To), 0, 0
	placed, unplaced := make([]count, t.grid), count{}
	add := func(h *Reading, sign int32) {
		here := &unplaced
		if h.Placed {
			here = &placed[t.grid.index(h.X)]
		}
		*here = here.plus(t.countOf(h).times(sign))
	}
	usual, crossed := t.usualIn(t.memory), t.crossings(steps)
	for step := range steps.every(Step) {
		for ; next < len(heard) && heard[next].Taken <= step; next++ {
			add(&heard[next], +1)
		}
		for ; first < next && heard[first].Taken <= step.Add(-t.memory); first++ {
			add(&heard[first], -1)
		}
		var now signs
		for i := range placed {
			near := t.grid.around(placed, i)
			beyond := near.beyond + unplaced.beyond
			if beyond >= begins {
				now.begins |= 1 << i
			}
			if beyond >= min(begins, lastsAt) || beyond > 0 && crossed(i, step) {
				now.lasts |= 1 << i
			}
			if t.grid.deserted(i, int(near.heard), usual) {
				now.deserted |= 1 << i
			}
			now.vacant = now.vacant || i > 0 && placed[i-1].heard+placed[i].heard+unplaced.beyond == 0
		}
		all = append(all, now)
	}
	return all
}

// crossings returns a test of whether a strip lies at a border, with a reading beyond the limit in the next strip across that.
func (t *trial) crossings(steps Span) func(strip int, step roster.Time) bool {
	last := int(t.grid) - 1
	across := func(side, strip int) func(step roster.Time) bool {
		taken := sync.OnceValue(func() (taken []roster.Time) {
			for _, h := range t.uncounted(side, steps.From.Add(-t.memory), steps.To) {
				if h.Placed && t.grid.index(h.X) == strip && t.isBeyond(&h) {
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
