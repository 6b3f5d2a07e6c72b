package watch

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/message"
)

// WatchClock must be called once a heartbeat.
func (w *Watcher) WatchClock() {
	if !w.process.Ready() {
		return
	}
	sub, process := w.layout.Keeper(), message.Addr{Role: message.Control, Index: w.index}.String()
	switch fault := w.clock.Fault(); {
	case w.clock.InStep():
		w.office.End(sub, api.Clock, process)
	case fault != "":
		w.office.Raise(sub, alarm.Finding{Kind: api.Clock, Cause: process, Process: process, Reason: fmt.Sprintf(
			"Control %d answers no queries until its clock is put right: %s.", w.index, fault)})
	}
}

// WatchDates brings back the records that fast clocks have dated ahead. Most of storage must
// vouch for this clock, and some subregion's sensors must have reported lately by it. This one's must not have for any later time.
func (w *Watcher) WatchDates(s int) {
	sub := w.layout.Subregion(s)
	now := w.clock.Date()
	if ev := sub.Alarms.Redating(now); ev != nil && w.clock.Seconded() && w.clock.MayOutdate(ev.Ahead[len(ev.Ahead)-1]) {
		lately := func(other *watched.Subregion) bool {
			age := now.Sub(w.ledger.ReportedIn(other.Index))
			return age >= 0 && age <= w.plan.Period+w.plan.Lag
		}
		if w.ledger.ReportedIn(sub.Index) <= now && slices.ContainsFunc(w.layout.OwnedSubregions(), lately) {
			w.office.RecordEvent(sub, ev)
		}
	}
}
