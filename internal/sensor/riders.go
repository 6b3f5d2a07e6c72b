package sensor

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// Most of a hop's airtime goes on waking the relay, on headers and on the receipt. So old readings
// ride in the spare room of a frame that goes anyway, and share its receipt. See report.Pack.

const (
	// maxEarlier is how many bands a report lists.
	maxEarlier = 4
	// An ordinary report takes another frame if its own have no room for leastRiders.
	leastRiders = 2
	// After futileAfter readings that nobody has answered, riders would only drain the batteries on the way.
	futileAfter = 10
)

// cargo is what a sending has besides its own report: readings that ride, and those of which it lists only the band.
type cargo struct{ riders, lists []flash.Reading }

// riders returns the readings that may go with a sending of a fresh report, the most needed first.
// An alarming one goes alone, except on a crowded detour. So does a resend to the same node, in case they were what it failed for.
func (s *Sensor) riders(now roster.Time, e *entry, to route) []flash.Reading {
	primaryIsOut := s.unanswered > 1 && s.standIn.known
	switch {
	case s.backlogDue == roster.Never, e.alarming && !s.sparesDetour(e), !e.header.HasReading, primaryIsOut == (to == primary):
		return nil
	case s.unheard > futileAfter && now.Sub(s.notedAt) > 2*s.plan.Period, slices.ContainsFunc(e.sendings, func(sent sending) bool { return sent.to == to }):
		return nil
	}
	return s.waiting(now, slices.DeleteFunc(s.queues(now), func(q *flash.Queue) bool {
		return q.Subregion() != e.header.Subregion || q.Standing == flash.WithBackup && to != primary
	}), e.header.Period)
}

// waiting returns a pack's worth of the queues' newest readings from before a period, but none whose receipt may be on its way.
func (s *Sensor) waiting(now roster.Time, queues []*flash.Queue, before roster.Period) (list []flash.Reading) {
	for _, q := range queues {
		for r := range q.Newest() {
			if len(list) > report.MaxRiders {
				return list
			}
			if r.Period < before && s.fits(r, list) && !slices.ContainsFunc(s.entries, func(e *entry) bool { return e.awaits(now, r.Place) }) {
				list = append(list, r)
			}
		}
	}
	return list
}

// fits reports whether a reading can join a pack. After a clock has stepped back, flash may have a slot twice.
// One that storage would not take, whatever put it in flash, must not cost the others their receipt.
func (s *Sensor) fits(r flash.Reading, pack []flash.Reading) bool {
	return s.plan.Allows(roster.Slot{Sensor: s.id, Period: r.Period}, r.Subregion) &&
		!slices.ContainsFunc(pack, func(o flash.Reading) bool { return o.Period == r.Period })
}

// awaits reports whether the entry may yet get a receipt for the reading at a place.
func (e *entry) awaits(now roster.Time, at flash.Place) bool {
	return e.place == at && len(e.steps) > 0 || slices.ContainsFunc(e.sendings, func(sent sending) bool {
		return now < sent.back.Add(2*roster.BatchWait) && (e.place == at || has(sent.riders, at))
	})
}

func has(readings []flash.Reading, at flash.Place) bool {
	return slices.ContainsFunc(readings, func(r flash.Reading) bool { return r.Place == at })
}

// pack encodes a report with the first of the waiting readings, as many as its frames have room for.
func (s *Sensor) pack(e *entry, r *report.Report, waiting []flash.Reading) (encoded []byte, members report.Members, c cargo) {
	bands, n, room := s.bands(e, maxEarlier+len(waiting)), 0, report.MaxSize
	if len(waiting) > 0 {
		size := len(r.Encode(s.plan, s.own))
		if room = routing.Room(size); !e.alarming {
			room = routing.Room(size + leastRiders*report.RiderSize)
		}
		n = min(len(waiting), report.MaxRiders, (room-size)/report.RiderSize)
	}
	for ; ; n-- {
		c, r.Earlier = cargo{riders: waiting[:n]}, nil
		for _, b := range bands {
			if h := s.headerOf(b); len(c.lists) < maxEarlier && s.fits(b, nil) && !has(c.riders, b.Place) {
				c.lists, r.Earlier = append(c.lists, b), append(r.Earlier, h.Claim(s.plan))
			}
		}
		var riders []report.Header
		for _, o := range c.riders {
			riders = append(riders, s.headerOf(o))
		}
		slices.SortFunc(riders, func(a, b report.Header) int { return cmp.Compare(b.Period, a.Period) })
		if encoded, members = r.Pack(s.plan, s.own, riders); n == 0 || len(encoded) <= room {
			return encoded, members, c
		}
	}
}

// bands returns the readings before e's whose bands are worth listing, alarming ones first: the latest that no connected node is
// known to hold, and then up to n of each queue's oldest. A band settles every query that it lies outside, long before the reading's turn comes.
func (s *Sensor) bands(e *entry, n int) (list []flash.Reading) {
	if !e.header.HasReading {
		return nil
	}
	var oldest []flash.Reading
	for q := range s.flash.Queues() {
		switch {
		case q.Standing == flash.Untold && !s.silent():
			left := n
			for r := range q.Oldest() {
				if left--; left < 0 || r.Period >= e.header.Period {
					break
				}
				oldest = append(oldest, r)
			}
		case e.from == nil && (q.Standing == flash.Unlogged || q.Standing == flash.WithPrimary && (q.Alarming() || !s.silent())):
			for r := range q.Newest() {
				if r.Period < e.header.Period-maxEarlier {
					break
				}
				if r.Period < e.header.Period {
					list = append(list, r)
				}
			}
		}
	}
	return append(list, slices.DeleteFunc(oldest, func(r flash.Reading) bool { return has(list, r.Place) })...)
}
