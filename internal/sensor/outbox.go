package sensor

import (
	"maps"
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// entry is a fresh report that has had no receipt, or a pack from the backlog that has just left.
type entry struct {
	// header.Attempt counts the sendings so far.
	header report.Header
	block  report.Block
	// wanted is those of the block's records that must reach storage even if the report does not.
	wanted   []report.Digest
	notes    []report.Note
	alarming bool
	// place is where flash has its reading.
	place flash.Place
	// from is the queue that a pack was taken from, or nil.
	from *flash.Queue
	// asCourier says that the report only hurries a neighbour's digest.
	asCourier bool
	// sendings is the latest few. A receipt for any of them will do.
	sendings []sending
	// failed is the first hop of the latest sendings.
	failed []roster.SensorID
	// custody says that a neighbouring storage node has logged the report.
	custody bool
	// primaryHeard says that its primary has sent a note in place of a receipt.
	primaryHeard bool

	// steps is what is left of the entry's first, quick attempts, and due is the time of the next.
	steps []step
	due   roster.Time

	// trains has those that its digest is yet to take along the levee, counted from when they were booked.
	trains []boarding
	booked roster.Time
	// seats has their directions.
	seats routing.Ways
}

type sending struct {
	ref     routing.Ref
	members report.Members
	to      route
	// node is the storage node that it was aimed at.
	node int
	// at is when it left, and back when the radio alone would usually have brought its receipt.
	at, back roster.Time
	// again is set for all but the first.
	again bool
	cargo
}

// outbox is the reports that wait for a receipt.
type outbox struct {
	// entries is oldest first.
	entries []*entry
	// unanswered counts the latest readings in a row that the primary did not
	// answer directly, and unheard those that no storage node answered.
	unanswered, unheard int
	// unreceipted counts the readings since the last receipt, if there has been any.
	unreceipted   int
	everReceipted bool
	detour
	// notedAt is when a primary last said that it is cut off, and logs what it hears.
	notedAt roster.Time
	// thriftUntil is how long the way to the primary counts as open, but tired.
	thriftUntil roster.Time
	backlog
}

const (
	maxSendings = 6
	maxFailed   = 3
)

// post takes a new report and sends it for the first time.
func (s *Sensor) post(now roster.Time, e *entry) {
	e.steps, e.due = s.schedule(now, e), now
	s.bookTrains(now, e)
	if e.header.HasReading {
		s.unreceipted++
		s.unanswered++
		if !s.waitsForMore(now, e) {
			s.unheard++
		}
	}
	s.entries = append(s.entries, e)
}

// due returns when resend has work to do.
func (o *outbox) due() roster.Time {
	due := o.backlogDue
	for _, e := range o.entries {
		due = min(due, e.nextTrain())
		if len(e.steps) > 0 {
			due = min(due, e.due)
		}
	}
	return due
}

// resend makes every quick attempt that is due, and sends from the backlog if its pace allows.
func (s *Sensor) resend(now roster.Time) {
	for _, e := range s.entries {
		for len(e.steps) > 0 && e.due <= now {
			s.takeStep(now, e)
		}
		s.boardTrain(now, e)
	}
	s.forget(func(e *entry) bool {
		return len(e.steps)+len(e.trains) == 0 && !slices.ContainsFunc(e.sendings, func(sent sending) bool { return now.Sub(sent.at) < routing.LateAnswer })
	})
	s.drain(now)
}

// forget drops entries, but not their wanted records.
func (s *Sensor) forget(done func(*entry) bool) {
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
		if !done(e) {
			return false
		}
		s.leftover.keep(e.wanted)
		return true
	})
}

// send makes one of a fresh report's quick attempts.
func (s *Sensor) send(now roster.Time, e *entry, to route, lane uint8) {
	s.transmit(now, e, to, lane, s.riders(now, e, to))
}

// transmit encodes the entry afresh, so that each sending has its own bytes and receipt.
func (s *Sensor) transmit(now roster.Time, e *entry, to route, lane uint8, waiting []flash.Reading) {
	r := report.Report{Header: e.header, Block: e.block, Trail: report.Trail{Failed: e.failed, Notes: e.notes, Shedding: s.router.Shedding(now), Dropped: s.droppedFor(now, e)}}
	encoded, members, c := s.pack(e, &r, waiting)
	id, holder := members[0], s.holder(now, &e.header, to)
	if len(members) > 1 {
		id = report.IDOf(encoded)
	}
	if len(e.sendings) == maxSendings {
		e.sendings = slices.Delete(e.sendings, 0, 1)
	}
	e.sendings = append(e.sendings, sending{
		ref: routing.RefOf(id), members: members, to: to, node: s.router.Destination(&e.header, holder),
		at: now, back: now.Add(s.router.RoundTrip(now, &e.header, holder)), again: e.header.Attempt > 0, cargo: c,
	})
	s.router.Send(now, &r.Header, id, routing.Parcel{Holder: holder, Lane: lane, Encoded: encoded})
	e.header.Attempt++
}

func (s *Sensor) noteFirstHop(h *report.Header, relay roster.SensorID) {
	for _, e := range slices.Backward(s.entries) {
		if e.header.Period == h.Period && e.header.HasReading == h.HasReading {
			e.failed = append(e.failed[max(0, len(e.failed)+1-maxFailed):], relay)
			return
		}
	}
}

// settle acts on a genuine receipt or custody note for one of e's sendings.
func (s *Sensor) settle(now roster.Time, e *entry, sent sending, custody bool) {
	// A captured relay could steer a report meant for the primary to a captured
	// backup. Its custody note must not quiet the sensor.
	if custody && (e.custody || sent.to == primary) {
		return
	}
	if s.silent() {
		s.endSilence(now)
	}
	s.unheard = 0
	s.timeReceipt(now, e, sent)
	for _, r := range sent.lists {
		s.flash.Mark(r.Place, flash.Told)
	}
	s.noteStandIn(&e.header, sent)
	if sent.to == primary {
		s.unanswered = 0
	}
	if e.from != nil || s.unanswered == 0 {
		s.quickenBacklog(now)
	}
	delete(s.setbacks, e.from)
	e.wanted = nil // they are in a log now
	if custody && e.header.HasReading {
		s.mark(e, sent, flash.Custody)
		e.custody = true
		s.shelve(now, e)
		e.testPrimary(now)
		if e.from != nil && e.from.Standing == flash.Unlogged {
			s.prolongRest(now)
		}
		return
	}
	if !custody {
		s.unreceipted, s.everReceipted = 0, true
		maps.DeleteFunc(s.setbacks, func(q *flash.Queue, _ setback) bool {
			return q.Standing == flash.WithBackup && q.Subregion() == e.header.Subregion
		})
	}
	s.flash.Release(e.place)
	for _, r := range sent.riders {
		s.flash.Release(r.Place)
	}
	s.forget(func(o *entry) bool { return o == e || o.header.HasReading && has(sent.riders, o.place) })
}

// mark notes in flash that a node has logged all the readings of a sending.
func (s *Sensor) mark(e *entry, sent sending, m flash.Marks) {
	s.flash.Mark(e.place, m)
	for _, r := range sent.riders {
		s.flash.Mark(r.Place, m)
	}
}
