package watch

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
)

// shiftCause is that of the alarm which stands for as long as a shard is on its standby.
const shiftCause = "standby in use"

// WatchShift must be called once a heartbeat by a standby that is awake, with those of its shard's replicas that are not well. It names the first.
// That speaks for the alarm, above the news of single processes. It waits until the process has caught up, since an earlier start may have raised the alarm.
func (w *Watcher) WatchShift(unwell []int) {
	if !w.process.Ready() || len(unwell) == 0 {
		return
	}
	owned := w.layout.Owned
	w.office.Raise(w.layout.Keeper(), alarm.Finding{Kind: api.ControlDown, Cause: shiftCause, Extent: alarm.Extent{Level: alarm.LevelDown}, Process: message.ControlAddr(unwell[0]).String(),
		Reason: fmt.Sprintf("Subregions %v have lost their replicas.%s", api.Span(owned.First, owned.Last), w.onStandby(w.index))})
}

// endShift ends that alarm once the standby sleeps or has been removed.
func (w *Watcher) endShift() {
	if standby, found := w.plan.StandbyOf(w.plan.Serves(w.index)); w.process.Ready() && (!found || w.offDuty(standby)) {
		w.office.End(w.layout.Keeper(), api.ControlDown, shiftCause)
	}
}

// onStandby returns a sentence to follow the news that a control process is out, if its shard is on its standby.
func (w *Watcher) onStandby(control int) string {
	standby, found := w.plan.StandbyOf(w.plan.Serves(control))
	if !found || !w.revisions.State().OnStandby(w.plan.Serves(control)) {
		return ""
	}
	return fmt.Sprintf(" The shard is on its standby, control %d, and has no other left.", standby)
}

// everServing returns the control processes that may have raised the shard's alarms.
func (w *Watcher) everServing() []int {
	shard := w.plan.Serves(w.index)
	if standby, found := w.plan.StandbyOf(shard); found {
		return append(w.plan.EverIn(shard), standby)
	}
	return w.plan.EverIn(shard)
}

// offDuty reports whether another control process has been removed, or is a standby that sleeps. The others then end its alarms.
func (w *Watcher) offDuty(control int) bool {
	return !w.plan.HasControl(control) || w.plan.IsStandby(control) && control != w.index && !w.revisions.State().OnStandby(w.plan.Serves(control))
}
