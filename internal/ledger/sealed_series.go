package ledger

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// stretch sums up sealed periods of one step, from the first on.
type stretch struct {
	first roster.Period
	totals
	fit rate.Fit
}

// periodSums is what a scan finds of one period.
type periodSums struct {
	totals
	sums rate.Sums
}

// together reports whether the periods from first to last can be summed up as one. The latest rate needs its own apart.
func (tt *trendBuilder) together(first, last roster.Period) bool {
	return first/tt.stepping.Periods == last/tt.stepping.Periods && tt.tally.ledger.plan.PeriodStart(last+1) <= tt.latest.From()
}

func (tt *trendBuilder) choose(f *fetched) bool {
	_, settled := tt.recount(f.totals)
	fit := f.fit.Fit() // up to 0.5.0 it left out the periods in which few sensors stood in a flood
	switch filters := tt.tally.filters(); {
	case filters || fit.Count() != f.count || f.periods != run{f.First, f.Last} || !tt.together(f.First, f.Last):
		f.counts.column, f.values.column, f.scan = periodTotals, tt.tally.presence(), filters || !settled
	case !settled:
		f.values.column = histograms
	}
	return true
}

// recount returns stored totals by the series' own limits, unless that takes more than they say.
func (tt *trendBuilder) recount(stored totals) (_ totals, settled bool) {
	if tt.stepping.Normal == tt.tally.ledger.plan.Scales[tt.tally.Kind].Normal {
		return stored, true
	}
	return stored.recounted(tt.stepping.Normal)
}

func (tt *trendBuilder) read(f *fetched, packed segment.Packed, s *scratch) (err error) {
	if f.counts.column != periodTotals {
		sum, settled := tt.recount(f.totals)
		if !settled {
			sum.over = sum.count - f.matchesIn(f.values.record, tt.stepping.Normal).Count
		}
		f.stretches = []stretch{{f.First, sum, f.fit.Fit()}}
		return nil
	}
	plan, filters, record := tt.tally.ledger.plan, tt.tally.filters(), varints(f.counts.record)
	if f.scan {
		err = tt.scan(f, packed, s, filters)
	}
	for period := f.First; period <= f.periods.Last; period++ {
		stored, one := record.totals(), stretch{first: period}
		if period < f.periods.First {
			continue
		}
		if one.totals, _ = tt.recount(stored); filters {
			one.totals = s.periods[period-f.First].totals
		} else if f.scan {
			one.over = s.periods[period-f.First].over
		}
		if !filters {
			one.fit = fitTotals(plan, period, stored)
		} else {
			one.fit = s.periods[period-f.First].sums.Fit(plan.PeriodStart(period))
		}
		if n := len(f.stretches) - 1; n >= 0 && tt.together(f.stretches[n].first, period) {
			f.stretches[n].add(one.totals)
			f.stretches[n].fit.Add(one.fit)
		} else {
			f.stretches = append(f.stretches, one)
		}
	}
	return err
}

// scan sums up each period's rows in s.periods. With no filter it only counts those that are over, since the index has the rest.
func (tt *trendBuilder) scan(f *fetched, packed segment.Packed, s *scratch, filters bool) error {
	n, normal := int(f.Last-f.First)+1, tt.stepping.Normal
	s.periods = slices.Grow(s.periods[:0], n)[:n]
	clear(s.periods)
	return tt.tally.scan(f, packed, s, func(b *segment.Block, chosen []uint8) {
		sums, first, values, periods := s.periods, f.First, b.Values(), b.Periods()
		if !filters {
			for _, i := range chosen {
				sums[periods[i]-first].over += outside(values[i], normal)
			}
			return
		}
		millis := int64(tt.tally.ledger.plan.Phase(b.Sensor) / time.Millisecond)
		for _, i := range chosen {
			of, value := &sums[periods[i]-first], values[i]
			of.addValue(value, normal)
			of.sums.Add(millis, value)
		}
	})
}

// readSealed is as a part's.
func (tt *trendBuilder) readSealed(first roster.Period) (next roster.Period) {
	next = first
	for intervals, entries := 0, 0; intervals < chunkIntervals && entries < chunkEntries; intervals++ {
		f := tt.ahead.take(next)
		if f == nil {
			break
		}
		for i := range f.stretches {
			s := &f.stretches[i]
			tt.step(s.first).add(s.totals)
			tt.addFit(s.first, s.fit)
		}
		for n := range f.notes.each(tt.tally.ledger.plan, f.First) {
			if next <= n.period && n.period <= f.periods.Last {
				tt.addPage(n.period, &page{Notes: []note{n.note}})
			}
		}
		next, entries = f.periods.Last+1, entries+len(f.stretches)+len(f.notes)
	}
	return next
}
