package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Late receipts bring resends, those bring batches, and batches make receipts later. A node breaks that loop in two
// places. It tells a sensor to wait before the sensor would resend. And while its batches stand in a queue, it lets the
// next one gather behind them. Both go by what is usual on its own link, so neither happens on a satellite's every batch.

// leastGathering is how long an alarming reading may wait behind a batch that has only just become stuck.
const leastGathering = time.Second

// lateness is how long the node's batches take, and what it owes to sensors for that.
type lateness struct {
	// delays has the time from a flush until a receipt could go. It takes the next measurement from measureAt on.
	delays    report.Delays
	usual     time.Duration
	measureAt steady.Time
	// queuedUntil is how long the last batch that came through a queue shows that there is one.
	queuedUntil steady.Time
	// slowUntil is the same, but a quick batch in between does not end it.
	slowUntil steady.Time
	// lastConfirmed is the ticket of the newest flight that a backup has confirmed.
	lastConfirmed uint64
	// hopeAt is when shares last came, for any batch, or the node got a new leader.
	hopeAt steady.Time
	// owed has the reports that have had neither an answer nor a wait note.
	owed []owedNote
}

// owedNote is a report whose sensor expects it to be flushed by a given time.
type owedNote struct {
	*entry
	flushBy steady.Time
}

// stuckAfter is how long a batch must wait for its first backup to be in a queue. A lost packet explains anything less.
func (l *lateness) stuckAfter() time.Duration { return 2*l.usual + steady.Moment }

// timeFlight must be called once for each flight, when it is first on two disks.
func (n *Node) timeFlight(f *flight) {
	if n.queuedUntil = 0; f.confirmedAt.Sub(f.flushedAt) > n.stuckAfter() {
		n.queuedUntil = n.now.Add(steady.Lapse)
		n.slowUntil = n.queuedUntil
	}
	if n.now >= n.measureAt {
		n.delays.Add(n.now.Sub(f.flushedAt))
		n.usual, n.measureAt = n.delays.Usual(), n.now.Add(n.Plan.Period)
	}
}

// stuck returns the oldest flight that no backup has confirmed, if batches stand in a queue. Otherwise it returns nil.
// Those before a confirmed one have only lost their shares.
func (n *Node) stuck() *flight {
	i := slices.IndexFunc(n.flights, func(f *flight) bool { return f.ticket > n.lastConfirmed })
	if i < 0 || n.now >= n.queuedUntil && n.now.Sub(n.flights[i].flushedAt) <= n.stuckAfter() {
		return nil
	}
	return n.flights[i]
}

// flushDue returns when the open reports are to be flushed. Behind a stuck batch they gather until it is confirmed,
// or for as long again as it has waited. Where both backups are gone there is no queue, and nothing to wait for.
func (n *Node) flushDue() steady.Time {
	oldest := n.stuck()
	if oldest == nil || n.standsAlone() && n.now.Sub(n.hopeAt) > steady.Stall {
		return n.flushAt
	}
	gathering := min(roster.BatchWait, max(leastGathering, n.lastFlush.Sub(oldest.flushedAt)))
	return max(n.flushAt, n.lastFlush.Add(gathering))
}

// oweNote takes a report that the gateway has just heard, and that the node will log.
func (n *Node) oweNote(e *entry) {
	if e.resendsQuickly() && !n.cutOff() {
		n.owed = append(n.owed, owedNote{e, n.flushBy(&e.Header)})
	}
}

// resendsQuickly reports whether the sensor will send the report again within seconds, unless it hears of it.
func (e *entry) resendsQuickly() bool { return e.Attempt < report.Recalled }

// grace returns how long after its flush is due a report may go unanswered without a note.
func (n *Node) grace() time.Duration {
	if n.stuck() != nil || n.now < n.queuedUntil {
		return 0
	}
	return n.usual + steady.Moment
}

func (n *Node) notesDue() steady.Time {
	if len(n.owed) == 0 {
		return steady.Never
	}
	first := steady.Never
	for _, o := range n.owed {
		first = min(first, o.flushBy)
	}
	return first.Add(n.grace())
}

// sendNotes sends the wait notes that are due, and forgets the reports that have been answered.
func (n *Node) sendNotes() {
	var notes []report.Receipt
	grace := n.grace()
	n.owed = slices.DeleteFunc(n.owed, func(o owedNote) bool {
		due := !o.answered() && n.now >= o.flushBy.Add(grace)
		if due {
			o.late = true
			notes = append(notes, report.Receipt{Report: o.id, Slot: o.Slot, Tag: o.id.WaitTag(n.ring.For(o.Sensor)), Wait: true})
		}
		return due || o.answered()
	})
	if notes != nil {
		n.Air(n.hostNow, notes)
	}
}

// needless reports whether an adopted reading's receipt would go the long way, through a backup's gateway, just after
// a late one by the short way. When a queue drains, all those together would jam the air. If the sending that came the
// short way was forged, or its receipt is lost, the sensor will ask again.
func (n *Node) needless(e *entry) bool {
	return e.via != n.Index && !e.Rider() && slices.ContainsFunc(n.recent[:], func(recent recentReports) bool {
		here := recent.bySlot[slotVia{e.Slot, n.Index}]
		return here != nil && here.late && here.answered() && here.Value == e.Value
	})
}
