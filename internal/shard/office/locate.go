package office

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// placeSuspects gives an event the place at which the sensors that it suspects
// were last heard. A storage node's place is its subregion.
func (o *Office) placeSuspects(s int, e *alarm.Event) {
	if len(e.Suspects)+len(e.Proven) == 0 {
		return
	}
	for home := range o.plan.Around(s).All {
		if !o.plan.Widen(o.layout.Owned, o.plan.Reach).Contains(home) {
			continue
		}
		e.KM = e.KM.Join(alarm.LastHeardAt(slices.DeleteFunc(o.ledger.Sensors(home, o.clock.Now()), func(o api.Sensor) bool {
			name := message.SensorName(roster.SensorID(o.Sensor))
			return !slices.Contains(e.Suspects, name) && !slices.Contains(e.Proven, name)
		})))
	}
}

// blockOf returns as much of a subregion's block as the process follows. That is all of it for an owned one.
func (o *Office) blockOf(s int) alarm.Block {
	return alarm.Block{Block: o.plan.InForce().BlockOf(s), Log: func(s int) *alarm.Log {
		if !o.layout.Followed.Contains(s) {
			return alarm.NewLog(s)
		}
		return o.layout.Subregion(s).Alarms
	}}
}
