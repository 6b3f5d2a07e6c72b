package watch

import (
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Host is what a Watcher needs of its process.
type Host interface {
	// Condition returns what the latest replies say of a subregion's storage, leaving out claims of a moment.
	Condition(s int) availability.Reason
	// Facts returns all that bears on its availability.
	Facts(s int) availability.Facts
	// Judges reports whether its readings are held against the danger rules yet, and whether only the present is.
	Judges(s int) (judges, presentOnly bool)
	// ReadFrom returns the period from which on no segment that bears on the danger in a subregion is still to come.
	ReadFrom(s int) roster.Period
	// SkippedUntil returns the time before which a standby may have only a few of a subregion's readings so far, or 0.
	SkippedUntil(s int) roster.Time
	HasLostSegments(s int) bool
	// LossesExcused reports whether the detector finds too many alarming readings lost there, but only by counting what its node's trouble excuses.
	LossesExcused(s int) bool
	// Checkpoint saves the ledger.
	Checkpoint()
	// Rolls returns what the sensors' roll calls have said.
	Rolls() Rolls
	// PeerHeardAt returns when another control process was last heard on a link, or 0.
	PeerHeardAt(index int) steady.Time
	// ReplicaWatched reports whether a replica has lately said that its Watched is so long.
	ReplicaWatched(time.Duration) bool
	// KnownToBePoor reports whether the process has lately found its own links worse than a replica's. MayBePoor is also true while that is in doubt.
	KnownToBePoor() bool
	MayBePoor() bool
	// SeenBetter reports whether a late replica, whose probes do better, still says that a storage node answers it.
	SeenBetter(s int) bool
	// LostInView reports whether a storage node has answered since the process last started, woke or was cut off, and then long not.
	LostInView(s int) bool
	// SeemsLossy reports whether the process's replicas are late or silent, and it loses many probes of the nodes that answer.
	SeemsLossy() bool
	// LimpsAt returns where a replica stands, if it is known to be limping, and otherwise nothing.
	LimpsAt(index int) string
	// OtherRelease says why a process is refused, if that is for its release.
	OtherRelease(message.Addr) string
}

// Watcher raises and ends the alarms about processes, sensors and floods.
type Watcher struct {
	plan      *roster.Plan
	index     int
	clock     watched.Clock
	process   watched.Process
	layout    *watched.Layout
	ledger    *ledger.Ledger
	revisions *revision.Book
	office    watched.Office
	host      Host

	census     *census
	danger     dangerMonitor
	states     states
	starvation starvation
	vigil      vigil
	// reported is the ledger's NewestReported, which is too costly to ask for each subregion. It last changed at reportedAt, and is good until reportedUntil.
	reported                  roster.Time
	reportedAt, reportedUntil steady.Time
	// vitals are this process's and those of the storage nodes that it answers for.
	vitals map[message.Addr]api.Vitals
	// awaitedSync is the office's, and has been for so many heartbeats. A pause of the process counts as one.
	awaitedSync  uint64
	diskStalled  atomic.Bool
	awaitedBeats int
	// controls are the other control processes that this one is told of, by index.
	controls map[int]*controlHealth
	// gateways are those that it is told of, by number.
	gateways map[int]*health
}

// subregionState is the watcher's record of one subregion.
type subregionState struct {
	health     health
	outage     outage
	catchingUp catchingUp
	faltering  faltering
	audibility audibility
	silence    silence
	rollCall   rollCall
	// restartsAtVitals is how often its node had restarted when it last sent vitals.
	restartsAtVitals int
}

// states has one for each followed subregion.
type states struct {
	first int
	all   []subregionState
}

func (t states) of(sub *watched.Subregion) *subregionState { return &t.all[sub.Index-t.first] }

// New returns a watcher. It is given the danger rules with which the network began.
func New(e watched.Env, rules *danger.Book, host Host) *Watcher {
	w := &Watcher{plan: e.Plan, index: e.Index, clock: e.Clock, process: e.Process, layout: e.Layout, ledger: e.Ledger, revisions: e.Revisions,
		office: e.Office, host: host, states: states{e.Layout.Followed.First, make([]subregionState, e.Layout.Followed.Len())}, vitals: map[message.Addr]api.Vitals{}, controls: map[int]*controlHealth{},
		gateways: map[int]*health{}}
	w.census = newCensus(e.Plan, e.Ledger)
	w.danger = dangerMonitor{timing: timing{e.Plan}, ledger: e.Ledger, census: w.census, owned: e.Layout.Owned, reviews: make([]review, e.Layout.Owned.Len()),
		judge:    newDangerJudge(e.Plan, e.Ledger, e.Layout.Owned, e.Layout.Followed),
		rules:    rulebook{plan: e.Plan, revisions: e.Revisions, editions: []edition{{Book: rules}}, retrials: retrials{disk: e.Disk, checkpoint: host.Checkpoint}},
		readFrom: host.ReadFrom, skippedUntil: host.SkippedUntil, now: e.Clock.Now,
		logOf:  func(s int) *alarm.Log { return e.Layout.Subregion(s).Alarms },
		record: func(s int, ev *alarm.Event) { e.Office.RecordEvent(e.Layout.Subregion(s), ev) }}
	return w
}

// sampledFacts is the host's Facts, with its Condition.
func (w *Watcher) sampledFacts(sub *watched.Subregion) availability.Facts {
	facts := w.host.Facts(sub.Index)
	facts.Storage = w.host.Condition(sub.Index)
	return facts
}
