package control

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/proto/roster"
)

// One outage is one alarm, from its start until the subregion has caught up and stayed well.

// outage is what a storage node's present trouble is put down to.
type outage struct {
	cause availability.Reason
	// sound is whether the node is free of any impairment.
	sound health
}

// observe returns the cause. A node that starts has heard no sensor and reached no
// backup yet, so an impairment takes the place of another cause only once it has lasted.
func (o *outage) observe(now roster.Time, r availability.Reason, patience time.Duration) availability.Reason {
	state := r.State()
	o.sound.observe(now, state != availability.Impaired)
	if state == availability.Up || state == availability.Down ||
		state == availability.Impaired && (o.cause.State() != availability.Down || o.sound.outFor(now, patience)) {
		o.cause = r
	}
	return o.cause
}

// The longer an outage, the more its repair loads the links, and the likelier a relapse.
const (
	steadyOneIn = 20
	steadyMost  = 2 * time.Minute
)

// steadyAfter returns how long a subregion must be well before its episode, which may be nil, is over.
func (w *watcher) steadyAfter(e *alarm.Episode) time.Duration {
	if e == nil {
		return upAfter
	}
	return min(max(upAfter, w.clock.Now().Sub(e.Opened)/steadyOneIn), steadyMost)
}

// closeOutage ends the alarm of a node that is well, once that has lasted.
func (w *watcher) closeOutage(sub *subregion) {
	open, wellFor := sub.alarms.Standing(api.NodeDown, ""), w.clock.Now().Sub(max(sub.health.since, sub.catchingUp.last))
	switch {
	case wellFor >= w.steadyAfter(open):
		w.office.end(sub, api.NodeDown, "")
	case wellFor > upAfter:
		w.office.raise(sub, alarm.Finding{Kind: api.NodeDown, Sequel: true,
			Reason: fmt.Sprintf("Subregion %d is available again. The alarm closes once that has lasted.", sub.index)})
	}
}
