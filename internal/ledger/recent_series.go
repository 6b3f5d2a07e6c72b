package ledger

import (
	"slices"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

// A series reads every row of its window. So the first to read a block of recent periods leaves each period's
// sums on the block's shelf, in an excerpt that has no rows. It is dropped before a page changes, as any excerpt is.

// noValues is the range of such an excerpt.
var noValues = roster.Range{Min: roster.MaxValue, Max: roster.MinValue}

// summedPeriod is all the rows of one kind in a page. over counts by the kind's alarm limits.
type summedPeriod struct {
	totals
	fit rate.Fit
}

// sumPeriods gives an excerpt its sums.
func (l *Ledger) sumPeriods(e *blockExcerpt, kind roster.Kind) {
	e.sums = new([blockPeriods]summedPeriod)
	for i, rs := range e.rows {
		period, sum := e.first+roster.Period(i), &e.sums[i]
		if sum.totals = totalsOf(rs, l.plan.Scales[kind].Normal); l.onlySealed(e.Subregion, run{period, period}) {
			sum.fit = fitTotals(l.plan, period, sum.totals) // as in fitPage
		} else {
			sum.fit = fitOf(rs, l.plan.PeriodStart(period))
		}
	}
}

// readRecent is readChunk for as long as the periods have sums, which may be not at all.
func (tt *trendBuilder) readRecent(periods run) (next roster.Period) {
	t := &tt.tally
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	// A step that takes in a whole sealed interval needs only its summary.
	longSteps, sealed := tt.stepping.Periods >= t.ledger.plan.IntervalPeriods(), t.ledger.subregion(t.part.Subregion).Sealed
	for next = periods.First; next <= periods.Last && next < periods.First+chunkPeriods && t.mayBeShelved(next); {
		some := inBlock(run{next, periods.Last})
		if longSteps && sealed.heardIn(some) {
			break
		}
		e := t.excerptOf(some)
		if e == nil {
			break
		}
		tt.addSummed(e, some)
		next = some.Last + 1
	}
	tt.addUnheard(run{periods.First, next - 1})
	return next
}

// addSummed does what addPage would for some periods of a block.
func (tt *trendBuilder) addSummed(e *blockExcerpt, periods run) {
	whole := tt.wholePeriods()
	for period := periods.First; period <= periods.Last; period++ {
		i := period - e.first
		if _, isCut := tt.firstCutIn(run{period, period}); isCut || period < whole.First || period > whole.Last {
			tt.addPage(period, e.pages[i])
			continue
		}
		counted, settled := tt.recount(e.sums[i].totals)
		if !settled {
			counted = totalsOf(e.rows[i], tt.stepping.Normal)
		}
		tt.addStretch(&stretch{tt.tally.ledger.plan.PeriodStart(period), counted, e.sums[i].fit})
		if slices.Contains(e.noted, uint8(i)) {
			tt.addNotes(period, e.pages[i], e.rows[i])
		}
	}
}
