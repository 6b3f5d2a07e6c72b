package history

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

const (
	// reportFor is how long the alarm about a lost or altered copy stands after the last was found.
	reportFor = time.Minute
	// dangerLead is how much of the time before a danger alarm counts as its evidence.
	dangerLead = 15 * time.Minute
)

// Host is what a History needs of its process.
type Host interface {
	// PlanIsLatest reports whether no known revision has replaced the process's plan.
	PlanIsLatest() bool
	// Canvassed reports whether the peers and storage nodes, asked since a time, knew of no other revision. It also does the asking.
	Canvassed(since steady.Time) bool
	// ReplicaReachesNodes reports whether a replica has lately said that at least half of the storage nodes answer it.
	ReplicaReachesNodes() bool
	// HearsNoReplica reports whether the process has replicas, and has lately heard none.
	HearsNoReplica() bool
	// LivePeers returns the other control processes that follow a subregion, and are neither silent nor late.
	LivePeers(s int) []message.Addr
	// PassOnHorizon sends one that the process has just obeyed to the others that have the log.
	PassOnHorizon(log signedlog.Log, signed codec.Signed)
}

// Office files its alarms, and the entries of its segments.
type Office interface {
	Raise(*view.Subregion, alarm.Finding)
	End(sub *view.Subregion, kind api.AlarmKind, cause string)
	FileEntry(catalog.Entry)
	AfterSync(then func())
	RestoredAt() roster.Time
}

// Auditor keeps the replies to challenges, which segments carry, and accuses a sensor that one shows to have lied.
type Auditor interface {
	RepliesFor(*segment.Segment) []segment.Replies
	KeepReplies(*segment.Segment)
	ExpireReplies(s int, before roster.Period)
	AccuseSensor(report.Claim)
}

// Watcher says what is yet to be judged for danger, and what an outage is put down to.
type Watcher interface {
	LongestWindow(s int) time.Duration
	BacklogAt(s int) roster.Time
	RadioCut(s int) bool
}

// History joins the catalog of segments to the ledger, the logs and the alarms.
type History struct {
	plan    *roster.Plan
	index   int
	disk    disk.Disk
	out     message.Sender
	clock   view.Clock
	process view.Process
	layout  *view.Layout
	ledger  *ledger.Ledger
	office  Office
	auditor Auditor

	catalog     *catalog.Catalog
	expirer     expirer
	sealer      sealer
	judgingDuty judgingDuty
	stalls      stalls
	chains      view.Table[entryChains]
	// unsyncedFaults counts the faults of copies whose alarms are not yet on the disk.
	unsyncedFaults int
	// untold has, by subregion, the period before which a report may have been let go with no horizon saying so.
	untold map[int]roster.Period
}

// New returns a history that has yet to Load. No storage node must be able to foresee what random draws.
func New(e view.Env, random *rand.ChaCha8, o Office, auditor Auditor, watcher Watcher, host Host) *History {
	hist := &History{plan: e.Plan, index: e.Index, disk: e.Disk, out: e.Out, clock: e.Clock, process: e.Process, layout: e.Layout, ledger: e.Ledger, office: o, auditor: auditor}
	// The process keeps the segment of every entry that it holds, even if the ledger has no use for it.
	// Otherwise a restore could spread an entry whose segment is in no shard's store.
	hist.catalog = catalog.New(catalog.Options{
		Plan: e.Plan, Subregions: e.Layout.Followed, Store: segment.Store{Disk: e.Disk}, Random: random,
		Out: hist, Peers: host.LivePeers, Faulted: hist.recordFault,
		Stored: hist.file, Arrived: hist.adopt, Expiring: hist.expiring,
	})
	hist.stalls.of = map[int]stall{}
	hist.chains = view.NewTable[entryChains](e.Layout)
	hist.expirer = expirer{plan: e.Plan, public: e.Public, signer: e.Signer, clock: e.Clock, process: e.Process, layout: e.Layout, ledger: e.Ledger,
		office: o, auditor: auditor, watcher: watcher, host: host, states: view.NewTable[expiry](e.Layout)}
	hist.judgingDuty = judgingDuty{plan: e.Plan, disk: e.Disk, clock: e.Clock, process: e.Process, layout: e.Layout, ledger: e.Ledger, watcher: watcher, dangerRecords: view.NewTable[signedlog.Vector](e.Layout)}
	hist.sealer = sealer{plan: e.Plan, clock: e.Clock, ledger: e.Ledger, catalog: hist.catalog, auditor: auditor, signer: e.Signer, rank: e.Plan.Rank(e.Index),
		layout: e.Layout, judgingDuty: &hist.judgingDuty, expirer: &hist.expirer, states: view.NewTable[sealState](e.Layout)}
	return hist
}

