package watch

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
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

const (
	levelImpaired = alarm.LevelImpaired
	levelDown     = alarm.LevelDown
)

// WatchNode raises an alarm while a subregion's storage node is down or impaired.
func (w *Watcher) WatchNode(s int) {
	sub := w.layout.Subregion(s)
	w.noteFaltering(sub)
	now, facts := w.clock.Now(), w.sampledFacts(sub)
	state := facts.Storage.State()
	w.states.of(sub).health.observe(now, state == availability.Up)
	patience := watched.DownAfter
	if facts.Storage == availability.RadioCut {
		patience += alarm.RadioPatience(w.density(), sub.Index)
	}
	cause, level := w.states.of(sub).outage.observe(now, facts.Storage, patience), levelImpaired
	if cause.State() == availability.Down {
		level = levelDown
	}
	lostEarly := state == availability.Down && !w.process.Awake() && w.host.LostInView(sub.Index)
	switch {
	case !w.layout.Owned.Contains(sub.Index):
	case !w.process.Settled() && !lostEarly:
		if w.sees(sub) { // it has been repaired in a wide outage, whose alarm will tell of a relapse
			w.office.End(sub, api.NodeDown, "")
		}
	case w.states.of(sub).health.well:
		w.closeOutage(sub)
	case w.states.of(sub).health.outFor(now, patience) && (state == availability.Down || state == availability.Impaired) && !w.mayBeOwnFault(sub):
		w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Extent: alarm.Extent{Level: level}, Carried: w.stillHeard(sub),
			Reason: fmt.Sprintf("Subregion %d is unavailable: %s.", sub.Index, w.Explain(facts, cause, sub.Index))})
	}
}

// mayBeOwnFault reports whether a node may seem out only because this process's site is poor. The replicas can take
// a minute to agree on that, and a sound one raises the alarm itself. In case there is none, loss excuses only a short outage.
func (w *Watcher) mayBeOwnFault(sub *watched.Subregion) bool {
	return w.host.SeenBetter(sub.Index) || !w.states.of(sub).health.outFor(w.clock.Now(), stuckAfter) && w.host.SeemsLossy()
}

// Explain says why a storage node is not up.
func (w *Watcher) Explain(facts availability.Facts, reason availability.Reason, s int) string {
	if refusal := w.host.OtherRelease(message.StorageAddr(s)); refusal != "" && reason == availability.NodeDown {
		return refusal
	}
	return facts.Explain(reason, s)
}

// WatchIsolation records that the process cannot reach most of its storage nodes.
// A process that can, or that sees this one to be well, ends the alarm, whichever raised it.
func (w *Watcher) WatchIsolation(s int) {
	sub := w.layout.Subregion(s)
	switch {
	case !w.process.Isolated():
		if w.states.of(sub).health.well || w.process.Settled() { // until then, the node's link may only be slow to come back
			w.office.EndAfter(sub, alarm.Isolation, "", 0)
		}
	case w.states.of(sub).health.well && w.sees(sub):
		w.office.EndAfter(sub, alarm.Isolation, "", 0)
	case w.states.of(sub).health.outFor(w.clock.Now(), watched.DownAfter) && w.process.Age() >= watched.SettleAfter && !w.host.MayBePoor() &&
		!saidToBeOut(sub) && sub.Alarms.Standing(alarm.Isolation, "") == nil:
		w.office.Raise(sub, alarm.Finding{Kind: alarm.Isolation, Extent: alarm.Extent{Level: levelImpaired},
			Reason: fmt.Sprintf("Control process %d cannot reach most of its storage nodes. It may be the one that is cut off.", w.index)})
	default:
		w.restateHeard(sub)
	}
}

// saidToBeOut reports whether a subregion has an alarm about its own node, which has not since been called available again.
func saidToBeOut(sub *watched.Subregion) bool {
	open := sub.Alarms.Standing(api.NodeDown, "")
	return open != nil && !open.LastRaise("").Sequel
}

// observeControl dates a silence from the process's last answer, or from its last word on a link if that came later.
func (w *Watcher) observeControl(index int, answers bool) *controlHealth {
	if w.controls[index] == nil {
		w.controls[index] = new(controlHealth)
	}
	other, at := w.controls[index], w.clock.Now()
	if answers {
		other.answeredAt = at
	} else if other.well {
		at = max(other.answeredAt, w.process.HeldUpAt())
		if heardAt := w.host.PeerHeardAt(index); heardAt != 0 {
			at = max(at, w.clock.Now().Add(heardAt.Sub(w.clock.Steady())))
		}
	}
	other.observe(at, answers)
	return other
}

