package simulated

import (
	"math"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/truth"
)

// sensor builds a sensor with its instruments, and its attacker if it is ever captured.
func (w *World) sensor(id roster.SensorID, own keys.Sensor, port transceiver.Port, chip flash.Chip, boots int) transceiver.Station {
	probe := &instruments{Sensor: w.Field.Sensor(id), world: w, id: id, recorded: -1}
	seed := chance.From(w.seed, "sensor").With(uint64(id)).With(uint64(boots))
	return w.adversary.Sensor(id, own, port, func(port transceiver.Port) transceiver.Station {
		return sensor.New(w.Plan.Knowing(id), id, own, port, probe, chip, uint64(seed))
	})
}

// unmeasured is the fault of a sensor whose probe gives no value, as in a hole of a replayed file.
const unmeasured = "unmeasured"

// instruments writes produced for each reading that the sensor takes, and a fault while it can take none.
type instruments struct {
	*field.Sensor
	world    *World
	id       roster.SensorID
	recorded roster.Period
	// blank says that the probe gave no value for that period.
	blank bool
}

func (in *instruments) Measure(p roster.Period) (roster.Value, bool) {
	v, ok := in.Sensor.Measure(p)
	w := in.world
	if w.truth == nil || p == in.recorded {
		return v, ok
	}
	taken := w.Plan.TimeOf(roster.Slot{Sensor: in.id, Period: p})
	x := in.Locate(taken).X
	change := truth.Event{What: unmeasured, Who: message.SensorName(in.id), Subregion: w.Plan.SubregionAt(x), At: taken.Stamp()}
	switch {
	case !ok && !in.blank:
		change.Event = truth.Fault
	case ok && (in.blank || in.recorded < 0 && w.replays): // an earlier life may have ended in a hole
		change.Event = truth.Repair
	}
	if in.recorded, in.blank = p, !ok; change.Event != "" {
		w.truth.Record(change)
	}
	if ok {
		w.truth.Record(truth.Event{
			Event: truth.Produced, Sensor: int(in.id), Time: taken.Stamp(), Kind: w.Plan.Kind(in.id).String(),
			Value: v.Float(), Subregion: w.Plan.SubregionAt(x), KM: math.Round(x*10) / 1e4,
		})
	}
	return v, ok
}
