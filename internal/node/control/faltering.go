package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/roster"
)

// The detector holds no loss against a node that was in trouble at about that time. A captured one can
// feign a moment's trouble at will, so falterLimit within stuckWithin are an incident, however short each is.
// Those that are less than falterGap apart count once.
const falterLimit, falterGap = 10, 10 * time.Second

// faltering is the moments of a subregion's own node's trouble that no alarm has told of.
type faltering struct {
	// pending is set from the trouble until the node is well again.
	pending bool
	counted []roster.Time
	// last is when it last recovered.
	last roster.Time
}

// noteFaltering must be called wherever the subregion's health is judged, since that is what the detector is told.
func (sub *subregion) noteFaltering() {
	primary := sub.holders[0]
	sub.faltering.pending = sub.faltering.pending || primary.node.faltered || primary.lagging || primary.lacksEarlierStarts()
}

// watchFaltering must be called for each owned subregion before the detector is told what has faltered.
func (w *watcher) watchFaltering(sub *subregion) {
	f, now := &sub.faltering, w.clock.Now()
	sub.noteFaltering()
	if openOutage(sub) != nil || w.probes.isolated.Load() || !w.startup.settled() {
		if f.pending {
			f.last = now
		}
		f.pending, f.counted = false, nil
		return
	}
	if !f.pending || !sub.health.well {
		return
	}
	f.pending, f.last = false, now
	f.counted = slices.DeleteFunc(f.counted, func(at roster.Time) bool { return now.Sub(at) > stuckWithin })
	if len(f.counted) == 0 || now.Sub(f.counted[len(f.counted)-1]) >= falterGap {
		f.counted = append(f.counted, now)
	}
	if len(f.counted) >= falterLimit {
		sub.catchingUp.fitful = true
		// It has no level, since the subregion is available. So any lasting trouble asks again.
		w.office.raise(sub, alarm.Finding{Kind: api.NodeDown, Cause: stuckCause(w.index),
			Reason: fmt.Sprintf("Storage %d keeps failing for a moment: it has restarted, been out of reach or been in trouble at least %d times in ten minutes. "+
				"Readings that are dropped in subregion %d meanwhile raise no alarm, so a captured node might do this on purpose.", sub.index, falterLimit, sub.index)})
	}
}
