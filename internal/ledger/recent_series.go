package ledger

import (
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
func (e *blockExcerpt) sumPeriods(plan *roster.Plan, kind roster.Kind) {
	e.sums = new([blockPeriods]summedPeriod)
	for i, rs := range e.rows {
		e.sums[i] = summedPeriod{totalsOf(rs, plan.Scales[kind].Normal), fitOf(rs, plan.PeriodStart(e.first+roster.Period(i)))}
	}
}

// readSummed does what addPage would for some whole periods from the first on, for as long as they have sums. It returns the period after those.
func (tt *trendBuilder) readSummed(periods run) (next roster.Period) {
	t := &tt.tally
	sealed := t.ledger.subregion(t.part.Subregion).Sealed
	for next = periods.First; next <= periods.Last && next < periods.First+chunkPeriods && t.mayBeShelved(next); {
		some := inBlock(run{next, periods.Last})
		if sealed.heardIn(some) { // whose rates rest on totals alone
			break
		}
		e := t.excerptOf(some)
		if e == nil {
			break
		}
		for ; next <= some.Last; next++ {
			sum := &e.sums[next-e.first]
			counted, settled := tt.recount(sum.totals)
			if !settled {
				counted = totalsOf(e.rows[next-e.first], tt.stepping.Normal)
			}
			tt.step(next).add(counted)
			tt.addFit(next, sum.fit)
		}
		for _, i := range e.noted {
			if period := e.first + roster.Period(i); some.First <= period && period <= some.Last {
				tt.addNotes(period, e.pages[i], e.rows[i])
			}
		}
	}
	return next
}
