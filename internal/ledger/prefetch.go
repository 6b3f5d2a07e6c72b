package ledger

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/ledger/peak"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A query reads sealed history ahead of itself, on several cores and without the lock. It then takes the lock,
// and uses each interval's result only if that is still all there is to say of it. Otherwise it reads the pages.

// Work is counted in about microseconds of one core.
const (
	// batchWork is read ahead at once, and a core takes taskWork of that at a time.
	batchWork, taskWork = 8000, 400
	// What it takes to read a summary, another record, and so many packed readings.
	summaryWork, recordWork, readingsPerWork = 3, 4, 250
	// Passing over so many records costs about as much as a new scan.
	passOver = 8
	// reindexAtOnce is how many intervals are indexed together, where the index is missing.
	reindexAtOnce = 16
)

// fetched is what a query has read of a sealed interval.
type fetched struct {
	segment.Interval
	// periods are those of it that the query wants.
	periods run
	summary
	// counts and values are the further records that the query needs. scan says that it needs the readings.
	counts, values need
	scan           bool
	// mostRows is how many it can give.
	mostRows int

	// done says that the results below stand in for the pages.
	done      bool
	found     []datedRow
	delivered int
	matches   Matches
	stretches []stretch
	peaks     peak.Record
	quartiles peak.Quartiles
}

// need is of nothing while its column is summaries. The record is there only during a sealedReader's read.
type need struct {
	column column
	record []byte
}

// needOf returns the need of a column, or nil.
func (f *fetched) needOf(c column) *need {
	switch c {
	case f.counts.column:
		return &f.counts
	case f.values.column:
		return &f.values
	}
	return nil
}

func (n *need) unmet() bool { return n.column != summaries && n.record == nil }

func (f *fetched) work() int {
	return summaryWork + recordWork*int(flag(f.counts.unmet())+flag(f.values.unmet())) + (recordWork+f.count/readingsPerWork)*int(flag(f.scan))
}

// sealedReader is a kind of query.
type sealedReader interface {
	// choose sets what an interval needs, or reports that only its pages will do.
	choose(f *fetched) bool
	// read fills in the results. Several calls run at once. packed is nil unless f.scan.
	read(f *fetched, packed segment.Packed, s *scratch) error
}

// prefetcher reads ahead for one part or trend.
type prefetcher struct {
	ledger *Ledger
	part   *partBuilder
	reader sealedReader
	source
	// queue is what is left of batch. revisions is the subregion's count of them before the batch was read.
	queue, batch []fetched
	revisions    int
	// wanted, unless it is 0, ends a batch once it is likely to have so many rows. That is judged by the share that earlier batches found of their mostRows.
	wanted, found, mostRows int
}

// readAhead makes sure that the queue begins with the first of some periods, if that is sealed. The caller holds no lock.
func (p *prefetcher) readAhead(periods run) {
	for len(p.queue) > 0 && p.queue[0].periods.First != periods.First {
		p.queue = p.queue[1:]
	}
	if len(p.queue) > 0 || int64(periods.First) > p.ledger.history.newest.Load() {
		return
	}
	if periods = p.sealedStart(periods); periods.empty() {
		return
	}
	if unindexed := p.readSummaries(periods); len(p.queue) == 0 {
		inParallel(len(unindexed), func(i int) { p.ledger.reindexInterval(unindexed[i]) })
		p.readSummaries(periods)
	}
	var tasks [][]fetched
	for i, first, work := 0, 0, 0; i < len(p.queue); i++ {
		if work += p.queue[i].work() - summaryWork; work >= taskWork || i == len(p.queue)-1 {
			tasks, first, work = append(tasks, p.queue[first:i+1]), i+1, 0
		}
	}
	inParallel(len(tasks), func(i int) { p.readRecords(tasks[i]) })
}

// sealedStart returns the periods, from the first on, that segments say all of.
func (p *prefetcher) sealedStart(periods run) run {
	l := p.ledger
	l.mu.RLock()
	defer l.mu.RUnlock()
	if periods.First < l.floor || !l.onlySealed(p.subregion, run{periods.First, periods.First}) {
		return run{0, -1}
	}
	sub := l.subregion(p.subregion)
	periods.Last = min(periods.Last, sub.Sealed[sub.Sealed.from(periods.First)].Last.Period)
	if i := sub.Paged.from(periods.First); i < len(sub.Paged) {
		periods.Last = min(periods.Last, sub.Paged[i].First.Period-1)
	}
	p.revisions = l.history.adoptions(p.subregion).revisions
	return periods
}

