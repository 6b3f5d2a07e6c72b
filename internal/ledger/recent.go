package ledger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
)

// Most parts are a few rows from two excerpts. Setting out on one, and taking the lock that all cores share, cost
// as much as reading it. So several are read in one go. See journal/path-of-an-answer.md.

// entriesAtOnce are about a chunk's work.
const entriesAtOnce = 1000

// AppendRecent is AppendLongPart for as many of some subregions as are little work, if the window is recent.
// standing sets that of the i-th. It returns how many it has added, which may be none.
func (l *Ledger) AppendRecent(a *api.Answer, shared *excerpt.List, q *query.Query, subregions []int, standing func(i int, into *Standing)) (added int) {
	periods := run{max(0, l.plan.PeriodAt(q.From)), l.lastPeriod(q)}
	if periods.empty() || periods.Last-periods.First >= chunkPeriods || q.From < q.Watermark.Add(-Recent) || slices.Contains(q.Bordering, subregions[0]) {
		return 0
	}
	t := l.takeBuilder(a, shared, q)
	defer t.putBack()
	l.mu.RLock()
	defer l.mu.RUnlock()
	subregions = subregions[:min(len(subregions), warmParts)]
	t.places = locator{Ledger: l}
	for most := t.entries() + entriesAtOnce; added < len(subregions) && t.entries() < most && (added == 0 || !l.mu.wanted.Load()); added++ {
		if t.begin(subregions[added]); t.bordering || !t.hasExcerpts(periods) {
			break
		}
		if added == 0 {
			l.warm(q, subregions)
		}
		standing(added, &t.Standing)
		t.readLocked(periods)
		t.finish()
	}
	return added
}

// entries counts them by the time that they take. A row of the list takes little.
func (t *partBuilder) entries() int {
	const listedPerEntry = 8
	return len(t.answer.Readings) + len(t.answer.Gaps) + len(t.answer.Pending) + len(t.shared.Cuts()) + t.shared.Len()/listedPerEntry
}
