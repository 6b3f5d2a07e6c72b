package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A flood in an outage of days brings millions of carried digests. So, as with rows, only the recent and the changed stay in memory.

// carriedPage is one subregion's carried digests of one period, in order of time. Only the writer changes them.
type carriedPage struct {
	period  roster.Period
	digests []report.Digest
	dirty   bool
}

// carriedPages is a subregion's pages in memory.
type carriedPages struct {
	held map[roster.Period]carriedPage
	// lastRead is the last to come from the disk, since each of a page's digests is looked up in it. Readers share it.
	lastRead *atomic.Pointer[carriedPage]
}

func carriedKey(s int, p roster.Period) []byte {
	return binary.BigEndian.AppendUint32(key(tableCarried, s), uint32(p))
}

// carriedAt returns a page's digests. The caller holds a lock.
func (l *Ledger) carriedAt(s int, period roster.Period) []report.Digest {
	sub := l.subregion(s)
	if !sub.Carried.heardIn(run{period, period}) {
		return nil
	}
	if p, held := sub.carried.held[period]; held {
		return p.digests
	}
	p := sub.carried.lastRead.Load()
	if p == nil || p.period != period {
		p = &carriedPage{period: period}
		if err := codec.DecodeOwn(l.disk.Get(carriedKey(s, period)), &p.digests); err != nil {
			l.disk.Damaged(fmt.Errorf("the carried digests of subregion %d are damaged: %w", s, err))
		}
		sub.carried.lastRead.Store(p)
	}
	return p.digests
}

// carriedIn yields a subregion's pages of some periods, oldest first. The caller holds a lock.
func (l *Ledger) carriedIn(s int, periods run) iter.Seq2[roster.Period, []report.Digest] {
	return func(yield func(roster.Period, []report.Digest) bool) {
		all := l.subregion(s).Carried
		for i := all.from(periods.First); i < len(all) && all[i].First.Period <= periods.Last; i++ {
			for p := max(periods.First, all[i].First.Period); p <= min(periods.Last, all[i].Last.Period); p++ {
				if !yield(p, l.carriedAt(s, p)) {
					return
				}
			}
		}
	}
}

// setCarried replaces a page's digests. The caller holds the write lock.
func (l *Ledger) setCarried(s int, period roster.Period, digests []report.Digest) {
	l.touch(s, period)
	sub := l.subregion(s)
	if !sub.carried.held[period].dirty {
		l.dirtyPages++
	}
	sub.carried.held[period], sub.dirty = carriedPage{period, digests, true}, true
	sub.carried.lastRead.Store(nil)
	if len(digests) == 0 {
		sub.Carried.forget(period)
	} else {
		sub.Carried.hear(fix{Period: period})
	}
	if len(sub.Carried) == 0 {
		sub.Trails = nil
	}
}

// expireCarried empties the pages before the floor. The caller holds the write lock.
func (l *Ledger) expireCarried(s int) {
	for sub := l.subregion(s); sub.Carried.heardIn(run{0, l.floor - 1}); {
		l.setCarried(s, sub.Carried[0].First.Period, nil)
	}
}

// saveCarried appends the changes of a subregion's pages.
func (l *Ledger) saveCarried(changes []disk.Change, s int) []disk.Change {
	held := l.subregion(s).carried.held
	for _, period := range slices.Sorted(maps.Keys(held)) {
		switch p := held[period]; {
		case len(p.digests) == 0:
			changes = append(changes, disk.Change{Key: carriedKey(s, period), End: carriedKey(s, period+1)})
		case p.dirty:
			changes = append(changes, disk.Change{Key: carriedKey(s, period), Value: codec.Encode(p.digests)})
		}
	}
	return changes
}

// saved lets go of the pages that are empty or before a period. The caller holds the write lock.
func (c carriedPages) saved(oldest roster.Period) {
	for period, p := range c.held {
		if c.held[period] = (carriedPage{period, p.digests, false}); period < oldest || len(p.digests) == 0 {
			delete(c.held, period)
		}
	}
}

// loadCarried reads the recent pages. An earlier release did not list them all.
func (l *Ledger) loadCarried(s int, oldest roster.Period) {
	sub := l.subregion(s)
	sub.carried = carriedPages{map[roster.Period]carriedPage{}, new(atomic.Pointer[carriedPage])}
	if len(sub.Carried) == 0 {
		l.disk.Scan(carriedKey(s, 0), disk.End(key(tableCarried, s)), func(k, _ []byte) bool {
			sub.Carried.hear(fix{Period: roster.Period(binary.BigEndian.Uint32(k[3:]))})
			return true
		})
	}
	l.loadTrails(s)
	for period, digests := range l.carriedIn(s, run{oldest, roster.MaxPeriods}) {
		sub.carried.held[period] = carriedPage{period: period, digests: digests}
	}
}
