package control

import (
	"fmt"
	"reflect"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/roster"
)

// silence is what a process has made of a subregion's silent sensors.
type silence struct {
	// lost are those for which no outage accounted. A later one does not excuse them.
	lost []api.Sensor
	// clustered is when the silent ones, within earshot or not, last made a cluster.
	clustered roster.Time
}

// watchSilence raises one alarm for a cluster of lost sensors. Only hearing
// them again, or retiring them, ends it.
func (w *watcher) watchSilence(sub *subregion) {
	now, date, state := w.clock.Now(), w.clock.Date(), &sub.silence
	silent, clustered := w.silentIn(date, sub.index)
	state.lost = w.lostAmong(sub, silent)
	if !clustered {
		// While sensors come back one by one, a cluster can break up and form again.
		if now.Sub(state.clustered) >= upAfter {
			w.office.endAfter(sub, api.Silence, "", max(upAfter, alarm.SilenceHold(w.plan, sub.alarms.Standing(api.Silence, ""))))
		}
		return
	}
	state.clustered = now
	beside := w.beside(sub.index, func(s int) []api.Sensor { return w.layout.subregion(s).silence.lost })
	if !w.withinEarshot(sub) && !w.detoured(sub) || !alarm.Clustered(w.plan, date, sub.index, state.lost, beside) {
		return
	}
	// Sensors report in turn, so of those lost at one moment most have missed only one slot yet.
	count := len(w.lostAmong(sub, w.ledger.SilentIn(sub.index, watermarkAt(w.plan, date))))
	w.office.raise(sub, alarm.Finding{Kind: api.Silence, Extent: alarm.Extent{Size: count}, KM: lastHeardAt(state.lost),
		Reason: fmt.Sprintf("At least %d of the sensors last heard in subregion %d stopped reporting. Drowned sensors can mean a breach.", count, sub.index)})
}

// lostAmong returns those of a subregion's silent sensors for which no outage accounts. Worn
// relays account for a third of them at most, or two thirds if they have little budget to spare.
func (w *watcher) lostAmong(sub *subregion, silent []api.Sensor) []api.Sensor {
	if len(silent) == 0 {
		return nil
	}
	hearing, before := w.hearing(sub.index), sub.silence.lost
	if w.detoured(sub) && w.detourFallsShort(sub, hearing, silent) {
		return silent
	}
	var lost, doubted []api.Sensor
	for _, sensor := range silent {
		known := slices.IndexFunc(before, func(o api.Sensor) bool { return o.Sensor == sensor.Sensor })
		switch c := hearing.judge(sensor); {
		case c == certain || known >= 0 && reflect.DeepEqual(before[known].LastHeard, sensor.LastHeard):
			lost = append(lost, sensor)
		case c == doubtful:
			doubted = append(doubted, sensor)
		}
	}
	thirds := 1
	if detourLoad(w.plan, sub.index) > promptLoad {
		thirds = 2
	}
	if 3*(len(lost)+len(doubted)) >= thirds*w.plan.Sensors[sub.index] {
		return append(lost, doubted...)
	}
	return lost
}

// silentIn returns the sensors, last heard in an owned subregion, that have
// missed two slots in a row: one may still be on its way.
func (w *watcher) silentIn(now roster.Time, s int) (silent []api.Sensor, clustered bool) {
	since := watermarkAt(w.plan, now).Add(-w.plan.Period)
	silent = w.ledger.SilentIn(s, since)
	if len(silent) == 0 {
		return nil, false
	}
	beside := w.beside(s, func(other int) []api.Sensor { return w.ledger.SilentIn(other, since) })
	return silent, alarm.Clustered(w.plan, now, s, silent, beside)
}

// beside joins some sensors of each neighbour of subregion s.
func (w *watcher) beside(s int, in func(subregion int) []api.Sensor) (beside []api.Sensor) {
	for other := range w.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		// The ledger knows all who can be in a subregion only if that is its own.
		if other != s && w.layout.owned.Contains(other) {
			beside = append(beside, in(other)...)
		}
	}
	return beside
}

// Maintenance returns the silent sensors, last heard in an owned subregion, that raise no alarm.
func (n *Node) Maintenance(now roster.Time, s int) []api.Sensor {
	if silent, clustered := n.watcher.silentIn(now, s); !clustered {
		return silent
	}
	return nil
}
