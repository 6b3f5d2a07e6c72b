package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Maintenance returns the silent sensors, last heard in an owned subregion, that raise no alarm.
func (n *Node) Maintenance(now roster.Time, s int) []api.Sensor {
	n.mu.Lock()
	defer n.mu.Unlock()
	silent, clustered := n.watcher.SilentIn(now, s)
	if clustered || len(silent) == 0 {
		return nil
	}
	n.watcher.MarkUnheard(s, silent)
	return silent
}

// markUnheard takes the lock only if some sensor is silent.
func (n *Node) markUnheard(s int, sensors []api.Sensor) []api.Sensor {
	if !slices.ContainsFunc(sensors, func(sensor api.Sensor) bool { return sensor.State == api.SensorSilent }) {
		return sensors
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watcher.MarkUnheard(s, sensors)
	return sensors
}
