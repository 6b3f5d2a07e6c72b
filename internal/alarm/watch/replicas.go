package watch

import (
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/message"
)

// WatchReplicas must be called once a heartbeat. It takes over from those that are out, and ends the alarms of those that have been removed or sleep.
func (w *Watcher) WatchReplicas() {
	w.keepVigil()
	w.endShift()
	for _, index := range w.everServing() {
		removed, other := w.offDuty(index), w.controls[index]
		for _, sub := range w.layout.OwnedSubregions() {
			switch {
			case removed && w.process.Ready():
				w.endAllOf(sub, index)
			case !removed && other != nil && other.outFor(w.clock.Now(), watched.DownAfter):
				sub.Alarms.Insist(w.clock.Date())
			}
		}
	}
}

// endAllOf ends the troubles that only one control process would: its own, and those of the segments as it has found them.
func (w *Watcher) endAllOf(sub *watched.Subregion, control int) {
	process := message.ControlAddr(control).String()
	for _, e := range sub.Alarms.Open() {
		for _, f := range e.Standing {
			// That a sleeping standby is down is for its replicas to say.
			saidByOthers := w.plan.HasControl(control) && (f.Cause == process || strings.HasPrefix(f.Cause, process+" for "))
			if f.Process == process && !saidByOthers && f.Cause != shiftCause || f.Kind == api.Disk && strings.HasSuffix(f.Cause, " at "+process) {
				w.office.End(sub, f.Kind, f.Cause)
			}
		}
	}
}
