package alarm

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/network"
)

// Sensors fade, reboot and die one at a time, all night long. Water takes them
// in company: at one place, or at one time, or in numbers.
const (
	// So many sensors, within one radio range of each other and within spotTime, are a cluster.
	spotSensors = 3
	spotTime    = 30 * time.Minute
	// So are this many anywhere in a subregion, within burstTime.
	burstSensors = 5
	burstTime    = 2 * time.Minute
	// So is one in this many of a subregion's sensors, however slowly they went.
	wornOneIn = 10
)

// Clustered reports whether the silent sensors last heard in subregion s call
// for an alarm, and not just for maintenance. A spot may lie on a border, so
// beside has those of the neighbouring subregions.
func Clustered(plan *network.Plan, s int, silent, beside []api.Sensor) bool {
	all := plan.Sensors[s]
	if len(silent) >= min(max(spotSensors, all/wornOneIn), (all+1)/2) && len(silent) >= min(2, all) {
		return true
	}
	if crowded(silent, burstSensors, burstTime) {
		return true
	}
	around := slices.Concat(silent, beside)
	return slices.ContainsFunc(around, func(west api.Sensor) bool {
		spot := slices.DeleteFunc(slices.Clone(around), func(o api.Sensor) bool { return o.X < west.X || o.X > west.X+plan.Range })
		return slices.ContainsFunc(spot, func(o api.Sensor) bool { return o.Subregion == s }) && crowded(spot, spotSensors, spotTime)
	})
}

// crowded reports whether n of the sensors were last heard within d of each other.
func crowded(sensors []api.Sensor, n int, d time.Duration) bool {
	var heard []api.Time
	for _, s := range sensors {
		if s.LastHeard != nil {
			heard = append(heard, *s.LastHeard)
		}
	}
	slices.Sort(heard)
	for i := n - 1; i < len(heard); i++ {
		if heard[i].UTC().Sub(heard[i-n+1].UTC()) <= d {
			return true
		}
	}
	return false
}

// RadioPatience returns how long a storage node may hear nothing on its radio
// before that is a fault. With few sensors, there is at times none in its range.
func RadioPatience(plan *network.Plan, s int) time.Duration {
	const enough = 10 // sensors in range, on average, never to be without one
	inRange := float64(plan.Sensors[s]) * min(1, 2*plan.Range/plan.Length)
	if inRange >= enough {
		return 0
	}
	return time.Duration(float64(plan.Period) * (enough/inRange - 1) * enough)
}
