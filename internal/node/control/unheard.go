package control

import (
	"slices"

	"example.com/levee/api"
)

// markUnheard marks those silent sensors, of or in an owned subregion, whose silence an outage may account for.
// It leaves out those that a silence alarm has put down to the sensors themselves.
func (n *Node) markUnheard(s int, sensors []api.Sensor) []api.Sensor {
	if !slices.ContainsFunc(sensors, func(sensor api.Sensor) bool { return sensor.State == api.SensorSilent }) {
		return sensors
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	hearing := n.watcher.hearing(s)
	for i, sensor := range sensors {
		if sensor.State != api.SensorSilent {
			continue
		}
		sensors[i].Unheard = hearing.judge(sensor) != certain && !n.watcher.hasJudged(sensor)
	}
	return sensors
}

// hasJudged reports whether no outage accounted for a sensor's silence. On a crowded detour the living count as lost too.
func (w *watcher) hasJudged(sensor api.Sensor) bool {
	if !w.layout.owned.Contains(sensor.Subregion) {
		return false
	}
	sub := w.layout.subregion(sensor.Subregion)
	return listed(sensor, sub.silence.stopped) || listed(sensor, sub.silence.lost) && !w.crowdedOut(sub)
}
