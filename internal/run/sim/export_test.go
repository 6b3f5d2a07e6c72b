package sim

import (
	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
)

// SendTo is Send for a client that stays with one control process.
func (s *Simulation) SendTo(control int, q api.Query, done func(*loadgen.Exchange)) {
	s.askAt(s.controls[control], loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) {
		s.checker.Exchange(x)
		done(x)
	})
}
