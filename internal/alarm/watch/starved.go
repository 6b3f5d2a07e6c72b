package watch

import (
	"example.com/levee/api"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/steady"
)

// A machine that is short of CPU may also run storage nodes, or the simulated field. Those then lose reports and digests
// alike, so a path can seem clear around a living sensor. Its silence is raised as soon as ever, but is called a stop only later.

// starvedAfter is how many heartbeats more must have been short of CPU than not.
const starvedAfter = 15

type starvation struct {
	beats int
	// at is when the process was last starved, or 0.
	at steady.Time
}

// WatchCPU must be called once a heartbeat.
func (w *Watcher) WatchCPU(short bool) {
	switch s := &w.starvation; {
	case !short:
		s.beats = max(0, s.beats-1)
	case s.beats < starvedAfter:
		s.beats++
	default:
		s.at = w.clock.Steady()
	}
}

// starvedLately reports whether that can have cost either of the two slots by which a silence is judged.
func (w *Watcher) starvedLately() bool {
	return w.starvation.at != 0 && w.clock.Steady().Sub(w.starvation.at) < 2*w.plan.Period+w.plan.Lag
}

// mayBeStarvedOut reports whether that can account for a silence. Minutes of it on a clear path are too many, or a lasting overload would hide a breach.
func (w *Watcher) mayBeStarvedOut(sub *watched.Subregion, sensor api.Sensor) bool {
	heardLately := sensor.LastHeard != nil && w.clock.Date().UTC().Sub(sensor.LastHeard.UTC()) < relayRecovery
	return w.starvedLately() && (heardLately || w.clock.Now() < w.states.of(sub).silence.clearFrom.Add(relayRecovery))
}
