package sensor

import (
	"cmp"
	"slices"

	"example.com/levee/internal/node/flash"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Every reading is in flash from when it is taken until its receipt. The outbox has at hand only the newest few of each
// of the flash's queues, so neither its memory nor its work grows with the backlog. Witness records are not kept in flash.

const (
	// The outbox has at least atHand of a queue's readings, if there are so many, and at most mostAtHand whose quick attempts are over.
	atHand, mostAtHand = 16, 24
	// recalledAttempt is the count of earlier sendings that a reading from flash begins with. It is past all the quick ones.
	recalledAttempt = 32
)

// keep writes a new reading to flash.
func (s *Sensor) keep(e *entry) {
	h := &e.header
	e.place = s.flash.Add(flash.Reading{Period: h.Period, Subregion: h.Subregion, X: h.X, Y: h.Y, Value: h.Value, Alarming: e.alarming})
}

// mark notes in an entry, and in flash, what has been learnt of its reading.
func (s *Sensor) mark(e *entry, m flash.Marks) {
	e.take(m)
	s.flash.Mark(e.place, m)
}

func (e *entry) take(m flash.Marks) {
	e.told, e.noted, e.custody = e.told || m&flash.Told != 0, e.noted || m&flash.Noted != 0, e.custody || m&flash.Custody != 0
}

// release lets go of reports that have their receipts. They need not be at hand.
func (s *Sensor) release(done ...*entry) {
	for _, e := range done {
		s.flash.Release(e.place)
	}
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool { return slices.Contains(done, e) })
}

// entryOf returns the entry of a reading in flash: the one at hand, or else a new one that is not in the outbox.
func (s *Sensor) entryOf(r flash.Reading) (e *entry, isAtHand bool) {
	if i := slices.IndexFunc(s.entries, func(e *entry) bool { return e.place == r.Place }); i >= 0 {
		return s.entries[i], true
	}
	e = &entry{place: r.Place, alarming: r.Alarming, header: report.Header{
		Slot: roster.Slot{Sensor: s.id, Period: r.Period}, Subregion: r.Subregion, X: r.X, Y: r.Y, HasReading: true, Value: r.Value, Attempt: recalledAttempt,
	}}
	e.take(r.Marks)
	return e, false
}

// restock brings the outbox to its share of each queue.
func (s *Sensor) restock() {
	// Witness records alone are not worth a place in the backlog.
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool { return len(e.steps) == 0 && !e.place.Held() })
	for q := range s.flash.Queues() {
		if q.Standing == flash.Untold {
			continue
		}
		has, waiting := 0, 0
		for _, e := range s.entries {
			if q.Has(e.place) {
				if has++; len(e.steps) == 0 {
					waiting++
				}
			}
		}
		if waiting > mostAtHand {
			s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
				surplus := waiting > mostAtHand && len(e.steps) == 0 && q.Has(e.place)
				if surplus {
					waiting--
				}
				return surplus
			})
		}
		if lacks := min(atHand-waiting, q.Len()-has); lacks > 0 {
			s.recall(q, lacks)
		}
	}
}

// recall brings to hand the newest of a queue's readings that are not.
func (s *Sensor) recall(q *flash.Queue, n int) {
	for r := range q.Newest() {
		e, isAtHand := s.entryOf(r)
		if isAtHand {
			continue
		}
		i, _ := slices.BinarySearchFunc(s.entries, r.Period, func(e *entry, p roster.Period) int { return cmp.Compare(e.header.Period, p) })
		if s.entries, n = slices.Insert(s.entries, i, e), n-1; n == 0 {
			return
		}
	}
}

// untold returns up to n readings of which no node knows even the band, other than the given ones: alarming ones first, and then the oldest.
// A convoy lists some, since a band takes three bytes and settles every query that it lies outside, long before the reading's turn comes.
func (s *Sensor) untold(n int, but []*entry) (list []*entry) {
	for q := range s.flash.Queues() {
		if q.Standing != flash.Untold {
			continue
		}
		enough := len(list) + n
		for r := range q.Oldest() {
			if e, _ := s.entryOf(r); !slices.Contains(but, e) {
				list = append(list, e)
			}
			if len(list) >= enough {
				break
			}
		}
	}
	slices.SortFunc(list, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(a.header.Period, b.header.Period))
	})
	return list[:min(n, len(list))]
}
