package watch

import (
	"cmp"
	"time"

	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
)

// A clear holds until its trouble is seen to end. If every replica is paused or cut off at once, a trouble can end and
// come back unseen. So after a break, a process finds its cleared troubles anew, unless a replica has watched throughout.

// vigil is how a process has watched its storage nodes. A break of less than watched.UpAfter hides no end of a trouble, and does not count.
type vigil struct {
	// The present spell began at since, whose date is sinceOn, and has lasted until last.
	since, sinceOn, last roster.Time
	// missedFrom is when the first break began that has yet to be dealt with, or 0.
	missedFrom roster.Time
}

// Watched returns for how long the process has watched without a break.
func (w *Watcher) Watched() time.Duration {
	if now := w.clock.Now(); now.Sub(w.vigil.last) < watched.UpAfter {
		return now.Sub(w.vigil.since)
	}
	return 0
}

// keepVigil must be called once a heartbeat.
func (w *Watcher) keepVigil() {
	now, v := w.clock.Now(), &w.vigil
	if !w.process.Ready() || w.process.Isolated() {
		return
	}
	if now.Sub(v.last) >= watched.UpAfter {
		v.since, v.sinceOn, v.missedFrom = now, w.clock.Date(), cmp.Or(v.missedFrom, v.last)
	}
	if v.last = now; v.missedFrom == 0 || now.Sub(v.since) < watched.SettleAfter { // its replicas need time to be heard again
		return
	}
	if !w.host.ReplicaWatched(now.Sub(v.missedFrom)) {
		for _, sub := range w.layout.OwnedSubregions() {
			sub.Alarms.ForgetCleared(v.sinceOn)
		}
	}
	v.missedFrom = 0
}
