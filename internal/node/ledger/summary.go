package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// A query for the highest readings of a month reads one summary for each interval,
// and decodes only the intervals that have more of those than a summary lists.

// tableSummary, plus a kind, holds summaries: see segment.IntervalKey.
const tableSummary = 'U'

const (
	summaryRows = 48
	// chunkIntervals are read under one hold of the lock.
	chunkIntervals = 64
)

// summary answers for one kind of a sealed interval when a query's range misses RestRange.
type summary struct {
	_ struct{} `cbor:",toarray"`
	// Top is the highest rows, in order of time. Offsets has each one's period, counted from the interval's first.
	Top     rows
	Offsets []byte
	// Rest counts the other rows, whose values are all in RestRange.
	Rest      int
	RestRange roster.Range
	// Noted is the pages that have notes or conflicts, without their rows.
	Noted []notedPage
}

type notedPage struct {
	_      struct{} `cbor:",toarray"`
	Period roster.Period
	Page   page
}

func summaryKey(kind roster.Kind, interval segment.Interval) []byte {
	return segment.IntervalKey(tableSummary+byte(kind), interval.Subregion, interval.Last)
}

// summarise returns the writes that store an interval's summaries and totals.
func (h *history) summarise(all *sealedInterval) (changes []disk.Change) {
	for kind := range roster.Kind(roster.Kinds) {
		s, cut := summary{RestRange: roster.Range{Min: roster.MaxValue, Max: roster.MinValue}}, all.cut(kind)
		for i := range all.pages {
			p := &all.pages[i]
			for _, r := range p.Rows[kind] {
				if v := r.value(); v > cut {
					s.Top, s.Offsets = append(s.Top, r), append(s.Offsets, byte(i))
				} else {
					s.Rest, s.RestRange = s.Rest+1, roster.Range{Min: min(s.RestRange.Min, v), Max: max(s.RestRange.Max, v)}
				}
			}
			notes := slices.DeleteFunc(slices.Clone(p.Notes), func(n note) bool { return h.plan.Kind(n.Key.sensor()) != kind })
			if slices.ContainsFunc(notes, func(n note) bool { return !n.missing() }) {
				s.RestRange = roster.AllValues // a withheld reading is listed with its row
			}
			if len(notes)+len(p.Conflicts) > 0 {
				s.Noted = append(s.Noted, notedPage{Period: all.First + roster.Period(i), Page: page{Notes: notes, Conflicts: p.Conflicts}})
			}
		}
		changes = append(changes, disk.Change{Key: summaryKey(kind, all.Interval), Value: codec.Encode(&s)}, h.total(all, kind, s.Noted))
	}
	return changes
}

// cut returns the lowest value that at most summaryRows rows of a kind exceed.
func (s *sealedInterval) cut(kind roster.Kind) roster.Value {
	highest := slices.Repeat([]roster.Value{roster.MinValue}, summaryRows+1)
	for i := range s.pages {
		s.pages[i].Rows[kind].rank(highest)
	}
	return highest[0]
}

// rank keeps the highest values so far, ascending, in highest.
func (rs rows) rank(highest []roster.Value) {
	for _, r := range rs {
		if v := r.value(); v > highest[0] {
			i := 0
			for ; i+1 < len(highest) && highest[i+1] < v; i++ {
				highest[i] = highest[i+1]
			}
			highest[i] = v
		}
	}
}

// summaries returns those of consecutive sealed intervals, up to the first that does not list every row in range.
func (h *history) summaries(kind roster.Kind, intervals []segment.Interval, values roster.Range) (summaries []summary) {
	sound, lacking := true, false
	h.disk.Scan(summaryKey(kind, intervals[0]), append(summaryKey(kind, intervals[len(intervals)-1]), 0), func(key, blob []byte) bool {
		var s summary
		sound = bytes.Equal(key, summaryKey(kind, intervals[len(summaries)])) && codec.DecodeOwn(blob, &s) == nil
		lacking = values.Overlaps(s.RestRange)
		if !lacking {
			summaries = append(summaries, s)
		}
		return sound && !lacking
	})
	if !sound || !lacking && len(summaries) < len(intervals) {
		h.disk.Damaged(fmt.Errorf("the ledger of subregion %d lacks a summary after period %d", intervals[0].Subregion, intervals[0].First))
	}
	return summaries
}

// readSummaries reads the intervals from a period on, for as long as their
// summaries have every row in range. It returns the period after them.
func (t *partBuilder) readSummaries(first roster.Period) (next roster.Period) {
	intervals := t.summarised(first)
	if len(intervals) == 0 {
		return first
	}
	summaries := t.ledger.history.summaries(t.Kind, intervals, t.Values)
	for i := range summaries {
		t.readSummary(&summaries[i], intervals[i])
	}
	return first + roster.Period(len(summaries))*t.ledger.plan.IntervalPeriods()
}

// summarised returns the intervals, one after another from a period on, that lie
// within the window and that their segments say all of.
func (t *partBuilder) summarised(first roster.Period) (intervals []segment.Interval) {
	if !t.Filter.IsZero() {
		return nil
	}
	s := t.part.Subregion
	for interval := t.ledger.history.intervalAt(s, first); interval.First == first && first >= t.ledger.floor && len(intervals) < chunkIntervals; interval = t.ledger.history.intervalAt(s, first) {
		from, until := interval.Times(t.ledger.plan)
		if from <= t.From || until-1 > min(t.To, t.Watermark) || !t.ledger.whollySealed(interval) {
			break
		}
		if t.bordering && !t.Sparing.Spares(interval.First, interval.Last) { // its rows must be named
			break
		}
		intervals, first = append(intervals, interval), interval.Last+1
	}
	return intervals
}

func (t *partBuilder) readSummary(s *summary, interval segment.Interval) {
	t.part.Delivered += s.Rest + len(s.Top)
	for i, offset := range s.Offsets {
		if t.Values.Contains(s.Top[i].value()) {
			t.appendRows(s.Top[i:i+1], t.ledger.plan.PeriodStart(interval.First+roster.Period(offset)).Millis())
		}
	}
	for i := range s.Noted {
		t.readPage(&s.Noted[i].Page, t.ledger.plan.PeriodStart(s.Noted[i].Period))
	}
}
