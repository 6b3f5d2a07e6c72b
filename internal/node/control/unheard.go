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
		c := hearing.judge(sensor)
		sensors[i].Unheard = c != certain && !n.watcher.hasJudged(sensor, c)
	}
	return sensors
}

// hasJudged reports whether no outage accounted for a sensor's silence. On a crowded detour, or beside a lasting outage, the living count as lost too.
func (w *watcher) hasJudged(sensor api.Sensor, c certainty) bool {
	if !w.layout.owned.Contains(sensor.Subregion) {
		return false
	}
	sub := w.layout.subregion(sensor.Subregion)
	return listed(sensor, sub.silence.stopped) || listed(sensor, sub.silence.lost) && !w.crowdedOut(sub) && c != missing
}
