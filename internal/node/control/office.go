package control

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// What cannot be rebuilt from the sensors' reports goes in the subregion's
// office log, which its storage nodes hold like any other. Replicas pass
// their records to each other too, and an empty one gets them all back from either.

// record is an entry of an office log. It is a stored format.
type record struct {
	Event   *alarm.Event    `cbor:"1,keyasint,omitempty"`
	OrderV1 *ledger.OrderV1 `cbor:"2,keyasint,omitempty"`
	Action  *api.Action     `cbor:"3,keyasint,omitempty"`
	Proof   *proof          `cbor:"4,keyasint,omitempty"`
	Order   *ledger.Order   `cbor:"5,keyasint,omitempty"`
	// Asker is set if the action must be withdrawn should its token turn out to have been ended.
	Asker    *asker         `cbor:"6,keyasint,omitempty"`
	Saved    *saved         `cbor:"7,keyasint,omitempty"`
	TrueDate *trueDate      `cbor:"9,keyasint,omitempty"`
	Resumed  *eraDate       `cbor:"10,keyasint,omitempty"`
	BackedUp *eraDate       `cbor:"11,keyasint,omitempty"`
	Segment  *catalog.Entry `cbor:"20,keyasint,omitempty"`
}

// proof is signed evidence against a primary: a statement with the batches
// that it contradicts, or two batches with one number.
type proof struct {
	Statement codec.Signed       `cbor:"1,keyasint,omitempty"`
	Batches   []*signedlog.Batch `cbor:"2,keyasint,omitempty"`
}

// office writes the records, and keeps those that are not yet on enough disks.
type office struct {
	plan       *roster.Plan
	disk       disk.Disk
	log        *slog.Logger
	signer     ed25519.PrivateKey
	clock      *timekeeping
	layout     *layout
	ledger     *ledger.Ledger
	probes     *prober
	peers      *peers
	replicator *replicator

	incarnation signedlog.Incarnation
	// read applies a batch of records.
	read func(*subregion, *signedlog.Batch)

	unconfirmed []*pendingRecord
	pending     pendingActions
	// unsynced is what waits for this disk, in the order of its tickets.
	unsynced      []unsynced
	syncs, synced uint64
}

type unsynced struct {
	ticket uint64
	then   func()
}

type pendingRecord struct {
	sub      *subregion
	batch    *signedlog.Batch
	ticket   uint64
	filed    steady.Time
	storedBy []*storageNode
	// starts has the start of each of those that was known when it said so.
	starts map[*storageNode]signedlog.Incarnation
	// replicas are the other control processes that answer for the subregion, and keptBy those that have it on their disks.
	replicas, keptBy []*peer
	// enrols is set if the record is an enrolment, and retires if it is a retirement.
	enrols, retires bool
	confirmed       func()
	// order is the record's, if it has one.
	order *ledger.Order
}

// abandonAfter ends the wait for a confirmation. The record stays in the log,
// and holders fetch it when they can.
const abandonAfter = 30 * time.Second

func (o *office) sync() uint64 {
	o.syncs++
	o.disk.Sync(o.syncs)
	return o.syncs
}

// afterSync calls then once all that has been written is on this disk.
func (o *office) afterSync(then func()) { o.unsynced = append(o.unsynced, unsynced{o.sync(), then}) }

// Synced tells the process that its writes up to a Sync are durable.
func (n *Node) Synced(now roster.Time, ticket uint64) {
	n.lock(now)
	defer n.mu.Unlock()
	n.office.takeSync(ticket)
}

func (o *office) takeSync(ticket uint64) {
	o.synced = max(o.synced, ticket)
	for len(o.unsynced) > 0 && o.unsynced[0].ticket <= ticket {
		first := o.unsynced[0]
		o.unsynced = o.unsynced[1:]
		first.then()
	}
	o.confirm()
}

// record files a record, and calls confirmed, if not nil, once it is on this disk and enough others.
func (o *office) record(sub *subregion, r record, confirmed func()) {
	enrols := r.Order != nil && r.Order.Verb == ledger.Enroll
	// An operator's action keeps the time at which it was given.
	if r.Event != nil && r.Action == nil {
		sub.alarms.Order(r.Event)
		sub.alarms.Number(r.Event, o.peers.comparer.current(sub), o.peers.comparer.lostCount(sub))
		r.Event.Stretches = o.plan.Stretches.Holding(sub.index)
		o.placeSuspects(sub.index, r.Event)
	}
	b := sub.office.Append(o.signer, o.incarnation, [][]byte{codec.Encode(r)})
	if r.Action != nil && confirmed != nil {
		taken, tell := pendingAction{*r.Action, sub.index, b.Head}, confirmed
		o.pending.add(taken)
		confirmed = func() {
			o.pending.settle(func(a pendingAction) bool { return a == taken })
			tell()
		}
	}
	if r.Action == nil {
		o.sync()
		o.read(sub, b)
	} else {
		// An operator's action has no effect until it is on this disk, so that nobody is shown one that a power cut takes back.
		o.afterSync(func() { o.read(sub, b) })
	}
	if confirmed != nil {
		o.unconfirmed = append(o.unconfirmed, &pendingRecord{sub: sub, batch: b, ticket: o.syncs, filed: o.clock.Steady(), enrols: enrols, confirmed: confirmed, order: r.Order,
			retires: r.Order != nil && r.Order.Verb == ledger.Retire, replicas: o.peers.answeringFor(sub), starts: map[*storageNode]signedlog.Incarnation{}})
	}
	if enrols {
		o.ledger.Obey(*r.Order) // it only ends an excuse, so it need not wait for the disk
	}
	o.file(sub, b)
	if r.Event != nil && r.Event.Step == alarm.Raise {
		o.log.Warn("alarm", "kind", r.Event.Kind, "subregion", sub.index, "reason", r.Event.Reason)
	}
}

