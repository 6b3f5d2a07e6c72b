package ledger

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/ledger/varint"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// periodSums is what a scan finds of one period.
type periodSums struct {
	totals
	sums rate.Sums
}

// together reports whether all from some time to the end of a period can be summed up as one. The latest rate needs its own apart.
func (tt *trendBuilder) together(from roster.Time, last roster.Period) bool {
	plan := tt.tally.ledger.plan
	next := plan.PeriodStart(last + 1)
	return next <= tt.latest.From() && tt.stepping.At(plan, from) == tt.stepping.At(plan, next.Add(-time.Millisecond))
}

func (tt *trendBuilder) choose(f *fetched) bool {
	_, settled := tt.recount(f.totals)
	fit := f.fit.Fit() // up to 0.5.0 it left out the periods in which few sensors stood in a flood
	switch filters := tt.tally.filters(); {
	case filters || fit.Count() != f.count || f.periods != run{f.First, f.Last} || !tt.together(tt.tally.ledger.plan.PeriodStart(f.First), f.Last):
		_, isCut := tt.firstCutIn(f.periods)
		f.counts.column, f.values.column, f.scan = periodTotals, tt.tally.presence(), filters || !settled || isCut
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
	plan := tt.tally.ledger.plan
	if f.counts.column != periodTotals {
		sum, settled := tt.recount(f.totals)
		if !settled {
			sum.over = sum.count - f.matchesIn(f.values.record, tt.stepping.Normal).Count
		}
		f.stretches = []stretch{{plan.PeriodStart(f.First), sum, f.fit.Fit()}}
		return nil
	}
	filters, record := tt.tally.filters(), varint.Reader(f.counts.record)
	if tt.findCuts(f, s); f.scan {
		err = tt.scan(f, packed, s, filters)
	}
	for period := f.First; period <= f.periods.Last; period++ {
		stored, one := readTotals(&record), stretch{at: plan.PeriodStart(period)}
		if period < f.periods.First {
			continue
		}
		if len(s.cuts) > 0 && s.cuts[period-f.First].at != 0 {
			f.stretches = append(f.stretches, s.cuts[period-f.First].stretches(one.at)...)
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
		if n := len(f.stretches) - 1; n >= 0 && tt.together(f.stretches[n].at, period) {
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
		if len(s.cuts) > 0 {
			tt.sumCuts(f, s, b, chosen)
		}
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
	return tt.takeSealed(first, func(f *fetched) (entries int) {
		for i := range f.stretches {
			tt.addStretch(&f.stretches[i])
		}
		return len(f.stretches)
	})
}

// takeSealed adds the notes of the intervals that have been read ahead, from a period on. addRows does the rest of each, and says how much that was.
func (tt *trendBuilder) takeSealed(first roster.Period, addRows func(*fetched) (entries int)) (next roster.Period) {
	next = first
	for intervals, entries := 0, 0; intervals < chunkIntervals && entries < chunkEntries; intervals++ {
		f := tt.ahead.take(next)
		if f == nil {
			break
		}
		entries += addRows(f) + len(f.notes)
		for n := range f.notes.each(tt.tally.ledger.plan, f.First) {
			if next <= n.period && n.period <= f.periods.Last {
				tt.addNotes(n.period, &page{Notes: []note{n.note}}, nil)
			}
		}
		next = f.periods.Last + 1
	}
	return next
}
