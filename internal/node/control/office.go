package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// What cannot be rebuilt from the sensors' reports goes in the subregion's
// office log, which its storage nodes hold like any other. Replicas learn of
// each other's records from there, and an empty one gets them all back.

// record is an entry of an office log. It is a stored format.
type record struct {
	Event   *alarm.Event    `cbor:"1,keyasint,omitempty"`
	OrderV1 *ledger.OrderV1 `cbor:"2,keyasint,omitempty"`
	Action  *api.Action     `cbor:"3,keyasint,omitempty"`
	Proof   *proof          `cbor:"4,keyasint,omitempty"`
	Order   *ledger.Order   `cbor:"5,keyasint,omitempty"`
	Segment *catalog.Entry  `cbor:"20,keyasint,omitempty"`
}

// proof is signed evidence against a primary: a statement with the batches
// that it contradicts, or two batches with one number.
type proof struct {
	Statement codec.Signed       `cbor:"1,keyasint,omitempty"`
	Batches   []*signedlog.Batch `cbor:"2,keyasint,omitempty"`
}

// office is the records that are not yet on enough disks.
type office struct {
	unconfirmed []*pendingRecord
	// unread are operators' actions that are not yet on this disk. They have no
	// effect until then, so that nobody is shown one that a power cut takes back.
	unread        []*pendingRecord
	syncs, synced uint64
}

type pendingRecord struct {
	sub       *subregion
	batch     *signedlog.Batch
	ticket    uint64
	filed     roster.Time
	storedBy  []*storageNode
	confirmed func()
}

// abandonAfter ends the wait for a confirmation. The record stays in the log,
// and holders fetch it when they can.
const abandonAfter = 30 * time.Second

func (n *Node) sync() uint64 {
	n.office.syncs++
	n.Disk.Sync(n.office.syncs)
	return n.office.syncs
}

// Synced tells the process that its writes up to a Sync are durable.
func (n *Node) Synced(now roster.Time, ticket uint64) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.synced = max(n.office.synced, ticket)
	for len(n.office.unread) > 0 && n.office.unread[0].ticket <= ticket {
		f := n.office.unread[0]
		n.office.unread = n.office.unread[1:]
		n.readRecords(f.sub, f.batch)
	}
	n.office.confirm(n.now, n.patience())
}

// record files a record, and calls confirmed, if not nil, once it is on this
// disk and a storage node's.
func (n *Node) record(sub *subregion, r record, confirmed func()) {
	// An operator's action keeps the time at which it was given.
	if r.Event != nil && r.Action == nil {
		sub.alarms.Order(r.Event)
		r.Event.Stretches = n.Plan.Stretches.Holding(sub.index)
		n.placeSuspects(sub.index, r.Event)
	}
	b := sub.office.Append(n.signer, n.Incarnation, [][]byte{codec.Encode(r)})
	f := &pendingRecord{sub: sub, batch: b, ticket: n.sync(), filed: n.now, confirmed: confirmed}
	if r.Action == nil {
		n.readRecords(sub, b)
	} else {
		n.office.unread = append(n.office.unread, f)
	}
	if r.Order != nil && r.Order.Verb == ledger.Enroll {
		n.ledger.Obey(*r.Order) // it only ends an excuse, so it need not wait for the disk
	}
	n.office.file(n.Out, f)
	if r.Event != nil && r.Event.Step == alarm.Raise {
		n.Log.Warn("alarm", "kind", r.Event.Kind, "subregion", sub.index, "reason", r.Event.Reason)
	}
}

func (o *office) file(out message.Sender, f *pendingRecord) {
	if f.confirmed != nil {
		o.unconfirmed = append(o.unconfirmed, f)
	}
	f.push(out)
}

func (o *office) pushAgain(out message.Sender) {
	for _, f := range o.unconfirmed {
		f.push(out)
	}
}

func (f *pendingRecord) push(out message.Sender) {
	for _, h := range f.sub.holders {
		fetched := f.confirmed == nil && h.node.far() && len(f.batch.Signed) > message.LargestUnasked
		if !fetched && !slices.Contains(f.storedBy, h.node) {
			out.Send(h.node.addr, &message.Message{Push: f.batch})
		}
	}
}

func (o *office) stored(node *storageNode, s *message.Stored) {
	for _, f := range o.unconfirmed {
		if source, _ := node.source(s.Log); source != nil && f.batch.Log == s.Log && f.batch.Head == s.Head && !slices.Contains(f.storedBy, node) {
			f.storedBy = append(f.storedBy, node)
		}
	}
}

// confirm waits for every holder that is up, since any one of them may be
// lying; but for no longer than a deadline, since one may be stalling.
func (o *office) confirm(now roster.Time, deadline time.Duration) {
	o.unconfirmed = slices.DeleteFunc(o.unconfirmed, func(f *pendingRecord) bool {
		awaited := slices.ContainsFunc(f.sub.holders, func(h *holder) bool { return !h.node.down && !slices.Contains(f.storedBy, h.node) })
		waited := now.Sub(f.filed)
		if f.ticket <= o.synced && len(f.storedBy) > 0 && (!awaited || waited > deadline) {
			f.confirmed()
			return true
		}
		return waited > abandonAfter
	})
}

func recordsOf(b *signedlog.Batch) []record {
	records := make([]record, len(b.Entries))
	for i, entry := range b.Entries {
		if err := codec.DecodeOwn(entry, &records[i]); err != nil {
			panic(fmt.Errorf("a record that the Authority signed cannot be read: %w", err))
		}
	}
	return records
}

// readRecords applies an office batch, whichever replica wrote it.
func (n *Node) readRecords(sub *subregion, b *signedlog.Batch) {
	for _, r := range recordsOf(b) {
		if r.Event != nil {
			sub.alarms.Add(*r.Event)
			if r.Event.Kind == api.Misbehaviour && r.Event.Step == alarm.Clear && n.owned.Contains(sub.index) {
				n.detector.Dismiss(sub.index, r.Event.At)
			}
		}
		if r.OrderV1 != nil {
			r.Order = new(r.OrderV1.Upgrade(n.Plan, r.Action != nil))
		}
		if r.Order != nil {
			n.ledger.Obey(*r.Order)
		}
		if r.Action != nil {
			sub.actions = append(sub.actions, *r.Action)
		}
		if r.Segment != nil {
			n.readEntry(*r.Segment)
		}
		if r.Proof != nil {
			n.withhold(sub, r.Proof, b.Head)
		}
	}
}
