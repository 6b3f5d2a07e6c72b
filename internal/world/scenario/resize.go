package scenario

import (
	"maps"
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
)

// apart is the distance at which events in two subregions cannot touch the
// same storage node or sensor.
const apart = 3

// Resize changes the number of subregions of a checked Scenario. Its events
// stay where they are if they all fit, and are otherwise scaled down together.
func (s *Scenario) Resize(subregions int) error {
	if err := checkSubregions(subregions); err != nil {
		return err
	}
	before, err := s.Plan(0)
	if err != nil {
		return err
	}
	s.Layout.Subregions = subregions
	s.Layout.fitDistricts(before)
	s.Layout.fitBreaks(before.Subregions())
	m := &mapping{from: before.Subregions(), to: subregions}
	if landmarks := s.landmarks(before); s.furthest(landmarks) >= subregions {
		m.shrink(landmarks, s.patterned())
	}
	for _, p := range s.places() {
		*p = p.Move(m.moveAll)
	}
	for i := range s.Radio.Squalls {
		q := &s.Radio.Squalls[i]
		q.First, q.Last = m.moveRun(q.First, q.Last)
	}
	hot := m.moveAll(s.Queries.Hot)
	s.Queries.Rescale(m.move)
	s.Queries.Hot = hot

	after, err := s.Plan(0)
	if err != nil {
		return err
	}
	for i := range s.Faults {
		s.Faults[i].Who = m.moveTarget(s.Faults[i].Who, before, after)
	}
	for i := range s.Values.Spikes {
		spike := &s.Values.Spikes[i]
		spike.Sensor = m.moveTarget(Target{Role: Sensor, Index: spike.Sensor}, before, after).Index
	}
	for i := range s.Values.Boils {
		boil := &s.Values.Boils[i]
		was := before.SubregionAt(boil.KM * 1000)
		boil.KM = math.Round(boil.KM*1e6+float64(m.move(was)-was)*before.Length*1000) / 1e6
	}
	return nil
}

// fitBreaks scales the breaks down together, if the last levee has just become too short. It drops those that then leave one too short.
func (l *Layout) fitBreaks(before int) {
	if len(l.Breaks) == 0 || slices.Max(l.Breaks) <= l.Subregions-roster.ShortestLevee {
		return
	}
	var kept []int
	last := 0
	for _, s := range l.Breaks {
		if s = s * l.Subregions / before; s >= last+roster.ShortestLevee && s <= l.Subregions-roster.ShortestLevee {
			kept, last = append(kept, s), s
		}
	}
	l.Breaks = kept
}

// furthest returns the highest subregion that an event names.
func (s *Scenario) furthest(landmarks []int) int {
	named := slices.Concat([]int{0}, landmarks, s.Queries.Hot)
	for _, p := range s.places() {
		named = append(named, p.Listed()...)
	}
	for _, f := range s.Faults {
		if f.Who.More > 0 {
			named = append(named, f.Who.Last())
		}
	}
	for _, q := range s.Radio.Squalls {
		named = append(named, q.Last)
	}
	for _, b := range s.Queries.Bursts {
		named = append(named, b.Subregion)
	}
	return slices.Max(named)
}

// patterned marks the subregions that a pattern of attackers strikes.
func (s *Scenario) patterned() []bool {
	struck := make([]bool, s.Layout.Subregions)
	for _, a := range s.Attackers {
		if a.Subregions.Listed() == nil {
			for _, sub := range a.Subregions.In(len(struck)) {
				struck[sub] = true
			}
		}
	}
	return struck
}

func (s *Scenario) places() []*field.Subregions {
	places := s.Values.Places()
	for i := range s.Layout.Sizes {
		places = append(places, &s.Layout.Sizes[i].Subregions)
	}
	for i := range s.Layout.Stretches {
		places = append(places, &s.Layout.Stretches[i].Subregions)
	}
	for i := range s.Danger {
		places = append(places, &s.Danger[i].Subregions)
	}
	for i := range s.Attackers {
		places = append(places, &s.Attackers[i].Subregions)
	}
	for i := range s.Hints {
		places = append(places, &s.Hints[i].Subregions)
	}
	for i := range s.Deployment.Backhaul.List {
		places = append(places, &s.Deployment.Backhaul.List[i].Subregions)
	}
	return places
}

