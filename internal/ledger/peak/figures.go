package peak

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
)

const (
	// overShare: a cell is over the limit if one in so many of its readings is.
	overShare = 4
	// A level is of at most longestStep, and of at least fewestInStep readings.
	longestStep, fewestInStep = 2 * time.Minute, 5
)

// StepPeriods returns how many periods a level is the mean of. It divides a sealed interval, so that no step lies in two.
func StepPeriods(plan *roster.Plan) roster.Period {
	step := max(1, roster.Period(longestStep/plan.Period))
	for plan.IntervalPeriods()%step != 0 {
		step--
	}
	return step
}

// Reading is one that was delivered.
type Reading struct {
	roster.Slot
	X     uint8
	Value roster.Value
}

// level is a cell's mean in the step with some number. It is in hundredths, rounded down, so that equal levels are exactly equal.
type level struct{ step, mean int32 }

// rise is from one level to the same or a later one.
type rise struct{ from, to level }

func (r rise) amount() int32 { return r.to.mean - r.from.mean }

// beats orders rises. Of equal ones, the first to end counts, and then the first to begin.
func (r rise) beats(o rise) bool {
	switch {
	case r.amount() != o.amount():
		return r.amount() > o.amount()
	case r.to.step != o.to.step:
		return r.to.step < o.to.step
	}
	return r.from.step < o.from.step
}

// course sums up a cell's levels. Of equal lows or highs it has the first.
type course struct {
	hasLevels bool
	low, high level
	greatest  rise
}

// extend adds a later course.
func (c *course) extend(later *course) {
	if !later.hasLevels {
		return
	}
	if !c.hasLevels {
		*c = *later
		return
	}
	for _, r := range [...]rise{later.greatest, {c.low, later.high}} {
		if r.beats(c.greatest) {
			c.greatest = r
		}
	}
	if later.low.mean < c.low.mean {
		c.low = later.low
	}
	if later.high.mean > c.high.mean {
		c.high = later.high
	}
}

// cell is one's figures so far.
type cell struct {
	course
	periodsOver int
	// These count the readings of the period and of the step that are under way.
	inPeriod, overInPeriod, inStep int
	sumInStep                      int64
}

// Figures are those of one subregion and kind. They take readings and Records in order of time.
type Figures struct {
	plan        *roster.Plan
	limit       roster.Value
	stepPeriods roster.Period

	count   int
	highest Reading
	cells   []cell
	// period is that of the last reading.
	period roster.Period
}

// NewFigures returns empty ones, which count the time above a limit.
func NewFigures(plan *roster.Plan, limit roster.Value) *Figures {
	return &Figures{plan: plan, limit: limit, stepPeriods: StepPeriods(plan), cells: make([]cell, plan.Cells())}
}

// Count returns how many readings they have taken.
func (f *Figures) Count() int { return f.count }

// Add takes the next reading.
func (f *Figures) Add(r Reading) {
	if r.Period != f.period {
		f.endPeriod(r.Period/f.stepPeriods != f.period/f.stepPeriods)
		f.period = r.Period
	}
	if f.count++; f.count == 1 || r.Value > f.highest.Value {
		f.highest = r
	}
	c := &f.cells[int(r.X)*len(f.cells)/256]
	c.inPeriod, c.inStep, c.sumInStep = c.inPeriod+1, c.inStep+1, c.sumInStep+int64(r.Value)
	if r.Value > f.limit {
		c.overInPeriod++
	}
}

// endPeriod closes the period that is under way, and perhaps its step. Doing so again changes nothing.
func (f *Figures) endPeriod(endsStep bool) {
	for i := range f.cells {
		c := &f.cells[i]
		if c.overInPeriod > 0 && overShare*c.overInPeriod >= c.inPeriod {
			c.periodsOver++
		}
		if c.inPeriod, c.overInPeriod = 0, 0; !endsStep {
			continue
		}
		if c.inStep >= fewestInStep {
			l := level{int32(f.period / f.stepPeriods), int32(math.Floor(float64(10*c.sumInStep) / float64(c.inStep)))}
			c.extend(&course{true, l, l, rise{l, l}})
		}
		c.inStep, c.sumInStep = 0, 0
	}
}
