package check

import (
	"cmp"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/truth"
)

// A silence alarm says that sensors have stopped. Storage nodes that are out, and
// links that are slow, are no reason for one; they may only put one off. The exception is an alarm that itself blames a dead node's crowded detour.

const (
	// worn is how long relays may refuse reports during an outage nearby, or after one.
	worn = 5 * minute
	// silenceGrace is how long after it could be known a silence may go without an alarm.
	silenceGrace = 15 * second
)

// silences is what the judge remembers of silence alarms.
type silences struct {
	// judged has the alarms' subregions that have been held against the truth.
	judged map[alarmPlace]bool
	// inSight is since when a control process has shown a node as working.
	inSight map[nodeView]api.Time
}

type alarmPlace struct {
	id        string
	subregion int
}

type nodeView struct{ control, subregion int }

func (h *history) twoSlots() api.Time {
	return 2*h.period + cmp.Or(millis(h.options.Lag), 18*second) + h.skew
}

func (j *judge) silenceAlarms(o *loadgen.Observation, scope roster.Span) {
	h, at := j.history, o.At.Stamp()
	if h.options.Covers != nil {
		return
	}
	for i := range o.Alarms {
		if a := &o.Alarms[i]; a.Kind == api.Silence {
			j.realSilence(a, at)
			j.realStop(a, at)
		}
	}
	for _, node := range o.Nodes {
		// A node whose sensors have all drowned seems to have lost its radio.
		view, faulty := nodeView{o.Control, node.Subregion}, h.subregions[node.Subregion].nodeFault(interval{at - spreadTime, at}, func(*fault) bool { return true })
		if faulty || node.State != api.StateUp && node.State != api.StateImpaired {
			delete(j.silences.inSight, view)
		} else if j.silences.inSight[view] == 0 {
			j.silences.inSight[view] = at
		}
	}
	for s := range h.options.Sensors {
		if len(h.subregions[s].dead) > 0 && h.scope.Contains(s) {
			j.dueSilence(o, scope, s)
		}
	}
}

// realSilence checks, once each, that sensors fell silent around an alarm's subregions.
func (j *judge) realSilence(a *api.Alarm, at api.Time) {
	h := j.history
	during := interval{a.Opened - h.period - h.twoSlots(), at}
	for _, s := range a.Affected {
		if j.silences.judged[alarmPlace{a.ID, s}] || !h.scope.Contains(s) || during.from <= h.forgotten {
			continue
		}
		j.silences.judged[alarmPlace{a.ID, s}] = true
		if !h.attackerNear(s) && !h.fieldFailed(s, during) && !h.radioFailed(s, during) && !h.crowdedOut(a, s) {
			j.breach(silenceIsReal, at, "alarm %s covers subregion %d, whose sensors were all reporting when it opened at %v: %s", a.ID, s, a.Opened, a.Reason)
		}
	}
}

// crowdedOut reports whether an alarm says only that sensors cannot get round their dead node, and is right. That node must have been
// out for two slots, and a quarter of their readings must have found no witness. One that is only cut off from control takes witnesses of which nobody hears.
// One that is slow is out only if it has acknowledged none of those slots.
func (h *history) crowdedOut(a *api.Alarm, s int) bool {
	lately := interval{a.Raised - 2*h.period, a.Raised}
	_, acknowledged := h.subregions[s].countTaken(lately, func(r *reading) bool { return before(r.acknowledged, a.Raised) })
	stops := func(f *fault) bool { return f.disables() && (f.what != slowFault || acknowledged == 0) }
	out := func(cut bool) bool {
		return h.subregions[s].nodeFault(interval{a.Opened, a.Raised}, func(f *fault) bool {
			return stops(f) && f.from <= lately.from && (f.what == truth.Cut || f.what == truth.CutControl) == cut
		})
	}
	missed := interval{a.Raised - h.twoSlots(), a.Raised - h.twoSlots() + 2*h.period}
	taken, unheard := h.subregions[s].countTaken(missed, func(r *reading) bool { return !before(r.witnessed[0], missed.to) })
	return strings.Contains(a.Reason, "storage node is out") && (out(true) || (out(false) || h.outThroughout(s, lately, stops)) && 4*unheard >= taken)
}

// countTaken counts the readings of a time, and those of them that pass a test.
func (p *subregionHistory) countTaken(during interval, such func(*reading) bool) (taken, passed int) {
	for kind := range p.series {
		all := &p.series[kind]
		for _, r := range all.readings[all.after(during.from):all.after(during.to)] {
			taken, passed = taken+1, passed+count(such(r))
		}
	}
	return taken, passed
}

// outThroughout reports whether a node had such a fault in every second of a time, though one after another.
func (h *history) outThroughout(s int, during interval, such func(*fault) bool) bool {
	for at := during.to; at >= during.from; at -= second {
		if !h.subregions[s].nodeFault(interval{at, at}, such) {
			return false
		}
	}
	return true
}

