package query

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/sheet"
)

// standing is what a stream's events add up to. Its rows are those of the cursor, and the few that are listed in
// Readings: news that no round has had yet, and sealed history.
//
// Invariant: no row is both listed and the cursor's, and the lists are in order.
type standing struct {
	api.Answer
	cursor sheet.Cursor
}

// spareLists has the room of standing answers that have been replaced. To make it anew for each label was a quarter of all garbage.
var spareLists = sync.Pool{New: func() any { return new(api.Answer) }}

// standingOf takes a round's answer, and keeps only its Sheets and GapSheets.
func standingOf(a *api.Answer, choice *sheet.Choice) (s standing) {
	room := spareLists.Get().(*api.Answer)
	s.Answer = *a
	s.Subregions, s.Gaps = refill(room.Subregions, a.Subregions), copyOfGaps(room.Gaps, a.Gaps)
	s.Pending, s.Readings = refill(room.Pending, a.Pending), refill(room.Readings, a.Readings)
	s.Sort()
	s.Unlisted = api.Unlisted{Sheeted: slices.Clone(a.Unlisted.Sheeted)}
	s.Counted, s.Sheets, s.cursor = nil, nil, sheet.Cursor{Choice: choice, Sheets: a.Sheets, From: a.From, To: a.To}
	// News stretches the window, but the answer has accounted for no slot beyond its own.
	s.Watermark = min(s.Watermark, s.To)
	return s
}

// refill returns a copy of a list that is never nil. It uses the room, unless much of that would be wasted.
func refill[T any](room, list []T) []T {
	const small = 64
	if cap(room) > len(list)+len(list)/2+small {
		room = nil
	}
	return append(emptied(room), list...)
}

// release gives up the room of its lists.
func (s *standing) release() {
	spareLists.Put(&api.Answer{Subregions: s.Subregions, Gaps: excerpt.FreeGaps(s.Gaps), Pending: s.Pending, Readings: s.Readings})
}

// changeFor is api.Answer.ChangeFor, of the readings and the pending entries that were taken after two times.
func (s *standing) changeFor(news api.Entries, readingsAfter, pendingAfter api.Time) api.Change {
	const usual = 64 // a relay's first answer has thousands of times as many, and nearly all are known
	unknown := api.Entries{Readings: slices.Grow([]api.Reading(nil), min(usual, len(news.Readings)))}
	for _, r := range news.Readings {
		if r.Time > readingsAfter && !s.cursor.AnyAt(r.Subregion, r.Sensor, r.Time, func(known api.Reading) bool { return known == r }) {
			unknown.Readings = append(unknown.Readings, r)
		}
	}
	for _, p := range news.Pending {
		if p.Time > pendingAfter && !s.cursor.AnyAt(p.Subregion, p.Sensor, p.Time, func(known api.Reading) bool { return p.Band.Holds(known.Value) }) {
			unknown.Pending = append(unknown.Pending, p)
		}
	}
	return s.ChangeFor(unknown)
}

// add puts in the entries newer than after that it lacks, and stretches its window to hold them. It returns the change, or nil.
func (s *standing) add(e api.Entries, after api.Time) *api.Change {
	// At or before the watermark a missing reading is a gap, which only an answer can explain.
	c := s.changeFor(e, after, max(after, s.Watermark))
	for _, r := range c.Readings {
		s.To = max(s.To, r.Time)
	}
	for _, p := range c.Pending {
		s.To = max(s.To, p.Time)
	}
	_ = s.Apply(api.Event{Change: &c}) // it was made to fit
	return unlessEmpty(c)
}

// keepUnanswered takes over the rows of the shards that did not answer, for as long as they are in the window. They are
// still authentic, and a shard that misses one round would otherwise cost every reader all its rows twice.
//
// Such a shard's news goes on, perhaps for minutes. It is put into the sheets, so that the list stays short and a round stays cheap.
func (s *standing) keepUnanswered(before *standing) {
	if !slices.ContainsFunc(s.Subregions, Unanswered) {
		return
	}
	var sheets []sheet.Sheet
	var stillListed []api.Reading
	for _, p := range s.Subregions {
		if !Unanswered(p) {
			sheets = append(sheets, sheet.Within(s.cursor.Sheets, p.Subregion, p.Subregion)...)
			continue
		}
		kept, news := sheet.Within(before.cursor.Sheets, p.Subregion, p.Subregion), listedAfter(before.Readings, p.Subregion, s.From)
		if s.cursor.Choice == nil { // it has no sheets
			stillListed = append(stillListed, news...)
			continue
		}
		ahead := listedAfter(news, p.Subregion, s.cursor.To)
		kept = sheet.Since(nil, kept, s.cursor.Plan.PeriodAt(Instant(s.From)))
		sheets = sheet.Add(sheets, kept, news[:len(news)-len(ahead)], s.cursor.Plan)
		stillListed = append(stillListed, ahead...)
	}
	s.cursor.Sheets = sheets
	s.add(api.Entries{Readings: stillListed}, s.From)
}

// listedAfter returns those of some sorted readings that are of a subregion, and were taken after a time.
func listedAfter(readings []api.Reading, subregion int, after api.Time) []api.Reading {
	first := sort.Search(len(readings), func(i int) bool {
		return readings[i].Subregion > subregion || readings[i].Subregion == subregion && readings[i].Time > after
	})
	end := sort.Search(len(readings), func(i int) bool { return readings[i].Subregion > subregion })
	return readings[first:end]
}

// changeTo is api.Answer.ChangeTo. Its work follows the rows that differ, and the lists.
func (s *standing) changeTo(next *standing) api.Change {
	gone, added := s.cursor.MoveTo(&next.cursor)
	// A row that was listed and is now the cursor's is on both sides, and so in no change.
	before := api.Answer{Pending: s.Pending, Readings: joined(gone, s.Readings)}
	after := api.Answer{Pending: next.Pending, Readings: joined(added, next.Readings)}
	change := before.ChangeTo(&after)
	change.Gone.Gaps, change.Gaps = s.gapsChangeTo(next)
	return change
}

// joined returns the readings of two sorted lists in order.
func joined(a, b []api.Reading) []api.Reading {
	if len(b) == 0 {
		return a
	}
	return slices.AppendSeq(make([]api.Reading, 0, len(a)+len(b)), merged(slices.Values(a), b))
}

// merged yields the readings of two sorted lists in order.
func merged(many iter.Seq[api.Reading], few []api.Reading) iter.Seq[api.Reading] {
	return func(yield func(api.Reading) bool) {
		few := few
		for r := range many {
			for ; len(few) > 0 && few[0].Compare(r) < 0; few = few[1:] {
				if !yield(few[0]) {
					return
				}
			}
			if !yield(r) {
				return
			}
		}
		slices.Values(few)(yield)
	}
}

// Snapshot is what a stream's events added up to at one moment. It never changes, and shares the rows of its sheets.
type Snapshot struct {
	// Head is the answer, with only its listed rows.
	Head   *api.Answer
	cursor sheet.Cursor
}

// Rows yields all the answer's rows in order.
func (s *Snapshot) Rows() iter.Seq[api.Reading] { return merged(s.cursor.All, s.Head.Readings) }

// MostRows returns a number of rows that the answer does not exceed.
func (s *Snapshot) MostRows() int { return s.cursor.Most() + len(s.Head.Readings) }

// Answer returns the whole answer, with a copy of every row.
func (s *Snapshot) Answer() *api.Answer {
	a := *s.Head
	a.Readings = slices.AppendSeq([]api.Reading{}, s.Rows())
	return &a
}
