package storage

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/sensor/routing"
)

const (
	// secondShareWait is how long the first backup's shares wait for the other's.
	secondShareWait = 100 * time.Millisecond
)

// flight is a flushed batch whose receipts are not yet out. They go once it is
// synced here and on a backup, never before.
type flight struct {
	batch     *signedlog.Batch
	entries   []*entry
	flushedAt steady.Time
	// confirmedAt is when the first shares came.
	confirmedAt steady.Time
	// ticket is that of the Sync that makes the batch durable here.
	ticket uint64
	// shares has each backup's halves of the receipts, once it has synced.
	shares [2][]keys.Tag
	// named is set once replies to probes name it, which is once a backup has
	// confirmed it, and so before any receipt goes, or else after a Lapse.
	named bool
	// timed is set once it has been on two disks.
	timed bool
	// sentTo has the leaders that were sent it over links that have not broken since.
	sentTo []message.Addr
	// noted is set once its reports have had custody notes for want of a backup.
	noted bool
	// due is when to name it, to stop waiting for a second backup's shares, or to abandon it.
	due steady.Time
}

func (f *flight) confirmations() (count int) {
	for _, s := range f.shares {
		if s != nil {
			count++
		}
	}
	return count
}

type receiptTag struct {
	tag   keys.Tag
	ready bool
}

func (n *Node) takeShares(stored *message.Stored) {
	backup := slices.Index(n.backups, stored.Peer)
	if backup < 0 || stored.Log != n.own.Log {
		return
	}
	n.silentSince[backup], n.hopeAt = 0, n.now
	for i, f := range n.flights {
		if f.batch.Head == stored.Head && len(stored.Shares) == len(f.entries) && f.shares[backup] == nil {
			f.shares[backup], f.due, n.unconfirmed = stored.Shares, n.now.Add(secondShareWait), 0
			f.confirmedAt, n.lastConfirmed = cmp.Or(f.confirmedAt, n.now), max(n.lastConfirmed, f.ticket)
			if f.confirmations() == 1 {
				n.silentSince[1-backup] = cmp.Or(n.silentSince[1-backup], n.now)
			}
			n.name(n.flights[:i+1])
		}
	}
	n.release()
}

// name has replies to probes name some flights, which must begin with the oldest.
func (n *Node) name(flights []*flight) {
	for _, f := range flights {
		if !f.named {
			f.named = true
			n.changed()
		}
	}
}

// unnamed returns the newest batches, which replies to probes leave out.
func (n *Node) unnamed() (batches []*signedlog.Batch) {
	for _, f := range n.flights {
		if !f.named {
			batches = append(batches, f.batch)
		}
	}
	return batches
}

// release acknowledges each flight that is safe, and gives up those that have waited too long.
func (n *Node) release() {
	for i, f := range n.flights {
		if n.now >= f.due {
			n.name(n.flights[:i+1])
		}
		if !f.noted && n.standsAlone() && f.ticket <= n.synced {
			n.noteCustody(f)
		}
		if !f.timed && f.confirmedAt != 0 && f.ticket <= n.synced {
			f.timed = true
			n.timeFlight(f)
		}
	}
	n.flights = slices.DeleteFunc(n.flights, func(f *flight) bool {
		confirmed, overdue := f.confirmations(), n.now >= f.due
		switch {
		case f.ticket <= n.synced && confirmed > 0 && (confirmed == len(n.backups) || overdue):
			f.due = n.now.Add(secondShareWait)
			return n.acknowledge(f)
		case !overdue:
		case n.now.Sub(f.flushedAt) >= steady.Timeout:
			for _, e := range f.entries {
				e.abandoned = true
			}
			return true
		case confirmed == 0:
			f.due = f.flushedAt.Add(steady.Timeout)
		default:
			f.due = n.now.Add(secondShareWait)
		}
		return false
	})
	n.sendNotes()
}

// standsAlone reports whether both of the node's backups are out, while the control center still learns of its new batches.
func (n *Node) standsAlone() bool {
	return n.lacksBackups() && n.now.Sub(n.holdings.knownAt) < 2*steady.Lapse
}

// noteCustody answers a flight that no backup will confirm. The node may be the only way into answers, for its own
// subregion and for a dead backup's, and sensors stop trying a node that says nothing. A note acknowledges nothing.
func (n *Node) noteCustody(f *flight) {
	var notes []report.Receipt
	for _, e := range f.entries {
		tag := e.id.CustodyTag
		if e.Subregion == n.Index {
			tag = e.id.LoneTag
		}
		if e.via == n.Index {
			notes = append(notes, report.Receipt{Report: e.id, Slot: e.Slot, Tag: tag(n.ring.For(e.Sensor)), Custody: true})
		}
	}
	f.noted = true
	n.owed = slices.DeleteFunc(n.owed, func(o owedNote) bool { return slices.Contains(f.entries, o.entry) })
	n.Air(n.hostNow, notes)
}

// acknowledge sends the receipts that need wait no longer, and reports whether that was the last.
func (n *Node) acknowledge(f *flight) (all bool) {
	n.preferRekeyed()
	var ready []*entry
	all = true
	for i, e := range f.entries {
		if e.answered() {
			continue
		}
		if n.awaits(f, e) {
			all = false
			continue
		}
		ready = append(ready, e)
		pair := n.ring.For(e.Sensor)
		if e.Subregion != n.Index {
			e.receipts[0] = receiptTag{e.id.CustodyTag(pair), true}
			continue
		}
		own := e.id.Share(pair)
		for backup, shares := range f.shares {
			if shares != nil {
				e.receipts[backup] = receiptTag{own ^ shares[i], true}
			}
		}
	}
	n.sendReceipts(ready)
	return all
}

func (e *entry) answered() bool { return e.receipts[0].ready || e.receipts[1].ready }

// sendReceipts sends each ready receipt through the gateway that heard the report.
func (n *Node) sendReceipts(entries []*entry) {
	var byGateway [5][]report.Receipt
	for _, e := range entries {
		if !e.answered() || n.needless(e) {
			continue
		}
		r := report.Receipt{Report: e.id, Slot: e.Slot, Tag: e.receipts[0].tag, Custody: e.Subregion != n.Index}
		if !r.Custody {
			e.used = n.choose(e)
			r.Tag = e.receipts[e.used].tag
		}
		gateway := &byGateway[e.via-n.Index+2]
		*gateway = append(*gateway, r)
	}
	for i, receipts := range byGateway {
		switch via := n.Index + i - 2; {
		case len(receipts) == 0:
		case via == n.Index:
			n.Air(n.hostNow, receipts)
		default:
			n.tellLeaders(&message.Message{Receipts: &message.Receipts{Peer: via, List: receipts}})
		}
	}
}

// airFor has the gateway send a neighbour's receipts. Only a few pass for each report, so
// false ones could shut out the true one: a neighbour may answer only its own subregion's reports.
func (n *Node) airFor(m *message.Receipts) {
	anothers := func(r report.Receipt) bool {
		return slices.ContainsFunc(n.recent[:], func(recent recentReports) bool {
			return recent.origins[routing.RefOf(r.Report)]&^n.origin(m.Peer) != 0
		})
	}
	n.Air(n.hostNow, slices.DeleteFunc(slices.Clone(m.List), anothers))
}

// origin returns a subregion's bit in recentReports.origins, or 0 if it is out of hearing.
func (n *Node) origin(subregion int) uint8 {
	if distance := subregion - n.Index; max(distance, -distance) <= roster.StorageReach {
		return 1 << (distance + roster.StorageReach)
	}
	return 0
}