// realStop checks, once, that an alarm which says that sensors have stopped does not mean ones that merely could not get through.
func (j *judge) realStop(a *api.Alarm, at api.Time) {
	h, whole := j.history, alarmPlace{a.ID, -1}
	during := interval{a.Opened - h.period - h.twoSlots(), at}
	if !SaysStopped(a) || j.silences.judged[whole] || during.from <= h.forgotten {
		return
	}
	j.silences.judged[whole] = true
	if !slices.ContainsFunc(a.Affected, func(s int) bool { return !h.scope.Contains(s) || h.attackerNear(s) || h.fieldFailed(s, during) }) {
		j.breach(silenceIsReal, at, "no sensor around alarm %s has stopped, but it says: %s", a.ID, a.Reason)
	}
}

// fieldFailed reports whether a fault near subregion s struck sensors or the radio.
func (h *history) fieldFailed(s int, during interval) bool {
	for _, p := range h.near(s, 1+max(1, h.options.Reach)) {
		if slices.ContainsFunc(p.faults, func(f *fault) bool {
			return (f.onRadio() || !slices.Contains(p.node, f)) && f.unrecovered().overlaps(during)
		}) {
			return true
		}
	}
	return false
}

// radioFailed reports whether a sensor in subregion s went without a receipt in time for
// two slots in a row, although its node was there to give one.
func (h *history) radioFailed(s int, during interval) bool {
	lag := h.twoSlots() - 2*h.period - 2*h.skew
	missed := func(r *reading) bool {
		return r != nil && !before(r.acknowledged, r.time+lag) && h.heardByStorage(int(r.subregion), interval{r.time, r.time + lag})
	}
	for kind := range h.subregions[s].series {
		all := &h.subregions[s].series[kind]
		// Its last report may have come from here, and the missed ones from next door.
		for _, r := range all.readings[all.after(during.from-h.period):] {
			next := r.sensor.at(r.time + h.period)
			if missed(next) && (missed(r) || missed(r.sensor.at(next.time+h.period))) {
				return true
			}
		}
	}
	return false
}

// heardByStorage reports whether a report without a receipt is the radio's failure. It is if its node
// could give one. In a sparse subregion it also may be if the node is out alone: groups walk out of contact.
func (h *history) heardByStorage(s int, during interval) bool {
	out := func(n int) bool {
		return h.levee(s).Contains(n) && h.subregions[n].nodeFault(during, (*fault).disables)
	}
	if h.sparse(s) {
		return !out(s) || !out(s-1) && !out(s+1)
	}
	backups := 0
	for n := range h.holders(s).All {
		backups += count(n != s && !out(n))
	}
	return !out(s) && backups > 0
}

func (h *history) sparse(s int) bool {
	return s >= len(h.options.Dense) || !h.options.Dense[s]
}

// dueSilence demands an alarm once so many sensors have died in one subregion that, wherever they were
// last heard, some subregion has lost a tenth, and all the nodes around have been in sight. A clear covers only earlier deaths.
func (j *judge) dueSilence(o *loadgen.Observation, scope roster.Span, where int) {
	h, at, reach := j.history, o.At.Stamp(), j.history.options.Reach
	around := func(by int) roster.Span { return h.around(where, by) }
	since, enough, wait := api.Time(0), 0, h.twoSlots()
	for s := range around(2*reach + 2).All {
		inSight := j.silences.inSight[nodeView{o.Control, s}]
		if inSight == 0 || !scope.Contains(s) || h.sparse(s) {
			return
		}
		since = max(since, inSight)
		if around(reach).Contains(s) {
			enough += max(3, h.options.Sensors[s]/10)
		}
	}
	for _, f := range h.controls {
		since = max(since, f.to)
	}
	for _, a := range o.Alarms {
		if a.Kind == api.Silence && a.Closed == nil && slices.ContainsFunc(a.Subregions, around(reach).Contains) {
			return
		}
		if a.Kind == api.NodeDown && slices.ContainsFunc(a.Affected, around(2*reach+2).Contains) {
			wait = worn + h.twoSlots() - 2*h.period
		}
	}
	deadline, dead := at-wait-silenceGrace-4*millis(h.options.RoundTrip), 0
	for _, f := range h.subregions[where].dead {
		owes := len(f.sensor.orders.retired) == 0 && f.sensor.orders.revoked == 0 && f.sensor.captured == 0 && f.sensor.began != 0
		dead += count(owes && h.lastCleared < f.from && f.from < deadline && f.to == forever)
	}
	if since < deadline && dead >= enough && !h.attackerNear(where) {
		j.breach(silenceIsShown, at, "%d sensors in subregion %d were dead by %v, but control %d shows no silence alarm", dead, where, deadline, o.Control)
	}
}

// SaysStopped reports whether a silence alarm says that sensors have stopped, and not just that they are unheard.
func SaysStopped(a *api.Alarm) bool { return strings.Contains(a.Reason, "stopped reporting") }
