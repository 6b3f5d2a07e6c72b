package ledger

import (
	"math"
	"slices"
	"sync/atomic"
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
	case o.Count == 0:
	case m.Count == 0:
		*m = o
	default:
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

// countsAllBefore reports whether the part counts the rows that were taken before a time, and lists none of them.
func (t *partBuilder) countsAllBefore(millis int64) bool {
	return t.matches != nil && (t.CountUpTo == 0 || millis <= t.CountUpTo.Millis()+1)
}

// pageTally keeps the Matches of one page's rows in one range. Its four quarters have one more than
// their count, the lowest, the highest, and the newest's time in the page. It is 0 until a reader has set it.
type pageTally struct{ packed atomic.Uint64 }

// of is matchesOf. All callers must give the same arguments.
func (p *pageTally) of(rs rows, startMillis int64, values roster.Range) Matches {
	if packed := p.packed.Load(); packed != 0 {
		return Matches{int(packed>>48) - 1, roster.Value(packed >> 32), roster.Value(packed >> 16), api.Time(startMillis) + api.Time(uint16(packed))}
	}
	m := matchesOf(rs, startMillis, values)
	if m.Count < math.MaxUint16 {
		p.packed.Store(uint64(m.Count+1)<<48 | uint64(uint16(m.Lowest))<<32 | uint64(uint16(m.Highest))<<16 | uint64(uint16(int64(m.Newest)-startMillis)))
	}
	return m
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
