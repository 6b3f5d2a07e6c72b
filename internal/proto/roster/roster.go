package roster

import (
	"slices"
	"time"
)

// The roster is computed, not listed, so that no process holds a table that
// grows with the number of sensors.

// Enrolled returns how many sensors owe readings from the start. They have
// the lowest ids; spares follow.
func (p *Plan) Enrolled() int { return int(p.first[len(p.first)-1]) }

// Exists reports whether the id is in the roster, as a sensor or a spare.
func (p *Plan) Exists(id SensorID) bool { return int(id) < p.Enrolled()+p.Spares*p.Subregions() }

// Spare reports whether the sensor owes nothing until it is enrolled.
func (p *Plan) Spare(id SensorID) bool { return int(id) >= p.Enrolled() }

// Home returns an existing sensor's first subregion, and its index among
// that subregion's Members.
func (p *Plan) Home(id SensorID) (subregion, member int) {
	if n := int(id) - p.Enrolled(); n >= 0 {
		return n / p.Spares, p.Sensors[n/p.Spares] + n%p.Spares
	}
	s := min(int(id)/p.Sensors[0], len(p.Sensors)-1) // right when subregions are of one size
	if id < p.first[s] || id >= p.first[s+1] {
		s, _ = slices.BinarySearch(p.first, id+1)
		s--
	}
	return s, int(id - p.first[s])
}

// Members returns the sensors whose first subregion is s, spares last.
func (p *Plan) Members(s int) []SensorID {
	ids := make([]SensorID, 0, p.Sensors[s]+p.Spares)
	for id := p.first[s]; id < p.first[s+1]; id++ {
		ids = append(ids, id)
	}
	for i := range p.Spares {
		ids = append(ids, SensorID(p.Enrolled()+s*p.Spares+i))
	}
	return ids
}

// CanBeIn reports whether the sensor exists and may take readings in subregion s.
func (p *Plan) CanBeIn(id SensorID, s int) bool {
	if !p.Exists(id) {
		return false
	}
	home, _ := p.Home(id)
	return p.Around(home).Contains(s)
}

// Kind returns what the sensor measures.
func (p *Plan) Kind(id SensorID) Kind { return Kind(1 - id&1) }

// SensorsOf counts the sensors of a kind that start in subregion s.
func (p *Plan) SensorsOf(s int, kind Kind) int {
	if p.Kind(p.first[s]) == kind {
		return (p.Sensors[s] + 1) / Kinds
	}
	return p.Sensors[s] / Kinds
}

// Scale returns the bands of what the sensor measures.
func (p *Plan) Scale(id SensorID) *Scale { return &p.Scales[p.Kind(id)] }

// Phase returns how far into each period the sensor measures. Golden-ratio
// steps spread any run of ids evenly over the period.
func (p *Plan) Phase(id SensorID) time.Duration {
	turn := uint64(uint32(id) * 0x9E3779B9)
	return time.Duration(turn*uint64(p.Period/time.Millisecond)>>32) * time.Millisecond
}

// PeriodStart returns when a period begins.
func (p *Plan) PeriodStart(n Period) Time { return p.Start.Add(time.Duration(n) * p.Period) }

// PeriodAt returns the period that holds t: -1 for any time before the start.
func (p *Plan) PeriodAt(t Time) Period {
	if t < p.Start {
		return -1
	}
	return Period(min(t.Sub(p.Start)/p.Period, MaxPeriods-1))
}

// TimeOf returns when the slot's reading is taken.
func (p *Plan) TimeOf(s Slot) Time { return p.PeriodStart(s.Period).Add(p.Phase(s.Sensor)) }

// LastDue returns the sensor's latest period due at or before t, or -1.
func (p *Plan) LastDue(id SensorID, t Time) Period { return p.PeriodAt(t.Add(-p.Phase(id))) }
