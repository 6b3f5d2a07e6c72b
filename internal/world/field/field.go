// Package field is where the simulated sensors are and what they measure.
// Both are pure functions of the seed, the sensor and the time.
package field

import (
	"fmt"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/chance"
)

// Mobility is random-waypoint movement, in metres and seconds.
type Mobility struct {
	// Each leg's speed is drawn between these. Both 0 keeps sensors at home.
	MinSpeed float64 `yaml:"min_speed" json:"min_speed"`
	MaxSpeed float64 `yaml:"max_speed" json:"max_speed"`
	// Roam is how far along the levee a waypoint may lie from home.
	Roam float64 `yaml:"roam" json:"roam"`
}

// DefaultMobility returns walking pace, up to 400 m from home.
func DefaultMobility() Mobility { return Mobility{MinSpeed: 0.5, MaxSpeed: 1.5, Roam: 400} }

// Check says what is wrong with the settings, if anything.
func (m Mobility) Check() error {
	switch {
	case !(m.Roam >= 0):
		return fmt.Errorf("roam %v m must not be negative", m.Roam)
	case m.MinSpeed == 0 && m.MaxSpeed == 0:
		return nil
	case !(m.MinSpeed >= 0.001 && m.MinSpeed <= m.MaxSpeed && m.MaxSpeed <= 100):
		return fmt.Errorf("speeds %v to %v m/s: use 0.001 <= min_speed <= max_speed <= 100, or both 0 for fixed sensors", m.MinSpeed, m.MaxSpeed)
	}
	return nil
}

// maxLevee, in metres, lets the radio hold positions as small integers.
const maxLevee = 100_000_000

// Probe gives the true value of a slot, whose sensor is then at x, y. It must
// be a pure function. False means that the probe gave no measurement.
type Probe func(slot roster.Slot, x, y float64) (roster.Value, bool)

// Field is immutable, and safe for concurrent use.
type Field struct {
	plan     *roster.Plan
	mobility Mobility
	seed     chance.Draw
	probe    Probe
}

// New returns the field of one seed.
func New(plan *roster.Plan, seed uint64, m Mobility, probe Probe) (*Field, error) {
	if err := m.Check(); err != nil {
		return nil, err
	}
	if length := plan.Length * float64(plan.Subregions()); length > maxLevee {
		return nil, fmt.Errorf("a levee of %.0f km is longer than the simulator's %d km", length/1000, maxLevee/1000)
	}
	if m.MaxSpeed > plan.TopSpeed {
		return nil, fmt.Errorf("max_speed %v m/s is above the roster's top speed of %v m/s", m.MaxSpeed, plan.TopSpeed)
	}
	return &Field{plan: plan, mobility: m, seed: chance.From(seed, "mobility"), probe: probe}, nil
}

// Plan returns the deployment that the field lies under.
func (f *Field) Plan() *roster.Plan { return f.plan }

// Locate returns where a sensor is. For many calls on one sensor, Sensor is cheaper.
func (f *Field) Locate(id roster.SensorID, t roster.Time) transceiver.Fix {
	s := f.Sensor(id)
	return s.Locate(t)
}

// Sensor is one sensor's transceiver.Instruments. It remembers the leg that it was
// last asked about, and so is not safe for concurrent use.
type Sensor struct {
	leg   leg
	field *Field
	id    roster.SensorID
	// began is its first period's start, and levee where that then ended.
	began roster.Time
	levee ends
}

// Sensor returns an existing sensor's instruments.
func (f *Field) Sensor(id roster.SensorID) *Sensor {
	return &Sensor{field: f, id: id, began: f.plan.PeriodStart(f.plan.FirstPeriod(id)), levee: f.endsFor(id)}
}

// ends are a levee's, in metres.
type ends struct{ west, east float64 }

func (f *Field) endsFor(id roster.SensorID) ends {
	levee := f.plan.LeveeOf(id)
	return ends{float64(levee.First) * f.plan.Length, float64(levee.Last+1) * f.plan.Length}
}

// Locate returns the sensor's position and velocity. Before its first
// period it is at home.
func (s *Sensor) Locate(now roster.Time) transceiver.Fix {
	t := max(0, float64(now-s.began)/1e9)
	if t < s.leg.from || t >= s.leg.until {
		s.leg = s.field.territory(s.id).legAt(t, s.leg)
	}
	return turnBack(s.leg.at(t), s.levee)
}

// Measure returns the true value where the sensor is when the slot falls due.
func (s *Sensor) Measure(p roster.Period) (roster.Value, bool) {
	slot := roster.Slot{Sensor: s.id, Period: p}
	fix := s.Locate(s.field.plan.TimeOf(slot))
	return s.field.probe(slot, fix.X, fix.Y)
}
