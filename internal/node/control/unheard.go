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
		judged := new(silence)
		if n.layout.owned.Contains(sensor.Subregion) {
			judged = &n.layout.subregion(sensor.Subregion).silence
		}
		c := hearing.judge(sensor)
		sensors[i].Unheard = c == unheard && !listed(sensor, judged.stopped) || c == doubtful && !listed(sensor, judged.lost)
	}
	return sensors
}
