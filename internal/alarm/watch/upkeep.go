package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

// WatchOpen must be called once a heartbeat for each owned subregion. It has the dangers, silences and
// instruments' limits there remind, and moves every open trouble to its new alarm once its block has been redrawn.
func (w *Watcher) WatchOpen(s int) {
	sub := w.layout.Subregion(s)
	if len(sub.Alarms.Open()) == 0 || w.clock.Checking() {
		return
	}
	now, inForce := w.clock.Date(), w.plan.InForce()
	block := alarm.Block{Block: inForce.BlockOf(s), Log: func(s int) *alarm.Log { return w.layout.Subregion(s).Alarms }}
	for _, e := range slices.Clone(sub.Alarms.Open()) {
		var due []*alarm.Event
		if w.process.Ready() { // until then, it may have closed in a record that is still unread
			due = block.HandOver(e, now)
		}
		if due == nil && (e.Kind == api.Danger || e.Kind == api.Silence || e.Kind == api.InstrumentLimit) && w.clock.Fault() == "" {
			if reminder := e.Reminder(now, alarm.LastReminder(now, w.remindsSince(), inForce.Remind)); reminder != nil {
				due = append(due, reminder)
			}
		}
		for _, ev := range due {
			w.office.RecordEvent(sub, ev)
		}
	}
}

// remindsSince returns when the network began, or was last restored. A backup's flood may have ended, and
// its receiver been told so, long before the one that now stands in the same cells. So a restore reminds at once.
func (w *Watcher) remindsSince() roster.Time {
	return max(w.plan.Start, w.office.RestoredBefore(w.clock.Date()))
}
