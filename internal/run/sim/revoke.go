package sim

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// RevokeSensor has an operator revoke a sensor, and repeat that until a storage node has it too.
func (s *Simulation) RevokeSensor(id roster.SensorID) {
	home, _ := s.Plan.Home(id)
	settled := false
	var try func()
	try = func() {
		if settled {
			return
		}
		s.after(actAgainAfter, try)
		s.turn++
		h := s.replica(s.Plan.ShardOf(home))
		if h == nil {
			return
		}
		h.do(func() {
			asked := api.Action{At: h.time().Stamp(), What: api.VerbRevoke, Subject: string(message.SensorName(id)), By: operatorName}
			h.control.RevokeSensor(h.time(), id, asked, func(a api.Action, err error) {
				if err != nil {
					return
				}
				h.tell(func() { s.Checker().Action(a) })
				state := h.control.Revisions.State()
				h.laterAlone(time.Second, h.life, func() {
					settled = h.control.Spread(state)
					if settled && s.options.Confirmed != nil {
						s.options.Confirmed(home, a)
					}
				})
			})
		})
	}
	try()
}
