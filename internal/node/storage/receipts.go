package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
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
	// ticket is that of the Sync that makes the batch durable here.
	ticket uint64
	// shares has each backup's halves of the receipts, once it has synced.
	shares [2][]keys.Tag
	// named is set once replies to probes name it, which is once a backup has
	// confirmed it, and so before any receipt goes, or else after a Lapse.
	named bool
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

// preference picks the backup whose shares go into receipts. The primary
// cannot check a share, but sensors resend when one is false; so a slot's next
// receipt uses the other backup, and many resends move the preference.
type preference struct {
	preferred int
	// first counts recent slots that got a first receipt, and resent those that came again
	// after one from the preferred backup.
	first, resent int
	// generations are the backups' when they were last looked at.
	generations [2]int
}

func (p *preference) choose(e *entry) int {
	choice := p.preferred
	switch e.used {
	case -1:
		p.first++
	case p.preferred:
		p.resent++
		choice = 1 - p.preferred
	}
	if p.first >= 32 {
		if 2*p.resent > p.first {
			p.preferred = 1 - p.preferred
		}
		p.first, p.resent = 0, 0
	}
	if !e.receipts[choice].ready {
		choice = 1 - choice
	}
	return choice
}

func (n *Node) takeShares(stored *message.Stored) {
	backup := slices.Index(n.backups, stored.Peer)
	if backup < 0 || stored.Log != n.own.Log {
		return
	}
	for i, f := range n.flights {
		if f.batch.Head == stored.Head && len(stored.Shares) == len(f.entries) && f.shares[backup] == nil {
			f.shares[backup], f.due, n.unconfirmed = stored.Shares, n.now.Add(secondShareWait), 0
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
	}
	n.flights = slices.DeleteFunc(n.flights, func(f *flight) bool {
		confirmed, overdue := f.confirmations(), n.now >= f.due
		switch {
		case f.ticket <= n.synced && confirmed > 0 && (confirmed == len(n.backups) || overdue):
			n.acknowledge(f)
			return true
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
}

func (n *Node) acknowledge(f *flight) {
	n.preferRekeyed()
	for i, e := range f.entries {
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
	n.sendReceipts(f.entries)
}

// sendReceipts sends each ready receipt through the gateway that heard the report.
func (n *Node) sendReceipts(entries []*entry) {
	var byGateway [5][]report.Receipt
	for _, e := range entries {
		if !e.receipts[0].ready && !e.receipts[1].ready {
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