// WatchControl takes whether another control process answers, and raises or ends the alarm about it.
func (w *Watcher) WatchControl(index int, answers bool) {
	other, who := w.observeControl(index, answers), message.Addr{Role: message.Control, Index: index}.String()
	switch keeper := w.layout.Keeper(); {
	case !w.watchesControls():
	case !w.plan.HasControl(index), other.wellFor(w.clock.Now(), watched.UpAfter):
		w.office.End(keeper, api.ControlDown, who)
		for _, seer := range w.everServing() {
			if third := w.controls[seer]; seer == w.index || w.offDuty(seer) || third != nil && third.outFor(w.clock.Now(), watched.DownAfter) {
				w.office.End(keeper, api.ControlDown, cutCause(who, seer))
			}
		}
	case other.outFor(w.clock.Now(), watched.DownAfter) && !w.host.KnownToBePoor():
		owned := w.plan.Owned(index)
		reason := fmt.Sprintf("Control %d, a replica for subregions %v, is down or cut off.", index, api.Span(owned.First, owned.Last))
		if w.plan.IsStandby(index) {
			reason = fmt.Sprintf("Control %d, the standby for subregions %v, is down or cut off. They have no standby left.", index, api.Span(owned.First, owned.Last))
		} else if refusal := w.host.OtherRelease(message.ControlAddr(index)); refusal != "" {
			reason = fmt.Sprintf("A replica for subregions %v is out: %s.", api.Span(owned.First, owned.Last), refusal)
		} else if site := w.host.LimpsAt(index); site != "" {
			reason = fmt.Sprintf("Control %d at %s, a replica for subregions %v, is slow: its link is poor, or it is short of CPU. Control %d answers in its place.",
				index, site, api.Span(owned.First, owned.Last), w.index)
		} else if w.process.Isolated() {
			reason += fmt.Sprintf(" Or else control %d is, which says so: it cannot reach most of its storage nodes either.", w.index)
		} else {
			reason += w.onStandby(index)
		}
		w.office.Raise(keeper, alarm.Finding{Kind: api.ControlDown, Cause: who, Process: who, Reason: reason})
		if keeper.Alarms.Overruled(api.ControlDown, who) <= w.clock.Date().Add(-watched.SettleAfter) {
			w.raiseCut(index, who)
		}
	}
}

// raiseCut is for a control process that another one has reached.
func (w *Watcher) raiseCut(index int, who string) {
	keeper := w.layout.Keeper()
	if ev := keeper.Alarms.Raise(w.clock.Date(), alarm.Finding{Kind: api.ControlDown, Cause: cutCause(who, w.index), Process: who,
		Reason: fmt.Sprintf("Control %d cannot reach control %d, though another process has.", w.index, index)}); ev != nil {
		w.office.RecordEvent(keeper, ev)
	}
}

// cutCause is for a process that only some of the others cannot reach. Those that can must not end it.
func cutCause(who string, seer int) string { return fmt.Sprintf("%s for control %d", who, seer) }

// watchesControls reports whether another control process is to blame if it does not answer. That needs no storage,
// and only downAfter since this one's own start or pause, unless others are starting too: with the network, or under a new plan.
func (w *Watcher) watchesControls() bool {
	date := w.clock.Date()
	amended := func(a api.Action) bool {
		return (a.What == api.VerbGrow || a.What == api.VerbSettings) && date.Sub(roster.TimeOf(a.At.UTC())) < watched.SettleAfter+time.Duration(w.plan.Replicas)*watched.TurnPatience
	}
	watching := w.process.Ready() && w.clock.Now().Sub(w.process.HeldUpAt()) >= watched.DownAfter
	return w.process.Awake() || watching && date.Sub(w.plan.Start) >= watched.SettleAfter &&
		!slices.ContainsFunc(w.revisions.State().Actions, amended)
}

// sees is settled for one subregion. One whose storage has been well for as long is in view, whatever is out elsewhere.
func (w *Watcher) sees(sub *watched.Subregion) bool {
	return w.process.Settled() || w.process.Awake() && w.states.of(sub).health.wellFor(w.clock.Now(), watched.SettleAfter)
}

// MissedControl counts the silence of a control process, and raises no alarm for it.
func (w *Watcher) MissedControl(index int) { w.observeControl(index, false) }
