package sim

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/world/scenario"
)

// SendTo is Send for a client that stays with one control process.
func (s *Simulation) SendTo(control int, q api.Query, done func(*loadgen.Exchange)) {
	s.askAt(s.controls[control], loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) {
		s.Checker().Exchange(x)
		done(x)
	})
}

// RosterOf returns one control process's list of sensors, and its status of their homes.
func (s *Simulation) RosterOf(control int) (sensors []api.Sensor, nodes []api.Node) {
	h := s.controls[control]
	nodes = h.control.Nodes(h.time())
	for _, n := range nodes {
		sensors = append(sensors, h.control.Sensors(h.time(), n.Subregion)...)
	}
	return sensors, nodes
}

// AlarmsOf returns one control process's own, which it lists whatever its clock.
func (s *Simulation) AlarmsOf(control int) []api.Alarm {
	return alarm.Group(s.controls[control].control.Episodes())
}

// Copies returns how many disks a control process has had from a replica, and whether one is on its way.
func (s *Simulation) Copies(control int) (int, bool) {
	return s.controls[control].copies, s.controls[control].copying != nil
}

var Begin = begin

// Edition returns how many changes of the plan have been signed.
func (s *Simulation) Edition() int { return s.signed.Edition() }

// JudgedAt says how far a control process has judged a subregion's readings of some time since the start.
func (s *Simulation) JudgedAt(c, subregion int, until time.Duration) control.Judged {
	h := s.controls[c]
	return h.control.JudgedIn(h.time(), []int{subregion}, Start, Start.Add(until))[0]
}

// RecordsInDoubt returns the subregions of which a control process would mark a list.
func (s *Simulation) RecordsInDoubt(c int) []int {
	return s.controls[c].control.RecordsInDoubt(slices.Collect(s.Plan.Owned(c).All))
}

// StandbysDialled returns those with which a storage node keeps a link.
func (s *Simulation) StandbysDialled(n int) []int { return s.storage[n].standbys }

// Suffer brings a fault about now.
func (s *Simulation) Suffer(f scenario.Fault) { s.apply(f) }