// readSummaries fills the queue with a batch of intervals. It stops at any without a summary, and returns some of those.
func (p *prefetcher) readSummaries(periods run) (unindexed []segment.Interval) {
	h, work, mostRows := p.ledger.history, 0, 0
	next, end := h.intervalAt(p.subregion, periods.First), h.intervalAt(p.subregion, periods.Last).Last+1
	p.batch = p.batch[:0]
	h.scanIndex(p.source, summaries, run{next.Last, end - 1}, func(last roster.Period, record []byte) bool {
		if last != next.Last {
			end = last
			return false
		}
		p.batch = append(p.batch, fetched{Interval: next, periods: periods.within(run{next.First, next.Last})})
		f := &p.batch[len(p.batch)-1]
		f.unpack(record)
		f.notes, f.done = slices.Clone(f.notes), !f.disputed && p.reader.choose(f)
		next, work = h.intervalAt(p.subregion, last+1), work+f.work()
		mostRows += f.mostRows
		return work < batchWork && (p.wanted == 0 || mostRows*(p.found+1) < p.wanted*(p.mostRows+1))
	})
	for p.queue = p.batch; len(p.queue) == 0 && next.Last < end && len(unindexed) < reindexAtOnce; next = h.intervalAt(p.subregion, next.Last+1) {
		unindexed = append(unindexed, next)
	}
	return unindexed
}

// readRecords gives the reader what it has chosen of some consecutive intervals.
func (p *prefetcher) readRecords(task []fetched) {
	h, s := p.ledger.history, scratches.Get().(*scratch)
	defer scratches.Put(s)
	s.records = s.records[:0]
	var tried, scanned []*fetched
	var ids []segment.ID
	for i := range task {
		f := &task[i]
		if !f.done {
			continue
		}
		for _, n := range [...]*need{&f.counts, &f.values} {
			if n.unmet() {
				p.readColumn(n.column, task[i:], s)
			}
		}
		switch tried, f.done = append(tried, f), false; {
		case f.counts.unmet() || f.values.unmet():
		case f.values.column == sensorCounts && p.part.delivered(f, sensorCounts, f.values.record) == 0:
			p.read(f, noReadings, s)
		case !f.scan:
			p.read(f, nil, s)
		case f.inUnion():
			h.withReadings(p.source, f.Interval, &f.summary, func(packed segment.Packed) { p.read(f, packed, s) })
		default:
			scanned, ids = append(scanned, f), append(ids, segment.ID{Interval: f.Interval, Hash: f.segment})
		}
	}
	h.store().Lend(ids, func(i int, signed []byte) {
		scanned[i].withReadingsOf(signed, func(packed segment.Packed) { p.read(scanned[i], packed, s) })
	})
	for _, f := range tried {
		if f.counts.record, f.values.record = nil, nil; !f.done {
			p.ledger.reindexInterval(f.Interval)
		}
	}
}

func (p *prefetcher) read(f *fetched, packed segment.Packed, s *scratch) {
	f.done = p.reader.read(f, packed, s) == nil
}

// readColumn gets the first interval's record of a column, and those that follow it closely.
func (p *prefetcher) readColumn(c column, rest []fetched, s *scratch) {
	h, last := p.ledger.history, 0
	for i := 1; i < len(rest) && i <= last+passOver; i++ {
		if rest[i].needOf(c) != nil {
			last = i
		}
	}
	h.scanIndex(p.source, c, run{rest[0].Last, rest[last].Last}, func(last roster.Period, record []byte) bool {
		if n := rest[(last-rest[0].Last)/h.plan.IntervalPeriods()].needOf(c); n != nil {
			s.records = append(s.records, record...)
			n.record = s.records[len(s.records)-len(record):]
		}
		return true
	})
}

// take returns the result that begins with a period, or nil if the pages must be read. The caller holds a lock.
func (p *prefetcher) take(first roster.Period) *fetched {
	if len(p.queue) == 0 {
		return nil
	}
	l, f := p.ledger, &p.queue[0]
	if p.revisions != l.history.adoptions(p.subregion).revisions {
		p.queue = nil
		return nil
	}
	if !f.done || f.periods.First != first || first < l.floor || !l.onlySealed(p.subregion, f.periods) {
		return nil
	}
	p.queue, p.found, p.mostRows = p.queue[1:], p.found+len(f.found), p.mostRows+f.mostRows
	return f
}

// helpers counts the goroutines that work for some query beside its own.
var helpers atomic.Int32

// inParallel calls do for each number below n. All queries together get one helper fewer than there are cores,
// and each gives way between calls, so a live query waits for one call at most.
func inParallel(n int, do func(int)) {
	var next atomic.Int32
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			if do(i); n > 1 {
				runtime.Gosched()
			}
		}
	}
	var group sync.WaitGroup
	for range n - 1 {
		if int(helpers.Add(1)) >= runtime.GOMAXPROCS(0) {
			helpers.Add(-1)
			break
		}
		group.Go(func() {
			defer helpers.Add(-1)
			work()
		})
	}
	work()
	group.Wait()
}