// Load must come before any segment is read.
func (hist *History) Load() error {
	return errors.Join(hist.judgingDuty.recall(), hist.stalls.recall(hist.disk))
}

// Catalog returns the list of the segments, which also fetches them and checks their copies.
func (hist *History) Catalog() *catalog.Catalog { return hist.catalog }

// Apply takes what bears on history from a record of a given batch, whichever replica wrote it.
func (hist *History) Apply(sub *view.Subregion, in signedlog.Head, r office.Record) {
	if r.Event != nil {
		hist.judgingDuty.noteEvent(sub, r.Event, in)
		for _, cheat := range r.Event.Proven {
			if role, id := cheat.Split(); role == message.Sensor {
				hist.ledger.MarkDisputesOf(roster.SensorID(id))
			}
		}
	}
	hist.catalog.Forgo(r.Forgone)
	if r.Segment != nil {
		hist.readEntry(*r.Segment)
		if state := hist.sealer.states.Of(sub); r.Segment.Imported {
			state.importRecords = state.importRecords.With(in)
		}
	}
}

// WatchAgreement must be called once a heartbeat.
func (hist *History) WatchAgreement() { hist.expirer.watchAgreement() }

// Agreed returns the time by which readings may be deleted, or 0.
func (hist *History) Agreed() roster.Time { return hist.expirer.agreed() }

// Beat gives Seal its share of a beat.
func (hist *History) Beat() { hist.sealer.left = sealingBytes * stepsEachBeat * backlogSpeed }

// Seal takes one step, as a budget.Task. It is given what Agreed returns.
func (hist *History) Seal(agreed roster.Time) (aside func(), more bool) {
	return hist.sealer.step(hist.layout.OwnedSubregions(), agreed)
}

// Expire must be called for each subregion once a heartbeat. It is given what Agreed returns.
func (hist *History) Expire(sub *view.Subregion, agreed roster.Time) {
	hist.expirer.expire(sub, agreed)
}

// TakeHorizon learns what another process has allowed to expire.
func (hist *History) TakeHorizon(signed codec.Signed) { hist.expirer.takeHorizon(signed) }

// OriginalsFrom returns when the oldest original report of an owned subregion was taken, or 0 while the network is too young to seal.
func (hist *History) OriginalsFrom(sub *view.Subregion) roster.Time {
	return hist.sealer.states.Of(sub).originalsFrom
}

// file dates a segment by when it reached its last holder. A horizon names only the date of the last segment that it
// rests on, so one that had been slow to deliver would otherwise pass for needed before any replica could have fetched it.
func (hist *History) file(e catalog.Entry) {
	e.Made = max(e.Made, hist.clock.Now())
	hist.office.FileEntry(e)
}

func (hist *History) readEntry(e catalog.Entry) {
	if e.Disputed && hist.ledger.Covers(e.ID.Subregion) && hist.ledger.Adopted(e.ID) {
		hist.ledger.MarkSealedDisputes(e.ID) // the first start after an upgrade reads every entry
	}
	arrived := hist.catalog.Store.Has
	if hist.ledger.Covers(e.ID.Subregion) {
		arrived = hist.ledger.Adopted
	}
	hist.catalog.Add(hist.clock.Steady(), e, arrived(e.ID))
}

func (hist *History) expireSegments(sub *view.Subregion) {
	horizon, _ := sub.Data.Horizon()
	floor := max(hist.ledger.Floor(), hist.plan.PeriodAt(horizon.Time))
	if hist.catalog.Expire(sub.Index, floor) && !hist.ledger.Covers(sub.Index) {
		hist.catalog.Store.Expire(sub.Index, floor)
	}
}

