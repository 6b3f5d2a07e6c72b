package office

import (
	"crypto/ed25519"
	"log/slog"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/view"
)

// Host is what an Office needs of its process.
type Host interface {
	// SendRecords sends a new batch to the peers, and so to each holder by its leader.
	SendRecords(*view.Subregion, *signedlog.Batch)
	// TellConfirmed tells the replicas that a batch is confirmed. That reaches each before any later answer to a Look.
	TellConfirmed(*view.Subregion, *signedlog.Batch)
	// ReadRecords has every part apply a batch. The office's share of that is Apply.
	ReadRecords(*view.Subregion, *signedlog.Batch)
	// Replicas returns the other control processes that answer for a subregion.
	Replicas(*view.Subregion) []message.Addr
	// LevelWithReplica reports whether one of them has on its disk just the records that this process has.
	LevelWithReplica(*view.Subregion) bool
	// Patience returns how long the slowest storage node gets to reply.
	Patience() time.Duration
}

// Office writes the records, and keeps those that are not yet on enough disks.
type Office struct {
	plan        *roster.Plan
	index       int
	disk        disk.Disk
	log         *slog.Logger
	signer      ed25519.PrivateKey
	clock       view.Clock
	process     view.Process
	layout      *view.Layout
	ledger      *ledger.Ledger
	book        *revision.Book
	gossip      *catchup.Gossip
	peers       []message.Addr
	host        Host
	incarnation signedlog.Incarnation

	logs     view.Table[operatorLog]
	bypasses view.Table[bypass]
	// placed has the last period for which RecordPlaces has looked at each subregion.
	placed      view.Table[roster.Period]
	entries     entries
	alarmNews   map[int]bool
	withdrawer  withdrawer
	endings     endingDater
	restoration restoration

	unconfirmed []*pendingRecord
	pending     pendingActions
	unstored    []pendingAction
	// fromPeers has the actions that peers have sent, and that may be on one disk only.
	fromPeers []*givenAction
	// unsynced is what waits for this disk, in the order of its tickets.
	unsynced      []unsynced
	syncs, synced uint64
}

// New returns an office that has read nothing. Load must come before any record is filed.
func New(e view.Env, gossip *catchup.Gossip, host Host) *Office {
	o := &Office{plan: e.Plan, index: e.Index, disk: e.Disk, log: e.Log, signer: e.Signer, clock: e.Clock, process: e.Process, layout: e.Layout, ledger: e.Ledger, book: e.Revisions,
		gossip: gossip, peers: message.Controls(e.Plan.PeersOf(e.Index)), host: host, incarnation: e.Incarnation, logs: view.NewTable[operatorLog](e.Layout),
		bypasses: view.NewTable[bypass](e.Layout), placed: view.NewTable[roster.Period](e.Layout)}
	o.withdrawer = withdrawer{book: e.Revisions, office: o, clock: e.Clock, process: e.Process, saved: map[savedLog][]signedlog.Vector{}, trueDates: map[api.Action]api.Time{}}
	o.endings = endingDater{book: e.Revisions, signer: e.Signer, clock: e.Clock, disk: e.Disk, office: o, log: e.Log, seen: map[revision.ID]bool{}}
	o.entries.revised, o.alarmNews = map[api.Action]bool{}, map[int]bool{}
	o.restoration = restoration{book: e.Revisions, resumed: map[revision.Era]roster.Time{}, recorded: map[int]revision.Era{}, backedUp: map[revision.Era]roster.Time{}}
	return o
}

// Load reads which actions an earlier start has left pending.
func (o *Office) Load() error { return o.pending.load(o.disk) }

// Tick dates the ends of tokens, and withdraws the actions that came after them.
func (o *Office) Tick() {
	o.endings.tick()
	o.withdrawer.review()
}

// Apply takes the event, the order, the action and the dates in a record of a given batch, whichever replica wrote it.
func (o *Office) Apply(sub *view.Subregion, in signedlog.Head, r Record) {
	owned := o.layout.Owned.Contains(sub.Index)
	if r.Event != nil {
		if r.Event = sub.Alarms.Add(*r.Event); owned {
			o.alarmNews[sub.Index] = true
		}
	}
	if r.OrderV1 != nil {
		r.Order = new(r.OrderV1.Upgrade(o.plan, r.Action != nil))
	}
	if r.Order != nil {
		o.ledger.Obey(*r.Order)
	}
	if r.Action != nil {
		if o.logs.Of(sub).noteAction(*r.Action, r.Order); owned {
			o.entries.addAction(r.Action)
		}
	}
	if owned {
		o.withdrawer.note(sub, in, r)
	}
	if r.Places != nil {
		o.ledger.RecallPlaces(r.Places)
	}
	if r.Kept != nil && owned {
		kept.Store{Disk: o.disk}.Put(kept.Record{Head: r.Kept})
	}
	if r.BackedUp != nil && owned { // another shard may have been restored from an older store
		o.restoration.noteBackup(*r.BackedUp)
	}
	if r.Resumed != nil {
		o.restoration.note(sub, *r.Resumed)
	}
}

