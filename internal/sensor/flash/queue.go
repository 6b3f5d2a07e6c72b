package flash

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"example.com/levee/internal/proto/roster"
)

// Standing sorts readings by their marks.
type Standing uint8

// Every reading has one of the first three. Untold is those of the Unlogged whose band no node knows either.
const (
	Unlogged Standing = iota
	WithPrimary
	WithBackup
	Untold
	standings
)

func (m Marks) has(s Standing) bool {
	switch {
	case m == released:
		return false
	case m&Custody != 0:
		return s == WithBackup
	case m&Noted != 0:
		return s == WithPrimary
	}
	return s == Unlogged || s == Untold && m&Told == 0
}

// Queue is the readings that were taken in one subregion, are all alarming or all not, and have one standing.
type Queue struct {
	Standing Standing
	source
	of    *Backlog
	count int
	// pages is those that have any of them, oldest first.
	pages []*page
}

// Subregion returns where its readings were taken.
func (q *Queue) Subregion() int { return int(q.subregion) }

// Alarming reports whether its readings are.
func (q *Queue) Alarming() bool { return q.alarming }

// Len returns how many readings it has.
func (q *Queue) Len() int { return q.count }

// Has reports whether the reading at a place is one of them.
func (q *Queue) Has(at Place) bool {
	return at.page != nil && at.page.source == q.source && at.page.in[q.Standing]>>at.record&1 != 0
}

// Newest yields its readings from the newest back. The backlog must not change meanwhile.
func (q *Queue) Newest() iter.Seq[Reading] {
	return q.walk(slices.Backward(q.pages), func(left uint32) int { return bits.Len32(left) - 1 })
}

// Before is Newest for those taken before a period. It reads no later page.
func (q *Queue) Before(period roster.Period) iter.Seq[Reading] {
	earlier := *q
	n, _ := slices.BinarySearchFunc(q.pages, period, func(p *page, at roster.Period) int { return cmp.Compare(roster.Period(p.first), at) })
	earlier.pages = q.pages[:n]
	return func(yield func(Reading) bool) {
		earlier.Newest()(func(r Reading) bool { return r.Period >= period || yield(r) })
	}
}

// Oldest yields them from the oldest on.
func (q *Queue) Oldest() iter.Seq[Reading] { return q.walk(slices.All(q.pages), bits.TrailingZeros32) }

func (q *Queue) walk(pages iter.Seq2[int, *page], next func(left uint32) int) iter.Seq[Reading] {
	return func(yield func(Reading) bool) {
		for _, p := range pages {
			data := q.of.chip.Read(p.at)
			for left := p.in[q.Standing]; left != 0; {
				record := next(left)
				left &^= 1 << record
				if r, intact := p.reading(&data, uint8(record)); !intact {
					q.of.damaged = append(q.of.damaged, r.Place)
				} else if !yield(r) {
					return
				}
			}
		}
	}
}

// set says which of a page's records are in the queue.
func (q *Queue) set(p *page, records uint32) {
	was := p.in[q.Standing]
	p.in[q.Standing], q.count = records, q.count+bits.OnesCount32(records)-bits.OnesCount32(was)
	if (was == 0) == (records == 0) {
		return
	}
	if i, listed := slices.BinarySearchFunc(q.pages, p, byAge); listed {
		q.pages = slices.Delete(q.pages, i, i+1)
	} else {
		q.pages = slices.Insert(q.pages, i, p)
	}
}

func byAge(a, b *page) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.at, b.at)) }
