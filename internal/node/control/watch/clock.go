package watch

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/proto/message"
)

// WatchClock must be called once a heartbeat.
func (w *Watcher) WatchClock() {
	if !w.process.Ready() {
		return
	}
	sub, process := w.layout.Keeper(), message.Addr{Role: message.Control, Index: w.index}.String()
	switch verdict := w.clock.Verdict(); {
	case verdict == clock.InStep:
		w.office.End(sub, api.Clock, process)
	case verdict.Wrong():
		w.office.Raise(sub, alarm.Finding{Kind: api.Clock, Cause: process, Process: process, Reason: fmt.Sprintf(
			"Control %d answers no queries until its clock is put right: %s.", w.index, verdict.Describe(w.clock.Offset()))})
	}
}

// WatchDates brings back the records that fast clocks have dated ahead. Most of storage must
// vouch for this clock, and the subregion's sensors must have reported lately by it, and not for any later time.
func (w *Watcher) WatchDates(sub *view.Subregion) {
	now := w.clock.Date()
	if ev := sub.Alarms.Redating(now); ev != nil && w.clock.Seconded() && w.clock.MayOutdate(ev.Ahead[len(ev.Ahead)-1]) {
		if age := now.Sub(w.ledger.ReportedIn(sub.Index)); age >= 0 && age <= w.plan.Period+w.plan.Lag {
			w.office.RecordEvent(sub, ev)
		}
	}
}