type unsynced struct {
	ticket uint64
	then   func()
}

// Sync has all that has been written put on this disk, and returns the ticket that TakeSync will be given.
func (o *Office) Sync() uint64 {
	o.syncs++
	o.disk.Sync(o.syncs)
	return o.syncs
}

// AwaitedSync returns the ticket of the oldest Sync that the disk has yet to finish, or 0.
func (o *Office) AwaitedSync() uint64 {
	if o.synced >= o.syncs {
		return 0
	}
	return o.synced + 1
}

// AfterSync calls then once all that has been written is on this disk.
func (o *Office) AfterSync(then func()) { o.unsynced = append(o.unsynced, unsynced{o.Sync(), then}) }

// TakeSync takes the news that the writes up to a Sync are durable.
func (o *Office) TakeSync(ticket uint64) {
	o.synced = max(o.synced, ticket)
	for len(o.unsynced) > 0 && o.unsynced[0].ticket <= ticket {
		first := o.unsynced[0]
		o.unsynced = o.unsynced[1:]
		first.then()
	}
	o.Confirm()
}

// Record files a record, and calls confirmed, if not nil, once it is on this disk and enough others.
func (o *Office) Record(sub *view.Subregion, r Record, confirmed func()) {
	enrols := r.Order != nil && r.Order.Verb == ledger.Enroll
	// An operator's action keeps the time at which it was given.
	if r.Event != nil && r.Action == nil {
		sub.Alarms.Order(r.Event)
		o.blockOf(sub.Index).Place(sub.Index, r.Event)
		r.Event.Stretches = o.plan.InForce().Stretches.Holding(sub.Index)
		o.placeSuspects(sub.Index, r.Event)
	}
	b := sub.Office.Append(o.signer, o.clearChain(sub, r, confirmed != nil), [][]byte{codec.Encode(r)})
	tell := func(bool) { confirmed() }
	if r.Action != nil && confirmed != nil {
		taken := pendingAction{*r.Action, sub.Index, b.Head}
		o.pending.add(taken, r)
		tell = func(stored bool) {
			o.pending.settle(func(a pendingAction) bool { return a == taken })
			if !stored {
				o.unstored = append(o.unstored, taken)
			}
			o.host.TellConfirmed(sub, b)
			confirmed()
		}
	}
	if r.Action == nil {
		o.Sync()
		o.host.ReadRecords(sub, b)
	} else {
		// An operator's action has no effect until it is on this disk, so that nobody is shown one that a power cut takes back.
		sub.AwaitedSyncs++
		o.AfterSync(func() {
			sub.AwaitedSyncs--
			o.host.ReadRecords(sub, b)
		})
	}
	if confirmed != nil {
		o.unconfirmed = append(o.unconfirmed, &pendingRecord{sub: sub, batch: b, ticket: o.syncs, filed: o.clock.Steady(), enrols: enrols, confirmed: tell, order: r.Order,
			retires: r.Order != nil && r.Order.Verb == ledger.Retire, replicas: o.host.Replicas(sub), starts: map[view.Node]signedlog.Incarnation{}})
	}
	if enrols {
		o.ledger.Obey(*r.Order) // it only ends an excuse, so it need not wait for the disk
	}
	o.host.SendRecords(sub, b)
	if r.Event != nil && r.Event.Step == alarm.Raise {
		o.log.Warn("alarm", "kind", r.Event.Kind, "subregion", sub.Index, "reason", r.Event.Reason)
	}
}

// RecordEvent files an event of an alarm.
func (o *Office) RecordEvent(sub *view.Subregion, e *alarm.Event) {
	o.Record(sub, Record{Event: e}, nil)
}

// Raise says that some trouble stands, and End that it does not. Both record
// only changes, so a watcher calls one or the other on every heartbeat.
func (o *Office) Raise(sub *view.Subregion, f alarm.Finding) {
	if e := sub.Alarms.Raise(o.clock.Date(), f); e != nil {
		o.Record(sub, Record{Event: e}, nil)
	}
}

// End says that some trouble does not stand.
func (o *Office) End(sub *view.Subregion, kind api.AlarmKind, cause string) {
	o.EndAfter(sub, kind, cause, view.UpAfter)
}

// EndAfter is End, once the trouble has been gone for a given time.
func (o *Office) EndAfter(sub *view.Subregion, kind api.AlarmKind, cause string, hold time.Duration) {
	if began := sub.Alarms.Unended(kind, cause); began != 0 && !o.clock.MayOutdate(began) {
		return
	}
	if e := sub.Alarms.End(o.clock.Date(), kind, cause, hold); e != nil {
		o.Record(sub, Record{Event: e}, nil)
	}
}

// FileEntry writes to a chain of its own, so that entries can expire while other records are kept for good.
func (o *Office) FileEntry(e catalog.Entry) {
	sub := o.layout.Subregion(e.ID.Subregion)
	b := sub.Office.Append(o.signer, ^o.incarnation, [][]byte{EntryRecord(e)})
	o.Sync()
	o.host.SendRecords(sub, b)
	o.host.ReadRecords(sub, b)
}
