package roster

import (
	"errors"
	"iter"
	"slices"
	"time"
)

// The roster is computed, not listed, so that no process holds a table that
// grows with the number of sensors.

// lot is a run of ids that gives each of some subregions the same number of sensors or spares.
type lot struct {
	first SensorID
	homes Span
	each  int
	spare bool
	// earlier is how many spares its homes had before it.
	earlier int
	// from is its first period, and end the levee's last subregion then.
	from Period
	end  int
}

func (l *lot) firstOf(home int) SensorID { return l.first + SensorID((home-l.homes.First)*l.each) }

// numberSensors gives out the ids: to the first sensors, to their spares, and then step by step to what has been added.
func (p *Plan) numberSensors() error {
	subregions, spares := p.Subregions(), p.Spares
	for _, g := range p.Growth {
		subregions, spares = subregions-g.Subregions, spares-g.Spares
		if g.Subregions < 0 || g.Spares < 0 || g.From < 0 || subregions < 2 || spares < 0 {
			return errors.New("the steps of growth do not lead to this roster")
		}
	}
	p.first = make([]SensorID, subregions+1)
	for s, n := range p.Sensors[:subregions] {
		p.first[s+1] = p.first[s] + SensorID(n)
	}
	next := p.first[subregions]
	add := func(l lot) {
		if l.first, l.end = next, subregions-1; l.each*l.homes.Len() > 0 {
			p.lots, next = append(p.lots, l), l.firstOf(l.homes.Last+1)
		}
	}
	add(lot{homes: Span{0, subregions - 1}, each: spares, spare: true})
	for _, g := range p.Growth {
		added := Span{subregions, subregions + g.Subregions - 1}
		if subregions += g.Subregions; slices.ContainsFunc(p.Sensors[added.First:subregions], func(n int) bool { return n != g.Sensors }) {
			return errors.New("the steps of growth do not lead to this roster")
		}
		add(lot{homes: added, each: g.Sensors, from: g.From})
		add(lot{homes: added, each: spares, spare: true, from: g.From})
		add(lot{homes: Span{0, subregions - 1}, each: g.Spares, spare: true, earlier: spares, from: g.From})
		spares += g.Spares
	}
	return nil
}

// lotOf returns nil for one of the first sensors.
func (p *Plan) lotOf(id SensorID) *lot {
	if id < p.first[len(p.first)-1] {
		return nil
	}
	for i := len(p.lots) - 1; i >= 0; i-- {
		if id >= p.lots[i].first {
			return &p.lots[i]
		}
	}
	return nil
}

// Enrolled returns how many sensors are not spares.
func (p *Plan) Enrolled() int { return p.IDs() - p.Spares*p.Subregions() }

// IDs returns how many sensors and spares there are. Their ids count from 0.
func (p *Plan) IDs() int {
	if len(p.lots) == 0 {
		return int(p.first[len(p.first)-1])
	}
	last := &p.lots[len(p.lots)-1]
	return int(last.firstOf(last.homes.Last + 1))
}

// Exists reports whether the id is in the roster, as a sensor or a spare.
func (p *Plan) Exists(id SensorID) bool { return id < p.first[len(p.first)-1] || int(id) < p.IDs() }

// Spare reports whether the sensor owes nothing until it is enrolled.
func (p *Plan) Spare(id SensorID) bool {
	l := p.lotOf(id)
	return l != nil && l.spare
}

// FirstPeriod returns the period before which a sensor has no slot.
func (p *Plan) FirstPeriod(id SensorID) Period {
	if l := p.lotOf(id); l != nil {
		return l.from
	}
	return 0
}

// Home returns an existing sensor's first subregion, and its index among
// that subregion's Members.
func (p *Plan) Home(id SensorID) (subregion, member int) {
	if l := p.lotOf(id); l != nil {
		n := int(id - l.first)
		if subregion, member = l.homes.First+n/l.each, n%l.each; l.spare {
			member += p.Sensors[subregion] + l.earlier
		}
		return subregion, member
	}
	s := min(int(id)/p.Sensors[0], len(p.first)-2) // right when subregions are of one size
	if id < p.first[s] || id >= p.first[s+1] {
		s, _ = slices.BinarySearch(p.first, id+1)
		s--
	}
	return s, int(id - p.first[s])
}

