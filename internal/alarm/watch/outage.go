package watch

import (
	"cmp"
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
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
func (w *Watcher) steadyAfter(e *alarm.Episode) time.Duration {
	if e == nil {
		return watched.UpAfter
	}
	return min(max(watched.UpAfter, w.clock.Now().Sub(e.Opened)/steadyOneIn), steadyMost)
}

// closeOutage ends the alarm of a node that is well, once that has lasted.
func (w *Watcher) closeOutage(sub *watched.Subregion) {
	open, wellFor := sub.Alarms.Standing(api.NodeDown, ""), w.clock.Now().Sub(max(w.states.of(sub).health.since, w.states.of(sub).catchingUp.last))
	switch {
	case wellFor >= w.steadyAfter(open):
		w.office.End(sub, api.NodeDown, "")
	case wellFor > watched.UpAfter:
		w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Sequel: true,
			Reason: fmt.Sprintf("Subregion %d is available again. The alarm closes once that has lasted.", sub.Index)})
	}
}

// stillHeardFor outlasts a digest's longest journey.
const stillHeardFor = 5 * time.Minute

// stillHeard reports whether a subregion's alarming readings have lately come along the levee.
func (w *Watcher) stillHeard(sub *watched.Subregion) bool {
	return w.clock.Date().Sub(w.ledger.LastCarried(sub.Index)) < stillHeardFor
}

// restateHeard keeps that up to date in an outage's alarm, while the process reaches too few nodes to judge them.
func (w *Watcher) restateHeard(sub *watched.Subregion) {
	open := cmp.Or(sub.Alarms.Standing(api.NodeDown, ""), sub.Alarms.Standing(alarm.Isolation, ""))
	if open == nil || w.ledger.LastCarried(sub.Index) == 0 {
		return
	}
	if f := open.LastRaise("").Finding; f.Carried != w.stillHeard(sub) {
		f.Carried = !f.Carried
		w.office.Raise(sub, f)
	}
}

// RadioCut reports whether a subregion's present trouble is put down to its node hearing no sensor.
func (w *Watcher) RadioCut(s int) bool {
	return w.states.of(w.layout.Subregion(s)).outage.cause == availability.RadioCut
}
