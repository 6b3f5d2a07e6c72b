package control

import (
	"math"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// lastHeardAt returns the length of levee in which some sensors were last heard.
func lastHeardAt(sensors []api.Sensor) (km api.KMRange) {
	for _, s := range sensors {
		if s.LastHeard != nil {
			at := math.Round(s.X) / 1000
			km = km.Join(api.KMRange{From: at, To: at})
		}
	}
	return km
}

// placeSuspects gives an event the place at which the sensors that it suspects
// were last heard. A storage node's place is its subregion.
func (o *office) placeSuspects(s int, e *alarm.Event) {
	if len(e.Suspects)+len(e.Proven) == 0 {
		return
	}
	for home := range o.plan.Around(s).All {
		if !o.plan.Widen(o.layout.owned, o.plan.Reach).Contains(home) {
			continue
		}
		e.KM = e.KM.Join(lastHeardAt(slices.DeleteFunc(o.ledger.Sensors(home, o.clock.Now()), func(o api.Sensor) bool {
			name := message.SensorName(roster.SensorID(o.Sensor))
			return !slices.Contains(e.Suspects, name) && !slices.Contains(e.Proven, name)
		})))
	}
}
