package ledger

import (
	"bytes"
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// A track says that a slot was heard, and the page says what was heard. If a page were lost,
// its slots would be neither rows nor gaps. So each subregion lists the periods that have a
// page, saves that list in the same write as the pages, and treats a listed page that is
// absent as damage.

// notePage records a new page. The caller holds the write lock.
func (d *subregionState) notePage(period roster.Period) {
	d.Paged.hear(fix{Period: period})
	d.dirty = true
}

func (d *subregionState) hasPage(period roster.Period) bool {
	return d.Paged.heardIn(run{period, period})
}

// neverPaged reports whether nothing can be stored of a period. An outage has many such, and to look for each on the disk took a tenth of a core.
func (l *Ledger) neverPaged(s int, period roster.Period) bool {
	return period >= l.floor && int64(period) > l.history.newest.Load() && !l.subregion(s).hasPage(period)
}

// dropPage forgets a page that says no more than the segments do. It goes from
// the disk with the next checkpoint. The caller holds the write lock.
func (l *Ledger) dropPage(s int, period roster.Period) {
	sub := l.subregion(s)
	if p := sub.pages[period]; p != nil && p.dirty {
		l.dirtyPages--
	}
	delete(sub.pages, period)
	l.dropExcerpts(s, period)
	sub.Paged.forget(period)
	sub.dirty = true
	if last := len(l.staged) - 1; last >= 0 && bytes.Equal(l.staged[last].End, pageKey(s, period)) {
		l.staged[last].End = pageKey(s, period+1)
	} else {
		l.staged = append(l.staged, disk.Change{Key: pageKey(s, period), End: pageKey(s, period+1)})
	}
}

// requireNoPage stops the process as damaged if a page that was not found should exist.
func (l *Ledger) requireNoPage(s int, period roster.Period) {
	if period >= l.floor && l.subregion(s).hasPage(period) {
		l.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks its page of period %d", s, period))
	}
}

// checkPages finds a loss among the pages just loaded before any query does.
func (l *Ledger) checkPages(s int, loaded run) {
	sub := l.subregion(s)
	for _, stretch := range sub.Paged {
		due := loaded.within(run{stretch.First.Period, stretch.Last.Period})
		for period := due.First; period <= due.Last; period++ {
			if sub.pages[period] == nil {
				l.requireNoPage(s, period)
			}
		}
	}
}