// landmarks returns the subregions that events single out, ascending.
func (s *Scenario) landmarks(plan *roster.Plan) []int {
	marks := map[int]bool{}
	for _, p := range s.places() {
		for first, last := range runs(p.Listed()) {
			if first == last {
				marks[first] = true
			}
		}
	}
	for _, f := range s.Faults {
		switch f.Who.Role {
		case Storage, Subregion:
			if f.Who.More == 0 {
				marks[f.Who.Index] = true
			}
		case Sensor:
			home, _ := plan.Home(roster.SensorID(f.Who.Index))
			marks[home] = true
		default:
		}
	}
	for _, boil := range s.Values.Boils {
		marks[plan.SubregionAt(boil.KM*1000)] = true
	}
	for _, spike := range s.Values.Spikes {
		home, _ := plan.Home(roster.SensorID(spike.Sensor))
		marks[home] = true
	}
	return slices.Sorted(maps.Keys(marks))
}

// runs yields the first and last of each run of consecutive numbers.
func runs(ascending []int) func(yield func(first, last int) bool) {
	return func(yield func(first, last int) bool) {
		for i := 0; i < len(ascending); i++ {
			first := ascending[i]
			for i+1 < len(ascending) && ascending[i+1] == ascending[i]+1 {
				i++
			}
			if !yield(first, ascending[i]) {
				return
			}
		}
	}
}

// mapping takes a network's subregions to those of another size. Until shrink
// is called, they keep their numbers.
type mapping struct {
	from, to int
	moved    map[int]int
}

// shrink moves subregions in proportion. That alone would pile separate events
// onto one node, so landmarks keep their distance as far as there is room.
func (m *mapping) shrink(landmarks []int, busy []bool) {
	from, to := m.from, m.to
	m.moved = map[int]int{}
	taken := make([]bool, to)
	for i, mark := range landmarks {
		want, room := mark*to/from, apart
		if mark < apart {
			want = min(mark, to-1) // the levee's start is a landmark too
		}
		if i > 0 && mark-landmarks[i-1] < apart {
			room = mark - landmarks[i-1]
			want = min(m.moved[landmarks[i-1]]+room, to-1)
		}
		if m.moved[mark] = nearestFree(taken, busy, want, room); mark == from-1 && !taken[to-1] {
			m.moved[mark] = to - 1 // and so is its end
		}
		taken[m.moved[mark]] = true
	}
}

// nearestFree returns the subregion nearest to want that is not busy, and is
// room away from all that are taken. It settles for less room if it must.
func nearestFree(taken, busy []bool, want, room int) int {
	for ; room > 0; room-- {
		for d := range len(taken) {
			for _, s := range [...]int{want + d, want - d} {
				if s >= 0 && s < len(taken) && (!busy[s] || s == want && s < apart) && !slices.Contains(taken[max(0, s-room+1):min(len(taken), s+room)], true) {
					return s
				}
			}
		}
	}
	return want
}

func (m *mapping) move(s int) int {
	if m.moved == nil {
		return min(s, m.to-1)
	}
	if moved, ok := m.moved[s]; ok {
		return moved
	}
	return s * m.to / m.from
}

// moveRun returns the shortest run that holds all that the old one held.
func (m *mapping) moveRun(first, last int) (int, int) {
	low, high := m.move(first), m.move(first)
	for s := first; s <= last; s++ {
		low, high = min(low, m.move(s)), max(high, m.move(s))
	}
	return low, high
}

func (m *mapping) moveAll(subregions []int) []int {
	var moved []int
	for first, last := range runs(field.ListOf(subregions...).Listed()) {
		first, last = m.moveRun(first, last)
		for s := range (roster.Span{First: first, Last: last}).All {
			moved = append(moved, s)
		}
	}
	return field.ListOf(moved...).Listed()
}

func (m *mapping) moveTarget(t Target, before, after *roster.Plan) Target {
	switch t.Role {
	case Storage, Subregion:
		first, last := m.moveRun(t.Index, t.Last())
		t.Index, t.More = first, last-first
	case Sensor:
		home, member := before.Home(roster.SensorID(t.Index))
		members := after.Members(m.move(home))
		if before.Spare(roster.SensorID(t.Index)) {
			t.Index = int(members[len(members)-before.Spares+member-before.Sensors[home]])
		} else {
			t.Index = int(members[member%(len(members)-after.Spares)])
		}
	case Control:
		shard := after.ShardOf(m.move(before.Owned(t.Index).First))
		t.Index = shard*after.Replicas + t.Index%before.Replicas
	case Radio, Sensors: // a smaller levee has fewer of these processes
		t.Index = t.Index * min(m.to, m.from) / m.from
	default: // a site and the cluster have no place along the levee
	}
	return t
}