// Tend must be called once a heartbeat.
func (hist *History) Tend(sub *view.Subregion) {
	hist.expireSegments(sub)
	hist.watchLost(sub)
	hist.settle(sub)
	if !hist.layout.Owned.Contains(sub.Index) || hist.clock.Now().Sub(hist.plan.Start) < hist.plan.InForce().SealAfter || sub.Data.SkippedBefore() != 0 {
		return
	}
	hist.watchSealing(sub)
	hist.watchUnlisted(sub)
	// Only what the horizon has let go of: this process's own floor may be ahead of the others'.
	horizon, _ := sub.Data.Horizon()
	if first := segment.IntervalAt(hist.plan, sub.Index, max(0, hist.plan.PeriodAt(horizon.Time))).First; first > hist.sealer.states.Of(sub).entriesFrom && hist.process.Ready() {
		hist.sealer.states.Of(sub).entriesFrom = first
		hist.expirer.expireEntries(sub, first)
	}
}

func (hist *History) adopt(e catalog.Entry) {
	id := e.ID
	seg, conflicts := hist.ledger.AdoptAs(id, ledger.Adoption{RestoredBefore: hist.plan.PeriodAt(hist.office.RestoredAt()) + 1, Unjudged: hist.judgingDuty.inherits(e)})
	if seg == nil && hist.ledger.Covers(id.Subregion) && id.Last >= hist.ledger.Floor() && !hist.ledger.Adopted(id) {
		hist.chains.Of(hist.layout.Subregion(id.Subregion)).refused = true
	}
	if seg == nil || !hist.layout.Owned.Contains(id.Subregion) {
		return
	}
	hist.auditor.KeepReplies(seg)
	if e.Imported {
		return // it accuses nobody, since a sensor may have run in two networks
	}
	for _, c := range conflicts {
		hist.auditor.AccuseSensor(c)
	}
}

// expiring says yes when in doubt, since a no can bring an alarm or a rebuild.
func (hist *History) expiring(id segment.ID) bool {
	_, until := id.Times(hist.plan)
	horizon, _ := hist.layout.Subregion(id.Subregion).Data.Horizon() // the retention may have been shorter
	return hist.clock.Verdict() != clock.InStep || until <= horizon.Time || id.Last < hist.ledger.Floor() ||
		until <= hist.clock.Date().Add(clock.Tolerance-hist.plan.InForce().Retention)
}

// SealedBy returns when the last segment was made that stands in for deleted
// batches of the logs behind a subregion's answers.
func (hist *History) SealedBy(sub *view.Subregion) (made roster.Time) {
	for _, log := range view.Sources(hist.plan, []int{sub.Index}) {
		horizon, _ := hist.layout.Subregion(log).Data.Horizon()
		made = max(made, horizon.Sealed)
	}
	return made
}

// Unread returns the times for which an owned subregion cannot be answered
// yet. That takes the segments of every place where its sensors can be.
func (hist *History) Unread(sub *view.Subregion) (from, until roster.Time) {
	places := hist.placesOf(sub)
	if !hist.layout.Owned.Contains(sub.Index) {
		return 0, 0
	}
	if !hist.catalog.AllRead(places) {
		from, until = hist.catalog.Unread(places, hist.SealedBy(sub))
	}
	if skipped := hist.SkippedUntil(sub.Index); skipped != 0 {
		return 0, max(until, skipped)
	}
	return from, until
}

// AwaitedUntil is the end of Unread as it would be if the originals of every segment had been deleted, as they soon are.
func (hist *History) AwaitedUntil(sub *view.Subregion) roster.Time {
	_, until := hist.catalog.Unread(hist.placesOf(sub), roster.Never)
	return max(until, hist.SkippedUntil(sub.Index))
}

// placesOf returns every place where a subregion's sensors can be.
func (hist *History) placesOf(sub *view.Subregion) roster.Span {
	return hist.plan.Widen(roster.Span{First: sub.Index, Last: sub.Index}, 2*hist.plan.Reach)
}

// SkippedUntil returns the time from which on no skipped batch bears on a subregion, or 0 if none does. A report can witness the next period.
func (hist *History) SkippedUntil(s int) (until roster.Time) {
	for log := range hist.plan.LogsOf(roster.Span{First: s, Last: s}).All {
		if !hist.layout.Followed.Contains(log) {
			continue
		}
		if before := hist.layout.Subregion(log).Data.SkippedBefore(); before != 0 {
			until = max(until, hist.plan.PeriodStart(before+1))
		}
	}
	return until
}

