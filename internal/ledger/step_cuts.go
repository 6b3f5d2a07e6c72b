package ledger

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A step of the calendar ends at midnight, say, and periods count from the network's start. So such a step
// mostly cuts a period in two. That period's totals will not do, and its rows are dealt to the two steps by their times.

// stepAt returns the step that holds a time, or the first for one before the window.
func (tt *trendBuilder) stepAt(at roster.Time) *stepCounts {
	return &tt.steps[max(0, tt.stepping.At(tt.tally.ledger.plan, at)-tt.first)]
}

// firstCutIn returns the first end of a step, within the window, that has times of one of some periods on both sides of it.
func (tt *trendBuilder) firstCutIn(periods run) (cut roster.Time, found bool) {
	if tt.stepping.Ends == nil {
		return 0, false
	}
	t, plan := &tt.tally, tt.tally.ledger.plan
	last := min(t.To, plan.PeriodStart(periods.Last+1).Add(-time.Millisecond))
	for _, end := range tt.stepping.Ends[max(tt.first, tt.stepping.At(plan, plan.PeriodStart(periods.First))):] {
		if end >= last {
			break
		}
		if plan.PeriodAt(end) == plan.PeriodAt(end.Add(time.Millisecond)) {
			return end, true
		}
	}
	return 0, false
}

// cutPeriod is what a scan finds of a period that the end of a step cuts.
type cutPeriod struct {
	// at is that end, or 0 if the period is not cut.
	at     roster.Time
	halves [2]periodSums
}

// findCuts gives s.cuts an entry for each of an interval's periods, or none if the query cuts none of them.
func (tt *trendBuilder) findCuts(f *fetched, s *scratch) {
	s.cuts = s.cuts[:0]
	for rest := f.periods; !rest.empty(); {
		cut, found := tt.firstCutIn(rest)
		if !found {
			return
		}
		if n := int(f.Last-f.First) + 1; len(s.cuts) == 0 {
			s.cuts = slices.Grow(s.cuts, n)[:n]
			clear(s.cuts)
		}
		period := tt.tally.ledger.plan.PeriodAt(cut)
		s.cuts[period-f.First].at, rest.First = cut, period+1
	}
}

// sumCuts adds those of a block's chosen readings whose periods are cut.
func (tt *trendBuilder) sumCuts(f *fetched, s *scratch, b *segment.Block, chosen []uint8) {
	plan, periods := tt.tally.ledger.plan, b.Periods()
	phase := plan.Phase(b.Sensor)
	for _, i := range chosen {
		if cut := &s.cuts[periods[i]-f.First]; cut.at != 0 {
			half, value := &cut.halves[flag(plan.PeriodStart(periods[i]).Add(phase) > cut.at)], b.Values()[i]
			half.addValue(value, tt.stepping.Normal)
			half.sums.Add(int64(phase/time.Millisecond), value)
		}
	}
}

// stretches returns the two of a period that began at start.
func (c *cutPeriod) stretches(start roster.Time) []stretch {
	fit := func(half int) rate.Fit { return c.halves[half].sums.Fit(start) }
	return []stretch{{start, c.halves[0].totals, fit(0)}, {c.at.Add(time.Millisecond), c.halves[1].totals, fit(1)}}
}
