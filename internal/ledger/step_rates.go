package ledger

import (
	"math"
	"slices"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// A step's rate follows from the sums and absences of the steps just before it, and takes longer to work out than
// those take to gather. So a recent series leaves its rates together with what they rest on. A later one takes
// a rate over only where it has found just the same, so nothing has to withdraw them.

// stepPlaces is how many series a subregion keeps the rates of, for each kind.
const stepPlaces = 7

// ratedSteps is the steps of one series from the number first on. It never changes, but for used.
type ratedSteps struct {
	first    int
	steps    []ratedStep
	absences rate.Absences
	// used is set if a query has read it since the last checkpoint.
	used atomic.Bool
}

// bytes count among those of the excerpts.
func (all *ratedSteps) bytes() int64 {
	if all == nil {
		return 0
	}
	const stepBytes, edgeBytes = 208, 16
	return int64(len(all.steps)*stepBytes + cap(all.absences)*edgeBytes)
}

// dropUnusedSteps frees those that no query has read since the last call.
func (all *ratings) dropUnusedSteps() (freed int64) {
	for i := range all.steps {
		if known := all.steps[i].Load(); known != nil && !known.used.Swap(false) {
			freed += all.steps[i].Swap(nil).bytes()
		}
	}
	return freed
}

type ratedStep struct {
	stepBasis
	reach
	// rate is the zero Rate if there is none.
	rate api.Rate
}

// stepBasis is all that a step gives to the rates, but for its absences.
type stepBasis struct {
	to api.Time
	// over is left at 0.
	totals totals
	fit    rate.Fit
}

// reach is how far back a step's rate looks: at so many steps, its own among them, for the readings after a time.
type reach struct {
	steps int
	since roster.Time
}

func (tt *trendBuilder) basisOf(steps []api.Step, i int) stepBasis {
	basis := stepBasis{steps[i].To, tt.steps[i].totals, tt.steps[i].fit}
	basis.totals.over = 0
	return basis
}

// placeOfRates returns where series of this shape leave their rates, or nil if they leave none.
func (tt *trendBuilder) placeOfRates() *atomic.Pointer[ratedSteps] {
	t := &tt.tally
	if !t.Filter.IsZero() || tt.stepping.Ends != nil || t.From < t.Watermark.Add(-Recent) || len(tt.steps) < 2 || len(tt.steps) > 2*chunkPeriods {
		return nil
	}
	shape := int(tt.stepping.Periods) + int(math.Ceil(t.To.Sub(t.From).Minutes()))
	return &t.ledger.subregion(t.part.Subregion).ratings[t.Kind].steps[shape%stepPlaces]
}

// rateSteps gives each step its rate, which takes a microsecond or two.
func (tt *trendBuilder) rateSteps(steps []api.Step) {
	if place := tt.placeOfRates(); place != nil {
		tt.rateRecentSteps(steps, place)
		return
	}
	const atOnce = taskWork / 2
	inParallel((len(steps)+atOnce-1)/atOnce, func(task int) {
		for i := task * atOnce; i < min(len(steps), (task+1)*atOnce); i++ {
			steps[i].Rate = tt.rateUpTo(steps[:i+1])
		}
	})
}

func (tt *trendBuilder) rateRecentSteps(steps []api.Step, place *atomic.Pointer[ratedSteps]) {
	known, rates := place.Load(), make([]api.Rate, len(steps))
	if known != nil && !known.used.Load() {
		known.used.Store(true)
	}
	// alike counts the steps, up to this one, that are all as the known ones were.
	alike, worked := 0, 0
	for i := range steps {
		before := known.step(tt.first + i)
		if alike++; before == nil || before.stepBasis != tt.basisOf(steps, i) || !slices.Equal(absencesIn(known.absences, &steps[i]), absencesIn(tt.absences, &steps[i])) {
			alike = 0
		}
		if alike > 0 && alike >= before.steps && before.reach == tt.reachOf(steps[:i+1]) {
			if rates[i] = before.rate; rates[i].Direction != "" {
				steps[i].Rate = &rates[i]
			}
		} else {
			steps[i].Rate, worked = tt.rateUpTo(steps[:i+1]), worked+1
		}
	}
	const worthKeeping = 3 // the last step differs for each query
	if taken := &tt.tally.ledger.excerptBytes; worked >= worthKeeping && taken.Load() <= allExcerptBytes {
		made := tt.ratedSteps(steps)
		taken.Add(made.bytes() - place.Swap(made).bytes())
	}
}

func (tt *trendBuilder) ratedSteps(steps []api.Step) *ratedSteps {
	all := &ratedSteps{first: tt.first, steps: make([]ratedStep, len(steps)), absences: tt.absences}
	all.used.Store(true)
	for i := range steps {
		all.steps[i].stepBasis, all.steps[i].reach = tt.basisOf(steps, i), tt.reachOf(steps[:i+1])
		if r := steps[i].Rate; r != nil {
			all.steps[i].rate = *r
		}
	}
	return all
}

// step returns the one with a number, or nil.
func (all *ratedSteps) step(number int) *ratedStep {
	if all == nil || number < all.first || number >= all.first+len(all.steps) {
		return nil
	}
	return &all.steps[number-all.first]
}

func absencesIn(all rate.Absences, step *api.Step) rate.Absences {
	if len(all) == 0 {
		return nil
	}
	return all.Between(query.Instant(step.From), query.Instant(step.To+1))
}

// windowsUpTo returns the empty windows for the rate of the last of some steps.
func (tt *trendBuilder) windowsUpTo(steps []api.Step) rate.Latest {
	// The shortest window is a whole step, if that is longer. The last may be only a sliver of one.
	whole := &steps[max(0, len(steps)-2)]
	length := query.Instant(whole.To).Sub(query.Instant(whole.From))
	return rate.Until(query.Instant(steps[len(steps)-1].To), max(tt.tally.ledger.plan.Period, length/rate.Periods))
}

// reachOf returns that of the last of some steps.
func (tt *trendBuilder) reachOf(steps []api.Step) reach {
	windows := tt.windowsUpTo(steps)
	since, first := windows.From().Stamp(), len(steps)
	for first > 0 && steps[first-1].To > since {
		first--
	}
	return reach{len(steps) - first, windows.From()}
}

// rateUpTo returns the rate at the end of the last of some steps, or nil if it has no readings to speak for.
func (tt *trendBuilder) rateUpTo(steps []api.Step) *api.Rate {
	last := len(steps) - 1
	if tt.steps[last].fit.Count() == 0 {
		return nil
	}
	windows, first := tt.windowsUpTo(steps), len(steps)-tt.reachOf(steps).steps
	for i := last; i >= first; i-- {
		windows.Add(tt.steps[i].fit)
	}
	return windows.PresentRate(tt.absences, tt.tally.ledger.plan.Period, func(from roster.Time) float64 {
		var all totals
		for i := last; i >= first && steps[i].To >= from.Stamp(); i-- {
			all.add(tt.steps[i].totals)
		}
		return max(all.highest.Float()-all.mean(), all.mean()-all.lowest.Float())
	})
}