// Runs yields the ids of some subregions' sensors and spares as runs, each by its first id and its length, in order.
func (p *Plan) Runs(homes Span) iter.Seq2[SensorID, int] {
	return func(yield func(SensorID, int) bool) {
		if end := min(homes.Last+1, len(p.first)-1); homes.First < end && !yield(p.first[homes.First], int(p.first[end]-p.first[homes.First])) {
			return
		}
		for i := range p.lots {
			l := &p.lots[i]
			if both := (Span{max(homes.First, l.homes.First), min(homes.Last, l.homes.Last)}); both.Len() > 0 && !yield(l.firstOf(both.First), both.Len()*l.each) {
				return
			}
		}
	}
}

// Members returns the sensors whose first subregion is s, spares last. Growth only adds to the end of it.
func (p *Plan) Members(s int) []SensorID {
	ids := make([]SensorID, 0, p.Sensors[s]+p.Spares)
	for first, count := range p.Runs(Span{s, s}) {
		for i := range SensorID(count) {
			ids = append(ids, first+i)
		}
	}
	return ids
}

// Territory returns the subregions that an existing sensor may take readings in:
// those within its reach that there were when it was added.
func (p *Plan) Territory(id SensorID) Span {
	home, _ := p.Home(id)
	around := p.Around(home)
	return Span{around.First, min(p.endFor(id), around.Last)}
}

// LeveeOf returns an existing sensor's levee, as it was when the sensor was added.
func (p *Plan) LeveeOf(id SensorID) Span {
	home, _ := p.Home(id)
	levee := p.Levee(home)
	return Span{levee.First, min(p.endFor(id), levee.Last)}
}

// endFor returns the network's last subregion at the time that a sensor was added.
func (p *Plan) endFor(id SensorID) int {
	if l := p.lotOf(id); l != nil {
		return l.end
	}
	return len(p.first) - 2
}

// CanBeIn reports whether the sensor exists and may take readings in subregion s.
func (p *Plan) CanBeIn(id SensorID, s int) bool { return p.Exists(id) && p.Territory(id).Contains(s) }

// Allows reports whether the roster has the slot, and lets its reading be taken in subregion s.
func (p *Plan) Allows(slot Slot, s int) bool {
	return p.CanBeIn(slot.Sensor, s) && slot.Period >= p.FirstPeriod(slot.Sensor) && slot.Period < p.End()
}

// Kind returns what the sensor measures.
func (p *Plan) Kind(id SensorID) Kind { return Kind(1 - id&1) }

// SensorsOf counts the sensors of a kind that start in subregion s.
func (p *Plan) SensorsOf(s int, kind Kind) int {
	for first := range p.Runs(Span{s, s}) {
		if p.Kind(first) == kind {
			return (p.Sensors[s] + 1) / Kinds
		}
		break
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

// End returns the first period after the network's Lifetime.
func (p *Plan) End() Period { return Period(Lifetime/p.Period) + 1 }

// PeriodStart returns when a period begins. Those after the End count as that one, since a Time could not hold them.
func (p *Plan) PeriodStart(n Period) Time {
	if n > NarrowPeriods {
		n = min(n, p.End())
	}
	return p.Start.Add(time.Duration(n) * p.Period)
}

// PeriodAt returns the period that holds t: -1 for any time before the start.
func (p *Plan) PeriodAt(t Time) Period {
	if t < p.Start {
		return -1
	}
	return Period(min(t.Sub(p.Start), Lifetime) / p.Period)
}

// TimeOf returns when the slot's reading is taken.
func (p *Plan) TimeOf(s Slot) Time { return p.PeriodStart(s.Period).Add(p.Phase(s.Sensor)) }

// WatermarkAt returns the time up to which answers account for every slot. It
// follows from the control center's clock alone.
func (p *Plan) WatermarkAt(now Time) Time {
	t := now.Add(-p.Lag)
	return t - t%Time(time.Millisecond)
}

// LastDue returns the sensor's latest period due at or before t, or -1.
func (p *Plan) LastDue(id SensorID, t Time) Period { return p.PeriodAt(t.Add(-p.Phase(id))) }
