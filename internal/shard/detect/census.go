package detect

import (
	"iter"
	"math"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// census counts a subregion's first sendings, and those of them that are late or in no
// log, by time, place and content. It costs nothing on the air: a sensor that
// was heard in one period owes a first sending in the next.
type census struct {
	rows [censusRows]censusRow
}

type censusRow struct {
	// number is the row's start in units of rowTime.
	number int64
	counts [strips][classes]count
	// spots counts the readings more finely by place.
	spots [spots]spotCounts
	// rescued counts, by strip, the ordinary readings that only a resend brought to their primary.
	rescued [strips]uint16
}

type count struct{ sent, lost uint16 }

const (
	// A subregion is cut across into strips.
	strips  = 8
	rowTime = 4 * time.Second
	// The rows reach from a period ahead to past the oldest reading judged.
	censusRows = 64
)

// class is what a relay can see in a sending. One whose content is not known is plain.
type class uint8

const (
	plain class = iota
	// witnessing is an ordinary reading that carries the digest of an alarming one.
	witnessing
	alarming
	// courier is a report that only hurries such a digest.
	courier
	// The sendings of a sensor that loses far more than others do, or pretends to.
	erraticOrdinary
	erraticAlarming
	classes
)

// position is a position along the levee, as a report gives it.
type position struct {
	subregion uint16
	x         uint8
}

func positionOf(h *report.Header) position { return position{uint16(h.Subregion), h.X} }

func (p position) strip() int { return int(p.x) / (256 / strips) }

// along returns how many subregions' lengths it is from the levee's start.
func (p position) along() float64 { return float64(p.subregion) + float64(p.x)/256 }

// within returns the nearest place in a subregion.
func (p position) within(subregion int) position {
	switch {
	case int(p.subregion) < subregion:
		p.x = 0
	case int(p.subregion) > subregion:
		p.x = math.MaxUint8
	}
	return position{uint16(subregion), p.x}
}

// sending is a first sending as the census has it.
type sending struct {
	at    roster.Time
	from  position
	class class
	lost  bool
}

// row returns the counts for time t, or nil if they have been overwritten.
func (c *census) row(t roster.Time) *censusRow {
	number := int64(t) / int64(rowTime)
	r := &c.rows[uint64(number)%censusRows]
	if r.number < number {
		*r = censusRow{number: number}
	}
	if r.number != number {
		return nil
	}
	return r
}

// add counts a sending once more, or with -1 once less.
func (c *census) add(s sending, times int) {
	if r := c.row(s.at); r != nil {
		spot := &r.spots[s.from.spot()]
		for _, n := range [...]*count{&r.counts[s.from.strip()][s.class], &spot.counts[s.class]} {
			n.sent += uint16(times)
			if s.lost {
				n.lost += uint16(times)
			}
		}
		if s.class == alarming || s.class == erraticAlarming {
			spot.readings, spot.alarming = spot.readings+uint16(times), spot.alarming+uint16(times)
		} else if s.class != courier {
			spot.readings += uint16(times)
		}
	}
}

// sample is so many sendings, and how many of them were lost.
type sample struct{ Sent, Lost int }

func (s sample) plus(o sample) sample { return sample{s.Sent + o.Sent, s.Lost + o.Lost} }

// between yields the whole rows between two times.
func (c *census) between(from, until roster.Time) iter.Seq[*censusRow] {
	return func(yield func(*censusRow) bool) {
		for t := from; t.Add(rowTime) <= until; t = t.Add(rowTime) {
			if r := c.row(t); r != nil && !yield(r) {
				return
			}
		}
	}
}

// sum counts the whole rows between two times, in the strips from first to last.
func (c *census) sum(from, until roster.Time, first, last int, of []class) (s sample) {
	for r := range c.between(from, until) {
		for strip := first; strip <= last; strip++ {
			for _, class := range of {
				n := r.counts[strip][class]
				s = s.plus(sample{int(n.sent), int(n.lost)})
			}
		}
	}
	return s
}
