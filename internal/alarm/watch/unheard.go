package watch

import (
	"example.com/levee/api"
)

// hasJudged reports whether no outage accounted for a sensor's silence. On a crowded detour, or beside a lasting outage, the living count as lost too.
func (w *Watcher) hasJudged(sensor api.Sensor, c certainty) bool {
	if !w.layout.Owned.Contains(sensor.Subregion) {
		return false
	}
	sub := w.layout.Subregion(sensor.Subregion)
	state := &w.states.of(sub).silence
	return listed(sensor, state.stopped) || listed(sensor, state.lost) && !listed(sensor, state.absent) && !w.crowdedOut(sub) && c != missing
}

// MarkUnheard marks those silent sensors, of or in an owned subregion, whose silence an outage may account for.
// It leaves out those that a silence alarm has put down to the sensors themselves.
func (w *Watcher) MarkUnheard(s int, sensors []api.Sensor) {
	hearing := w.hearing(s)
	for i, sensor := range sensors {
		if sensor.State != api.SensorSilent {
			continue
		}
		c := hearing.judge(sensor)
		sensors[i].Unheard = c != certain && !w.hasJudged(sensor, c)
	}
}
