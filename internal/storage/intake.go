package storage

import (
	"cmp"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/sensor/routing"
)

const (
	// A batch costs a signature, three syncs and a dozen packets, so reports wait for
	// roster.BatchWait to be batched with others. An alarming reading waits only in a deep flood. Its digests
	// come from several witnesses together, so they wait only for flushDigestsAfter.
	flushDigestsAfter = 50 * time.Millisecond
	// When a flood makes every report urgent, batches keep to flushesPerSecond.
	flushesPerSecond = 4

	// maxLead is how far ahead a report may be dated. It takes both this node's
	// clock and the control center's to refuse one.
	maxLead = time.Hour
)

// intake takes reports from the air to a receipt.
type intake struct {
	// open is the reports of the next batch, which have openBytes in all. They are flushed by
	// flushAt.
	open      []*entry
	openBytes int
	flushAt   steady.Time
	lastFlush steady.Time
	flushes   catchup.Ration
	flood     floodGauge
	// flights are the batches whose receipts are not yet out, oldest first.
	flights []*flight
	// unconfirmed is when the first batch was flushed since a backup last confirmed one, or 0.
	unconfirmed steady.Time
	// markAt is when to note again how far adoption has got.
	markAt steady.Time

	// recent is the reports taken lately, and those of the time before. The older set is
	// dropped at forgetAt.
	recent   [2]recentReports
	forgetAt steady.Time
	// head is the last report taken that was no rider.
	head *entry

	allowance
	lateness
	preference
	outage
	waking
}

// recentReports lets a repeated report be answered without being logged again. It is only a
// cache: logging a report twice is harmless.
type recentReports struct {
	byID   map[report.ID]*entry
	bySlot map[slotVia]*entry
	// origins has the subregions of those that the gateway heard, by what steers a receipt on the air.
	origins map[routing.Ref]uint8
}

// slotVia keeps apart what each gateway has heard of a slot, since a neighbour can make up resends.
type slotVia struct {
	roster.Slot
	via int
}

// entry is a report on its way to a receipt.
type entry struct {
	report.Header
	id      report.ID
	encoded []byte
	// via is the node whose gateway heard the report.
	via int
	// receipts has the tag made with each backup's share, once it is safe to send.
	receipts [2]receiptTag
	// used is the backup behind the last receipt for this slot, or -1.
	used int
	// head is that of the pack in which a rider came, if known. A sensor takes a pack's receipt only with one backup's shares throughout.
	head *entry
	// late is set once it has had a note in place of a receipt.
	late bool
	// abandoned is set if no backup confirmed it in time.
	abandoned bool
}

func (in *intake) forget() {
	in.recent = [2]recentReports{{map[report.ID]*entry{}, map[slotVia]*entry{}, map[routing.Ref]uint8{}}, in.recent[0]}
}

// Hear takes a whole report from the node's gateway. Reports are logged in the order in which they are heard,
// since the control center reads from that which of them came late.
func (n *Node) Hear(now roster.Time, encoded []byte) {
	n.advance(now)
	n.radio.heard = n.arrival()
	if n.Hail == nil {
		n.Reached(now)
	}
	if h, ok := n.admissible(encoded); ok {
		n.recent[0].origins[routing.RefOf(report.IDOf(encoded))] |= n.origin(h.Subregion)
		if e := n.accept(h, encoded, n.Index); e != nil {
			n.oweNote(e)
		}
	}
}

// admissible checks what can be checked without the sensor's own key.
func (n *Node) admissible(encoded []byte) (report.Header, bool) {
	h, err := report.ParseHeader(n.Plan, encoded)
	near := h.Subregion >= n.Index-2 && h.Subregion <= n.Index+2
	return h, err == nil && near && (n.told == 0 || n.Plan.TimeOf(h.Slot) <= n.leveeTime().Add(maxLead))
}

// leveeTime returns the later of the node's own clock and the control center's.
func (n *Node) leveeTime() roster.Time { return max(n.hostNow, n.told.Add(n.now.Sub(n.toldAt))) }

// accepting reports whether the node can log more. A report that it cannot is
// not acknowledged, so its sensor sends it again.
func (n *Node) accepting() bool {
	return !n.stalled(nil) && n.mayLog()
}