// ReadFrom returns the period from which on nothing old that bears on the danger in an owned subregion is still to come.
func (hist *History) ReadFrom(s int) roster.Period {
	from := hist.segmentsReadFrom(s)
	if skipped := hist.SkippedUntil(s); skipped != 0 {
		from = max(from, hist.plan.PeriodAt(skipped.Add(hist.judgingDuty.watcher.LongestWindow(s)))+1)
	}
	return from
}

func (hist *History) segmentsReadFrom(s int) roster.Period {
	near := hist.plan.Widen(roster.Span{First: s, Last: s}, 1)
	if hist.catalog.AllRead(near) {
		return 0
	}
	// A later segment is judged when it comes, and its originals are still there.
	madeBy := max(cmp.Or(hist.judgingDuty.from, roster.Never), hist.SealedBy(hist.layout.Subregion(s)))
	switch _, until := hist.catalog.Unread(near, madeBy); until {
	case 0:
		return 0
	case roster.Never:
		return roster.MaxPeriods
	default:
		return hist.plan.PeriodAt(until.Add(hist.judgingDuty.watcher.LongestWindow(s))) + 1
	}
}

// TendCopies must be called for each storage node once a heartbeat.
func (hist *History) TendCopies(node int, route catalog.Route) {
	hist.catalog.Tend(hist.clock.Steady(), node, route)
	hist.watchCopies(node)
}

// CatchesUp reports whether a node lacks a long run of the readings that this process has, in any of its logs.
func (hist *History) CatchesUp(node int) bool {
	for s := range hist.plan.Widen(roster.Span{First: node, Last: node}, roster.StorageReach).All {
		rank := slices.Index(hist.plan.Holders(s), node)
		if rank < 0 || !hist.layout.Followed.Contains(s) {
			continue
		}
		sub := hist.layout.Subregion(s)
		h := sub.Holders[rank]
		if !h.IsCopy() && slices.ContainsFunc(sub.Data.Vector(), func(tip signedlog.Head) bool { return catchup.Backlogged(h.Claimed(), tip) }) {
			return true
		}
	}
	return false
}

// recordFault raises the alarm about a copy before that is repaired, since after a power cut nothing else would show it.
func (hist *History) recordFault(node int) {
	hist.watchCopies(node)
	hist.unsyncedFaults++
	hist.office.AfterSync(func() { hist.unsyncedFaults-- })
}

// Send is the catalog's way out. A repair waits here until its alarm is on this disk.
func (hist *History) Send(to message.Addr, m *message.Message) {
	if hist.unsyncedFaults == 0 {
		hist.out.Send(to, m)
		return
	}
	hist.office.AfterSync(func() { hist.out.Send(to, m) })
}

func (hist *History) watchCopies(index int) {
	// The cause names this process, since another replica has not seen what it has.
	keeper := hist.layout.Subregion(max(hist.layout.Owned.First, min(index, hist.layout.Owned.Last)))
	cause := fmt.Sprintf("%s segments at control %d", message.StorageAddr(index), hist.index)
	if at := hist.catalog.FaultAt(index); at == 0 || hist.clock.Steady().Sub(at) > reportFor {
		if hist.process.Settled() {
			hist.office.End(keeper, api.Disk, cause)
		}
		return
	}
	// It does not wait to be settled: the copy is repaired at once, and only this process knows.
	hist.office.Raise(keeper, alarm.Finding{Kind: api.Disk, Cause: cause, Reason: fmt.Sprintf(
		"Storage %d has lost or altered a copy of sealed history, or does not keep one. It is sent the segment again: check its disk, and who can reach it.", index)})
}

// Unseen returns a test of whether a period may have had readings that are in no log any more, and that the ledger
// lacks: they have expired or been skipped, or are in a segment that is unread or lost. Every holder would deny those.
func (hist *History) Unseen(sub *view.Subregion) func(roster.Period) bool {
	from, until := hist.catalog.Unread(roster.Span{First: sub.Index, Last: sub.Index}, roster.Never)
	horizon, _ := sub.Data.Horizon()
	expired := max(horizon.Time, hist.clock.Date().Add(-hist.plan.InForce().Retention))
	expired = max(expired, hist.SkippedUntil(sub.Index))
	lost := hist.catalog.Lost(sub.Index)
	return func(p roster.Period) bool {
		start := hist.plan.PeriodStart(p)
		return start < expired || from <= start && start < until || slices.ContainsFunc(lost, func(e catalog.Entry) bool { return e.ID.First <= p && p <= e.ID.Last })
	}
}