// file sends a record to the peers, and so to each holder by its leader.
func (o *office) file(sub *subregion, b *signedlog.Batch) {
	o.peers.tell(sub.index, &message.Message{Push: b})
	o.replicator.push(sub, b)
}

// written returns the last record that this start of the process has written about a subregion.
func (o *office) written(sub *subregion) signedlog.Head { return sub.office.Vector().Of(o.incarnation) }

// within reports whether a word that the records up to one are stored covers this one.
func (f *pendingRecord) within(s *message.Stored) bool {
	head := f.batch.Head
	return f.batch.Log == s.Log && head.Incarnation == s.Head.Incarnation && head.Seq <= s.Head.Seq && f.sub.office.Has(s.Head)
}

// stored takes the word of a storage node.
func (o *office) stored(node *storageNode, s *message.Stored) {
	for _, f := range o.unconfirmed {
		if f.within(s) && slices.ContainsFunc(f.sub.holders, func(h *holder) bool { return h.node == node }) && !slices.Contains(f.storedBy, node) {
			f.storedBy, f.starts[node] = append(f.storedBy, node), node.incarnation
		}
	}
	o.confirm()
}

// kept takes the word of a peer. Another shard's does not count, since no replica compares its records with that.
func (o *office) kept(p *peer, s *message.Stored) {
	for _, f := range o.unconfirmed {
		if f.within(s) && slices.Contains(f.replicas, p) && !slices.Contains(f.keptBy, p) {
			f.keptBy = append(f.keptBy, p)
		}
	}
	o.confirm()
}

// askAgain voids the word of a peer that has a new link, and perhaps another disk. It returns the records to push to it.
func (o *office) askAgain(p *peer) (records []*signedlog.Batch) {
	for _, f := range o.unconfirmed {
		if slices.Contains(f.replicas, p) {
			f.keptBy, records = slices.DeleteFunc(f.keptBy, func(other *peer) bool { return other == p }), append(records, f.batch)
		}
	}
	return records
}

// confirm waits for every holder that is up, since any one of them may be
// lying; but for no longer than a deadline, since one may be stalling.
func (o *office) confirm() {
	now, deadline := o.clock.Steady(), o.probes.patience()
	o.unconfirmed = slices.DeleteFunc(o.unconfirmed, func(f *pendingRecord) bool {
		f.recount()
		awaited := slices.ContainsFunc(f.sub.holders, func(h *holder) bool { return !h.node.down && !slices.Contains(f.storedBy, h.node) })
		waited := now.Sub(f.filed)
		if f.ticket <= o.synced && f.safe(awaited) && (!awaited || waited > deadline) && f.inTurn(waited) {
			f.confirmed()
			return true
		}
		return waited > abandonAfter
	})
}

// recount goes by the claim of a holder that has started again since its word, perhaps on another disk.
func (f *pendingRecord) recount() {
	for _, h := range f.sub.holders {
		if start, said := f.starts[h.node]; said && start != h.node.incarnation {
			f.storedBy = slices.DeleteFunc(f.storedBy, func(node *storageNode) bool { return node == h.node })
			if !h.office.Lacks(signedlog.Vector{f.batch.Head}) {
				f.storedBy = append(f.storedBy, h.node)
			}
		}
	}
}

// safe reports whether enough other disks have the record. One holder will do, or a replica if no holder is awaited.
//
// An enrolment needs most of the holders, because a replica that does not know of it goes on excusing the sensor,
// and may call a part complete. Every available answer has read the primary and a backup, so it meets any majority.
// But the one holder in which they meet may have gone back to an earlier disk, which can look just like a restart.
// So unless every holder has it, every replica must have it too.
func (f *pendingRecord) safe(awaited bool) bool {
	if f.enrols {
		return len(f.storedBy) == len(f.sub.holders) || 2*len(f.storedBy) > len(f.sub.holders) && len(f.keptBy) == len(f.replicas)
	}
	return len(f.storedBy) > 0 || len(f.keptBy) > 0 && !awaited
}

// inTurn reports whether any enrolment from now on would count after a retirement. A replica that
// has no way to read that goes by its clock, which may be behind this one though both are in step.
func (f *pendingRecord) inTurn(waited time.Duration) bool {
	return !f.retires || len(f.storedBy) > 0 || len(f.keptBy) == len(f.replicas) || waited > 2*clock.Tolerance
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

// raise says that some trouble stands, and end that it does not. Both record
// only changes, so a watcher calls one or the other on every heartbeat.
func (o *office) raise(sub *subregion, f alarm.Finding) {
	if e := sub.alarms.Raise(o.clock.Date(), f); e != nil {
		o.record(sub, record{Event: e}, nil)
	}
}

func (o *office) end(sub *subregion, kind api.AlarmKind, cause string) {
	o.endAfter(sub, kind, cause, upAfter)
}

func (o *office) endAfter(sub *subregion, kind api.AlarmKind, cause string, hold time.Duration) {
	if open := sub.alarms.Standing(kind, cause); open != nil && !o.clock.mayOutdate(open.Opened) {
		return
	}
	if e := sub.alarms.End(o.clock.Date(), kind, cause, hold); e != nil {
		o.record(sub, record{Event: e}, nil)
	}
}

// fileEntry writes to a chain of its own, so that entries can expire while other records are kept for good.
func (o *office) fileEntry(e catalog.Entry) {
	sub := o.layout.subregion(e.ID.Subregion)
	b := sub.office.Append(o.signer, ^o.incarnation, [][]byte{EntryRecord(e)})
	o.sync()
	o.file(sub, b)
	o.read(sub, b)
}
