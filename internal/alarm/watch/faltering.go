package watch

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/proto/roster"
)

// The detector holds no loss against a node that was in trouble at about that time. A captured one can
// feign a moment's trouble at will, so falterLimit within stuckWithin are an incident, however short each is.
// So are fewer, if it is alarming readings that they take.
// Each restart counts. Other trouble can show in several ways in turn, so it counts only falterGap after the last that did.
const falterLimit, falterGap = 10, 10 * time.Second

// faltering is the moments of a subregion's own node's trouble that no alarm has told of.
type faltering struct {
	// pending is set from the trouble until the node is well again.
	pending bool
	// restarted is set if a restart has been counted for that trouble.
	restarted bool
	counted   []roster.Time
	// restarts is how many of the node's have been dealt with.
	restarts int
	// last is when it last recovered.
	last roster.Time
}

// noteFaltering must be called wherever the subregion's health is judged, since that is what the detector is told.
func (w *Watcher) noteFaltering(sub *watched.Subregion) {
	primary, f := sub.Holders[0], &w.states.of(sub).faltering
	f.pending = f.pending || primary.Faltered() || primary.Lagging() || primary.LacksEarlierStarts()
}

// watchFaltering must be called for each owned subregion before the detector is told what has faltered.
func (w *Watcher) watchFaltering(sub *watched.Subregion) {
	f, now := &w.states.of(sub).faltering, w.clock.Now()
	w.noteFaltering(sub)
	f.counted = slices.DeleteFunc(f.counted, func(at roster.Time) bool { return now.Sub(at) > stuckWithin })
	for ; f.restarts < sub.Primary().Restarts(); f.restarts++ {
		f.counted, f.restarted = append(f.counted, now), true
	}
	// Without a clear view, any trouble but a restart may be this process's own.
	told, unclear := sub.Alarms.OpenOutage() != nil, w.process.Isolated() || !w.process.Settled()
	if f.pending && (w.states.of(sub).health.well || told || unclear) {
		if !unclear && !f.restarted && (len(f.counted) == 0 || now.Sub(f.counted[len(f.counted)-1]) >= falterGap) {
			f.counted = append(f.counted, now)
		}
		f.pending, f.restarted, f.last = false, false, now
	}
	if told {
		f.counted = nil
	}
	var reason string
	switch {
	case len(f.counted) >= falterLimit:
		reason = fmt.Sprintf("Storage %d keeps failing for a moment: it has restarted, been out of reach or been in trouble at least %d times in ten minutes. "+
			"Readings that are dropped in subregion %d meanwhile raise no alarm, so a captured node might do this on purpose.", sub.Index, falterLimit, sub.Index)
	case len(f.counted) > 0 && w.host.LossesExcused(sub.Index):
		reason = fmt.Sprintf("Storage %d has failed for a moment, and far more alarming readings than ordinary ones were lost in subregion %d at about those times. "+
			"A crash takes both alike, so a captured node might be feigning it.", sub.Index, sub.Index)
	default:
		return
	}
	w.states.of(sub).catchingUp.fitful, f.last = true, now
	// It has no level, since the subregion is available. So any lasting trouble asks again.
	w.office.Raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: stuckCause(w.index), Reason: reason})
}

// WatchFaltering must be called just before each turn of the detector.
func (w *Watcher) WatchFaltering() {
	for _, sub := range w.layout.OwnedSubregions() {
		w.watchFaltering(sub)
	}
}

// Unfaltering reports whether a subregion is followed, and its node has been well since the detector's last turn.
func (w *Watcher) Unfaltering(s int) bool {
	return w.layout.Followed.Contains(s) && w.states.of(w.layout.Subregion(s)).health.well && !w.layout.Subregion(s).Primary().Faltered()
}
