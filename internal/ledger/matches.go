package ledger

import (
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Matches sums up the rows that a part would list. The other fields mean nothing while Count is 0.
type Matches struct {
	Count           int
	Lowest, Highest roster.Value
	Newest          api.Time
}

// Add takes in more rows.
func (m *Matches) Add(o Matches) {
	switch {
	case m.Count == 0:
		*m = o
	case o.Count > 0:
		*m = Matches{m.Count + o.Count, min(m.Lowest, o.Lowest), max(m.Highest, o.Highest), max(m.Newest, o.Newest)}
	}
}

// CountPart is AppendLongPart, but that it counts the rows, and lists only those after q.CountUpTo if that is set. In sealed history it need not read them.
func (l *Ledger) CountPart(a *api.Answer, q query.Query, s int, standing Standing, between func() error) (m Matches, err error) {
	listed := len(a.Readings)
	err = l.appendPart(a, nil, &m, q, s, standing, func() error {
		for _, r := range a.Readings[listed:] {
			if v := roster.Value(math.Round(10 * r.Value)); q.CountUpTo == 0 || r.Time <= q.CountUpTo.Stamp() {
				m.Add(Matches{1, v, v, r.Time})
			} else {
				a.Readings[listed] = r
				listed++
			}
		}
		a.Readings = a.Readings[:listed]
		return between()
	})
	return m, err
}

// countRows counts those of a page's rows that are not to be listed, and returns the rest.
func (t *partBuilder) countRows(rs rows, startMillis int64) (rest rows) {
	end := len(rs)
	for t.CountUpTo != 0 && end > 0 && startMillis+rs[end-1].key().millis() > t.CountUpTo.Millis() {
		end--
	}
	t.matches.Add(matchesOf(rs[:end], startMillis, t.Values))
	return rs[end:]
}

// matchesOf sums up those of a page's rows whose values are in range.
func matchesOf(rs rows, startMillis int64, values roster.Range) (m Matches) {
	var buffer matchBuffer
	for some := range slices.Chunk(rs, len(buffer)) {
		found := buffer.filter(some, values)
		if len(found) == 0 || values.Min > values.Max {
			continue
		}
		lowest, highest := roster.MaxValue, roster.MinValue
		for _, r := range found {
			lowest, highest = min(lowest, r.value()), max(highest, r.value())
		}
		m.Add(Matches{len(found), lowest, highest, api.Time(startMillis + found[len(found)-1].key().millis())})
	}
	return m
}

// noValues is the range of an excerpt that has a tally of the rows in their place.
var noValues = roster.Range{Min: roster.MaxValue, Max: roster.MinValue}

// usesTallies reports whether the part counts every row, in a window long enough to have a whole block.
func (t *partBuilder) usesTallies() bool {
	plan := t.ledger.plan
	return t.matches != nil && t.Values == roster.AllValues && plan.PeriodAt(t.To)-plan.PeriodAt(t.From) >= 2*blockPeriods
}

// countsAll reports whether every row of some periods is in the window, and none is to be listed.
func (t *partBuilder) countsAll(periods run) bool {
	return t.coversAll(periods) && (t.CountUpTo == 0 || t.ledger.plan.PeriodStart(periods.Last+1) <= t.CountUpTo)
}

// AppendRows appends only the rows of subregion s, in q.From < time <= reached. It stops short of q.To once it has about so many.
func (l *Ledger) AppendRows(rows []api.Reading, q query.Query, s, most int) (_ []api.Reading, reached roster.Time) {
	t := partBuilder{ledger: l, Query: q, rowsOnly: true, answer: &api.Answer{Readings: rows}, part: api.Part{Subregion: s}}
	for first, last := max(0, l.plan.PeriodAt(q.From.Add(time.Millisecond))), l.lastPeriod(&q); first <= last; {
		t.ahead.wanted = max(1, most+len(rows)-len(t.answer.Readings))
		if first = t.readRowsOnly(run{first, last}); 4*(len(t.answer.Readings)-len(rows)) >= 3*most && len(t.ahead.queue) == 0 {
			return t.answer.Readings, min(q.To, l.plan.PeriodStart(first).Add(-time.Millisecond))
		}
	}
	return t.answer.Readings, q.To
}

// readRowsOnly is readChunk without the gaps and counts.
func (t *partBuilder) readRowsOnly(periods run) (next roster.Period) {
	t.readAhead(periods)
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	return t.readRows(periods)
}
