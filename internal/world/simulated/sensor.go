package simulated

import (
	"math"

	"example.com/levee/internal/node/sensor"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/truth"
)

// sensor builds a sensor with its instruments, and its attacker if it is ever captured.
func (w *World) sensor(id roster.SensorID, own keys.Sensor, port transceiver.Port, boots int) transceiver.Station {
	probe := &instruments{Sensor: w.Field.Sensor(id), world: w, id: id, recorded: -1}
	seed := chance.From(w.seed, "sensor").With(uint64(id)).With(uint64(boots))
	return w.adversary.Sensor(id, own, port, func(port transceiver.Port) transceiver.Station {
		return sensor.New(w.Plan.Knowing(id), id, own, port, probe, uint64(seed))
	})
}

// instruments writes produced for each reading that the sensor takes.
type instruments struct {
	*field.Sensor
	world    *World
	id       roster.SensorID
	recorded roster.Period
}

func (in *instruments) Measure(p roster.Period) (roster.Value, bool) {
	v, ok := in.Sensor.Measure(p)
	if w := in.world; ok && w.truth != nil && p != in.recorded {
		in.recorded = p
		taken := w.Plan.TimeOf(roster.Slot{Sensor: in.id, Period: p})
		x := in.Locate(taken).X
		w.truth.Record(truth.Event{
			Event: truth.Produced, Sensor: int(in.id), Time: taken.Stamp(), Kind: w.Plan.Kind(in.id).String(),
			Value: v.Float(), Subregion: w.Plan.SubregionAt(x), KM: math.Round(x*10) / 1e4,
		})
	}
	return v, ok
}
