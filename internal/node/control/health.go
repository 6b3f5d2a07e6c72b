package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/control/detect"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// health is whether a process is doing its work, and since when.
type health struct {
	well  bool
	since roster.Time
}

func (h *health) observe(now roster.Time, well bool) {
	if well != h.well || h.since == 0 {
		h.well, h.since = well, now
	}
}

func (h *health) wellFor(now roster.Time, d time.Duration) bool {
	return h.well && now.Sub(h.since) >= d
}

func (h *health) outFor(now roster.Time, d time.Duration) bool {
	return !h.well && now.Sub(h.since) >= d
}

// controlHealth is that of another control process.
type controlHealth struct {
	health
	answeredAt roster.Time
}

// ControlDownAfter is for how long a control process must have been silent to have an alarm.
const ControlDownAfter = downAfter

const (
	levelImpaired = alarm.LevelImpaired
	levelDown     = alarm.LevelDown
)

// watcher raises and ends the alarms about processes, sensors and floods.
type watcher struct {
	plan          *roster.Plan
	index         int
	clock         *timekeeping
	layout        *layout
	ledger        *ledger.Ledger
	detector      *detect.Detector
	probes        *prober
	dangerMonitor *dangerMonitor
	startup       *startup
	office        *office
	peers         *peers
	assessor      *assessor
	otherRelease  func(message.Addr) string

	// vitals are this process's and those of the storage nodes that it answers for.
	vitals map[message.Addr]api.Vitals
	// controls are the other control processes that this one is told of, by index.
	controls map[int]*controlHealth
}

// watchNode raises an alarm while a subregion's storage node is down or impaired.
func (w *watcher) watchNode(sub *subregion) {
	sub.noteFaltering()
	now, facts := w.clock.Now(), w.assessor.sampledFacts(sub)
	state := facts.Storage.State()
	sub.health.observe(now, state == availability.Up)
	patience := downAfter
	if facts.Storage == availability.RadioCut {
		patience += alarm.RadioPatience(w.plan, sub.index)
	}
	cause, level := sub.outage.observe(now, facts.Storage, patience), levelImpaired
	if cause.State() == availability.Down {
		level = levelDown
	}
	switch {
	case !w.layout.owned.Contains(sub.index) || !w.startup.settled():
	case sub.health.well:
		w.closeOutage(sub)
	case sub.health.outFor(now, patience) && (state == availability.Down || state == availability.Impaired):
		w.office.raise(sub, alarm.Finding{Kind: api.NodeDown, Extent: alarm.Extent{Level: level}, Carried: w.stillHeard(sub),
			Reason: fmt.Sprintf("Subregion %d is unavailable: %s.", sub.index, w.explain(facts, cause, sub.index))})
	}
}

// explain says why a storage node is not up.
func (w *watcher) explain(facts availability.Facts, reason availability.Reason, s int) string {
	if refusal := w.otherRelease(message.StorageAddr(s)); refusal != "" && reason == availability.NodeDown {
		return refusal
	}
	return facts.Explain(reason, s)
}

// watchIsolation records that the process cannot reach most of its storage nodes.
// A process that can ends the alarm, whichever raised it.
func (w *watcher) watchIsolation(sub *subregion) {
	switch {
	case !w.probes.isolated.Load():
		if sub.health.well || w.startup.settled() { // until then, the node's link may only be slow to come back
			w.office.endAfter(sub, alarm.Isolation, "", 0)
		}
	case sub.health.outFor(w.clock.Now(), downAfter) && w.startup.age() >= settleAfter &&
		sub.alarms.Standing(api.NodeDown, "") == nil && sub.alarms.Standing(alarm.Isolation, "") == nil:
		w.office.raise(sub, alarm.Finding{Kind: alarm.Isolation, Extent: alarm.Extent{Level: levelImpaired},
			First: sub.index == w.layout.owned.First, Last: sub.index == w.layout.owned.Last,
			Reason: fmt.Sprintf("Control process %d cannot reach most of its storage nodes. It may be the one that is cut off.", w.index)})
	default:
		w.restateHeard(sub)
	}
}

// SawControl tells the process whether another control process answers. Control
// processes share no link, so the host asks, about once a second.
func (n *Node) SawControl(now roster.Time, index int, answers bool) {
	n.lock(now)
	defer n.mu.Unlock()
	answers = answers && n.watcher.otherRelease(message.ControlAddr(index)) == "" // or it answers, but reads nothing
	n.watcher.watchControl(index, answers || !n.reopening.latest().HasControl(index))
}

// MissedControl counts the silence of a process that another is to tell of, in case that one fails before it has.
func (n *Node) MissedControl(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	n.watcher.observeControl(index, false)
}

// observeControl dates a silence from the process's last answer, or from its last word on a link if that came later.
func (w *watcher) observeControl(index int, answers bool) *controlHealth {
	if w.controls[index] == nil {
		w.controls[index] = new(controlHealth)
	}
	other, at := w.controls[index], w.clock.Now()
	if answers {
		other.answeredAt = at
	} else if other.well {
		at = max(other.answeredAt, w.startup.blindAt)
		if p := w.peers.find(message.ControlAddr(index)); p != nil && p.heardAt != 0 {
			at = max(at, w.clock.Now().Add(p.heardAt.Sub(w.clock.Steady())))
		}
	}
	other.observe(at, answers)
	return other
}

func (w *watcher) watchControl(index int, answers bool) {
	other, who := w.observeControl(index, answers), message.Addr{Role: message.Control, Index: index}.String()
	switch keeper := w.layout.keeper(); {
	case !w.watchesControls():
	case !w.plan.HasControl(index), other.wellFor(w.clock.Now(), upAfter):
		w.office.end(keeper, api.ControlDown, who)
	case other.outFor(w.clock.Now(), downAfter):
		owned := w.plan.Owned(index)
		reason := fmt.Sprintf("Control %d, a replica for subregions %v, is down or cut off.", index, api.Span(owned.First, owned.Last))
		if refusal := w.otherRelease(message.ControlAddr(index)); refusal != "" {
			reason = fmt.Sprintf("A replica for subregions %v is out: %s.", api.Span(owned.First, owned.Last), refusal)
		} else if w.probes.isolated.Load() {
			reason += fmt.Sprintf(" Or else control %d is, which says so: it cannot reach most of its storage nodes either.", w.index)
		}
		w.office.raise(keeper, alarm.Finding{Kind: api.ControlDown, Cause: who, Process: who, Reason: reason})
	}
}

// watchesControls reports whether another control process is to blame if it does not answer. That needs no storage,
// and only downAfter since this one's own start or pause, unless others are starting too: with the network, or under a new plan.
func (w *watcher) watchesControls() bool {
	su, date := w.startup, w.clock.Date()
	amended := func(a api.Action) bool {
		return (a.What == api.VerbGrow || a.What == api.VerbSettings) && date.Sub(roster.TimeOf(a.At.UTC())) < settleAfter+time.Duration(w.plan.Replicas)*turnPatience
	}
	watching := su.ready.Load() && w.clock.Now().Sub(su.blindAt) >= downAfter
	return su.awake() || watching && date.Sub(w.plan.Start) >= settleAfter &&
		!slices.ContainsFunc(su.reopening.gossip.Book().State().Actions, amended)
}
