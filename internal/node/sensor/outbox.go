package sensor

import (
	"slices"

	"example.com/levee/internal/node/flash"
	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// entry is a report that has had no receipt.
type entry struct {
	// header.Attempt counts the sendings so far.
	header   report.Header
	block    report.Block
	notes    []report.Note
	alarming bool
	// place is where flash has its reading.
	place flash.Place
	// asCourier says that the report only hurries a neighbour's digest.
	asCourier bool
	// sendings is the latest few. A receipt for any of them will do.
	sendings []sending
	// failed is the first hop of the latest sendings.
	failed []roster.SensorID
	// custody says that a neighbouring storage node has logged the report.
	custody bool
	// noted says that the primary has logged the reading while cut off. That only puts it last in the backlog.
	noted bool
	// told says that a node has logged its band, as listed in another report.
	told bool

	// steps is what is left of the entry's first, quick attempts. After them
	// it is in the backlog, and has been sent from there retries times.
	steps   []step
	retries int
	due     roster.Time

	// trains has those that its digest is yet to take along the levee, counted from when they were booked.
	trains []boarding
	booked roster.Time
}

type sending struct {
	id report.ID
	to route
	// node is the storage node that it was aimed at.
	node int
	// at is when it left, and back when the radio alone would usually have brought its receipt.
	at, back roster.Time
	// again is set for all but the first.
	again bool
	// lists is the earlier readings whose bands it tells.
	lists []*entry
}

// outbox is the reports that wait for a receipt.
type outbox struct {
	// entries is those at hand, oldest first.
	entries []*entry
	// unanswered counts the latest readings in a row that the primary did not
	// answer directly, and unheard those that no storage node answered.
	unanswered, unheard int
	// unreceipted counts the readings since the last receipt, if there has been any.
	unreceipted   int
	everReceipted bool
	// standIn is the backup that has answered last, if any has since a primary did.
	standIn struct {
		node  int
		known bool
	}
	// backlogDue is when the next convoy may leave, and backlogMisses counts those since the last answer.
	backlogDue    roster.Time
	backlogMisses int
}

const (
	maxSendings = 6
	maxEarlier  = 4
	maxFailed   = 3
)

// post takes a new report and sends it for the first time.
func (s *Sensor) post(now roster.Time, e *entry) {
	e.steps, e.due = s.schedule(now, e), now
	s.bookTrains(now, e)
	if e.header.HasReading {
		s.unreceipted++
		s.unanswered++
		s.unheard++
	}
	s.entries = append(s.entries, e)
}

// due returns when resend has work to do.
func (o *outbox) due() roster.Time {
	quick, backlog := roster.Never, roster.Never
	for _, e := range o.entries {
		quick = min(quick, e.nextTrain())
		if len(e.steps) > 0 {
			quick = min(quick, e.due)
		} else {
			backlog = min(backlog, e.due)
		}
	}
	return min(quick, max(backlog, o.backlogDue))
}

// resend makes every quick attempt that is due, and sends from the backlog if its pace allows.
func (s *Sensor) resend(now roster.Time) {
	for _, e := range s.entries {
		for len(e.steps) > 0 && e.due <= now {
			s.takeStep(now, e)
		}
		s.boardTrain(now, e)
	}
	s.restock()
	s.drain(now)
}

// send encodes the entry afresh, so that each sending has its own bytes and receipt.
func (s *Sensor) send(now roster.Time, e *entry, to route, lane uint8, lists []*entry) {
	r := report.Report{Header: e.header, Block: e.block, Trail: report.Trail{Notes: e.notes, Shedding: s.router.Shedding(now)}}
	if len(e.steps) > 0 {
		r.Trail.Failed = e.failed
	}
	for _, o := range lists {
		r.Earlier = append(r.Earlier, o.header.Claim(s.plan))
	}
	encoded := r.Encode(s.plan, s.own)
	id := report.IDOf(encoded)
	if len(e.sendings) == maxSendings {
		e.sendings = slices.Delete(e.sendings, 0, 1)
	}
	holder := s.holder(&e.header, to)
	e.sendings = append(e.sendings, sending{id, to, s.router.Destination(&e.header, holder), now, now.Add(s.router.RoundTrip(now, &e.header, holder)), e.header.Attempt > 0, lists})
	s.router.Send(now, &r.Header, id, routing.Parcel{Holder: holder, Lane: lane, Encoded: encoded})
	if e.header.Attempt < 255 {
		e.header.Attempt++
	}
}

// earlier returns the latest readings before e's that no storage node is known to hold, alarming ones first.
func (s *Sensor) earlier(e *entry) (lists []*entry) {
	for _, alarming := range [...]bool{true, false} {
		for _, o := range slices.Backward(s.entries) {
			if o.alarming == alarming && !o.custody && (alarming || !o.noted || !s.silent()) && e.canList(o) && len(lists) < maxEarlier {
				lists = append(lists, o)
			}
		}
	}
	return lists
}

func (e *entry) canList(o *entry) bool {
	return e.header.HasReading && o.header.HasReading && o.header.Period < e.header.Period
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
	for _, o := range sent.lists {
		s.mark(o, flash.Told)
	}
	s.standIn.node, s.standIn.known = sent.node, sent.to != primary
	if sent.to == primary {
		s.unanswered = 0
	}
	if e.retries > 0 || s.unanswered == 0 {
		s.quickenBacklog(now)
	}
	if custody && e.header.HasReading {
		// The witness records are in a log now, and need not travel again.
		s.mark(e, flash.Custody)
		e.block, e.steps = report.Block{}, nil
		e.due = now.Add(s.backoff(e))
		if e.retries > 0 {
			e.due = now.Add(longestRest) // the neighbours have backlogs too
		}
		return
	}
	if !custody {
		s.unreceipted, s.everReceipted = 0, true
	}
	s.release(e)
}
