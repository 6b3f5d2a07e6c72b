package storage

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// maxAnnounced is how many versions a control process can be behind, and still be told only what has moved.
const maxAnnounced = 32

// holdings is what the node tells the control center that it holds.
type holdings struct {
	// version rises with any change to a copy.
	version uint32
	// known is the latest that a probe has named, and knownAt when one first did.
	known   uint32
	knownAt steady.Time
	// announced is the latest versions that have been told, oldest first.
	announced []announcement
	// records are the control center's that are not yet on the disk, oldest first. withheld is set once an announcement has left some out.
	records  []unsyncedRecord
	withheld bool
}

// unsyncedRecord is a batch of an office log, and the ticket of the Sync that covers it.
type unsyncedRecord struct {
	batch  *signedlog.Batch
	ticket uint64
}

type announcement struct {
	version  uint32
	holdings []message.Holding
}

// newHoldings counts from a random number, so that a version of an earlier start means nothing.
func newHoldings(start signedlog.Incarnation) holdings {
	return holdings{version: uint32(start>>33) + 1, known: uint32(start >> 33)}
}

// probed notes the version that a probe has named.
func (h *holdings) probed(now steady.Time, version uint32) {
	if h.known < version && version <= h.version {
		h.known, h.knownAt = version, now
	}
}

// since returns what has moved since a version that has been told; or else everything.
func (h *holdings) since(version uint32, describe func() []message.Holding) (_ []message.Holding, whole bool) {
	i := slices.IndexFunc(h.announced, func(t announcement) bool { return t.version == version })
	if i >= 0 && version == h.version {
		return nil, false
	}
	told := h.announced
	if len(told) == 0 || told[len(told)-1].version != h.version {
		h.announced = append(told[max(0, len(told)+1-maxAnnounced):], announcement{h.version, describe()})
	}
	current := h.announced[len(h.announced)-1].holdings
	if i >= 0 {
		if moved, ok := catchup.Brief(told[i].holdings, current); ok {
			return moved, false
		}
	}
	return current, true
}

func (n *Node) changed() { n.holdings.version++ }

// describe leaves out the node's newest batches while no backup has confirmed them. No receipt
// can rest on those, and a query would otherwise wait whenever one was lost on the link.
// It also leaves out records that are not yet on the disk, since a claim to one can end an action's wait for a second disk.
func (n *Node) describe() (all []message.Holding) {
	left := n.unnamed()
	for _, r := range n.holdings.records {
		left, n.holdings.withheld = append(left, r.batch), true
	}
	for _, c := range n.copies {
		if held := catchup.HoldingBefore(c.Archive, left); !held.Empty() {
			all = append(all, held)
		}
	}
	return all
}

// noteRecord must be called for each batch that is added to a copy, before its Sync begins.
func (n *Node) noteRecord(b *signedlog.Batch) {
	if b.Log.Office {
		n.holdings.records = append(n.holdings.records, unsyncedRecord{b, n.syncs + 1})
	}
}

// claimRecords has those announced that a Sync has covered.
func (n *Node) claimRecords(ticket uint64) {
	h := &n.holdings
	before := len(h.records)
	h.records = slices.DeleteFunc(h.records, func(r unsyncedRecord) bool { return r.ticket <= ticket })
	if h.withheld && len(h.records) < before {
		h.withheld = false
		n.changed()
	}
}