// accept returns the report's entry, if it is a new one that the node will log.
func (n *Node) accept(h report.Header, encoded []byte, via int) *entry {
	e := &entry{Header: h, id: report.IDOf(encoded), encoded: encoded, via: via, used: -1}
	for _, m := range n.recent {
		if known := m.byID[e.id]; known != nil && !known.abandoned {
			if via != n.Index && via != known.via {
				known = new(*known) // a neighbour's replay must not draw the receipt away
			}
			known.via = via
			n.join(known)
			n.sendReceipts([]*entry{known})
			return nil
		}
	}
	if !n.accepting() || via == n.Index && !n.takeOnWaking(e) || n.cutOff() && !n.takeWhileCutOff(e) {
		return nil
	}
	n.join(e)
	if h.HasReading && !h.Rider() {
		for _, m := range n.recent {
			if earlier := m.bySlot[slotVia{h.Slot, via}]; earlier != nil && e.used < 0 {
				e.used = earlier.used
			}
		}
		n.recent[0].bySlot[slotVia{h.Slot, via}] = e
	}
	n.recent[0].byID[e.id] = e
	if h.Attempt == 0 && h.Subregion == n.Index && h.Alarming(n.Plan) {
		n.flood.count(n.now)
	}
	n.enqueue(e)
	return e
}

// enqueue adds an entry to the next batch.
func (n *Node) enqueue(e *entry) {
	if len(n.open) == 0 {
		n.flushAt = steady.Never
	}
	n.flushAt = min(n.flushAt, n.flushBy(&e.Header))
	n.open, n.openBytes = append(n.open, e), n.openBytes+len(e.encoded)
	// A batch of a quarter of a portion already holds up a narrow link for most of a second.
	if len(n.open) == signedlog.MaxEntries || n.openBytes >= catchup.Portion/4 {
		n.flush()
	}
}

// join finds a rider's head. A pack's reports come one after another, from the gateway or from a neighbour's log.
func (in *intake) join(e *entry) {
	switch head := in.head; {
	case !e.Rider():
		in.head = e
	case head != nil && head.Sensor == e.Sensor && head.via == e.via:
		e.head = head
	}
}

// flushBy returns when a report that has just come must be flushed.
func (n *Node) flushBy(h *report.Header) steady.Time {
	soonest := n.now
	if !n.flushes.Left(n.now) {
		soonest = max(n.now, n.lastFlush.Add(time.Second/flushesPerSecond))
	}
	switch {
	case n.cutOff(): // nobody is there to hurry for
	case h.Rider(): // its head sets the time
	case n.sharesNextBatch(h):
		return n.now.Add(roster.ResendWait)
	case !h.HasReading:
		return max(soonest, n.now.Add(flushDigestsAfter))
	case h.Alarming(n.Plan):
		return max(soonest, n.gathersUntil(h))
	case h.Attempt > 0:
		return n.now.Add(roster.ResendWait)
	}
	return n.now.Add(roster.BatchWait - n.held())
}

func (n *Node) intakeDue() steady.Time {
	due := min(n.savingsDue(), n.notesDue())
	if len(n.open) > 0 || n.adopting() {
		due = min(due, n.flushDue())
	}
	for _, f := range n.flights {
		due = min(due, f.due)
	}
	return due
}

func (n *Node) tickIntake() {
	n.tickSavings()
	if n.now >= n.flushDue() {
		n.takeOverheard()
		n.flush()
		if n.now >= n.markAt {
			n.markAdopted()
		}
	}
	n.release()
	if n.now >= n.forgetAt || len(n.recent[0].byID) > 2*maxQueued {
		n.forget()
		n.forgetAt = n.now.Add(2 * steady.Timeout)
	}
}

// flush logs the open reports and sends the batch to the control center, and so to the backups,
// while the local sync runs. A batch that they hold and this
// disk loses is fetched back by the next incarnation.
func (n *Node) flush() {
	n.flushAt = n.now.Add(roster.BatchWait)
	if len(n.open) == 0 {
		return
	}
	entries := make([][]byte, len(n.open))
	for i, e := range n.open {
		entries[i], e.encoded = e.encoded, nil
	}
	batch := n.own.Append(n.Keys.Signer, n.chain, entries)
	n.payFor(batch)
	if n.cutOff() {
		n.batchesCutOff++
	}
	n.flushes.Take(n.now, 1)
	f := &flight{batch: batch, entries: n.open, flushedAt: n.now, ticket: n.sync(nil), due: n.now.Add(steady.Lapse)}
	n.open, n.openBytes, n.lastFlush = nil, 0, n.now
	n.unconfirmed = cmp.Or(n.unconfirmed, n.now)
	n.flights = append(n.flights, f)
	f.sentTo = n.tellLeaders(&message.Message{Push: batch})
}
