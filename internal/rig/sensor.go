package rig

import (
	"math"

	"example.com/levee/internal/air"
	"example.com/levee/internal/chance"
	"example.com/levee/internal/field"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/network"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/truth"
)

// sensor builds a sensor with its instruments, and its attacker if it is ever captured.
func (w *World) sensor(id network.SensorID, own keys.Sensor, port air.Port, boots int) air.Station {
	probe := &instruments{Sensor: w.Field.Sensor(id), world: w, id: id, recorded: -1}
	seed := chance.From(w.seed, "sensor").With(uint64(id)).With(uint64(boots))
	return w.gang.Sensor(id, own, port, func(port air.Port) air.Station {
		return sensor.New(w.Plan, id, own, port, probe, uint64(seed))
	})
}

// instruments writes produced for each reading that the sensor takes.
type instruments struct {
	*field.Sensor
	world    *World
	id       network.SensorID
	recorded network.Period
}

func (in *instruments) Measure(p network.Period) (network.Value, bool) {
	v, ok := in.Sensor.Measure(p)
	if w := in.world; ok && w.truth != nil && p != in.recorded {
		in.recorded = p
		taken := w.Plan.TimeOf(network.Slot{Sensor: in.id, Period: p})
		x := in.Locate(taken).X
		w.truth.Record(truth.Event{
			Event: truth.Produced, Sensor: int(in.id), Time: taken.Stamp(), Kind: w.Plan.Kind(in.id).String(),
			Value: v.Float(), Subregion: w.Plan.SubregionAt(x), KM: math.Round(x*10) / 1e4,
		})
	}
	return v, ok
}
