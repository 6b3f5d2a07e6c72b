package control

import (
	"fmt"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/proto/roster"
)

// watchSilence raises one alarm for a cluster of silent sensors, whatever has
// become of their storage node: its neighbours would hear any that still
// report. Only hearing them again, or retiring them, ends it.
func (w *watcher) watchSilence(sub *subregion) {
	if w.assessor.condition(sub) == availability.LogUnread {
		return // their reports may be among the unread
	}
	silent, clustered := w.silentIn(w.clock.Now(), sub.index)
	if !clustered {
		// While sensors come back one by one, a cluster can break up and form again.
		if w.clock.Now().Sub(sub.clustered) >= upAfter {
			w.office.endAfter(sub, api.Silence, "", max(upAfter, alarm.SilenceHold(w.plan, sub.alarms.Standing(api.Silence, ""))))
		}
		return
	}
	sub.clustered = w.clock.Now()
	// Sensors report in turn, so of those lost at one moment most have missed only one slot yet.
	lost := len(w.ledger.SilentIn(sub.index, watermarkAt(w.plan, w.clock.Now())))
	w.office.raise(sub, alarm.Finding{Kind: api.Silence, Extent: alarm.Extent{Size: lost}, KM: lastHeardAt(silent),
		Reason: fmt.Sprintf("At least %d of the sensors last heard in subregion %d stopped reporting. Drowned sensors can mean a breach.", lost, sub.index)})
}

// silentIn returns the sensors, last heard in an owned subregion, that have
// missed two slots in a row: one may still be on its way.
func (w *watcher) silentIn(now roster.Time, s int) (silent []api.Sensor, clustered bool) {
	since := watermarkAt(w.plan, now).Add(-w.plan.Period)
	silent = w.ledger.SilentIn(s, since)
	if len(silent) == 0 {
		return nil, false
	}
	var beside []api.Sensor
	for other := range w.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		// The ledger knows all who can be in a subregion only if that is its own.
		if other != s && w.layout.owned.Contains(other) {
			beside = append(beside, w.ledger.SilentIn(other, since)...)
		}
	}
	return silent, alarm.Clustered(w.plan, now, s, silent, beside)
}

// Maintenance returns the silent sensors, last heard in an owned subregion, that raise no alarm.
func (n *Node) Maintenance(now roster.Time, s int) []api.Sensor {
	if silent, clustered := n.watcher.silentIn(now, s); !clustered {
		return silent
	}
	return nil
}
