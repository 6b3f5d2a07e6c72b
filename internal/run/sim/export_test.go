package sim

import (
	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/node/alarm"
)

// SendTo is Send for a client that stays with one control process.
func (s *Simulation) SendTo(control int, q api.Query, done func(*loadgen.Exchange)) {
	s.askAt(s.controls[control], loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) {
		s.checker.Exchange(x)
		done(x)
	})
}

// AlarmsOf returns one control process's own, which it lists whatever its clock.
func (s *Simulation) AlarmsOf(control int) []api.Alarm {
	return alarm.Group(s.controls[control].control.Episodes())
}
