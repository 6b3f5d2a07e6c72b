package sim

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/standby"
)

// All of a simulation's standbys share one machine, and so one part.

// turn is one standby's way to the turns at waking.
type turn struct{ host *controlHost }

func (t turn) Take() bool {
	p := t.host.part
	if len(p.waking) == standby.TurnsAtOnce {
		return false
	}
	p.waking = append(p.waking, t.host)
	return true
}

func (t turn) Give() {
	p := t.host.part
	p.waking = slices.DeleteFunc(p.waking, func(h *controlHost) bool { return h == t.host })
}

// dialStandbys has a storage node keep links with just these.
func (p *process) dialStandbys(wanted []int) {
	before := p.standbys
	p.standbys = wanted
	for _, c := range wanted {
		if !slices.Contains(before, c) {
			p.dial(p.sim.controls[c].process, 0)
		}
	}
	for _, c := range before {
		if s := p.sides[message.ControlAddr(c)]; s != nil && !slices.Contains(wanted, c) {
			p.later(0, p.life, func() { p.do(s.close) })
		}
	}
}

// wants reports whether the process still has a reason to call a control process.
func (p *process) wants(control int) bool {
	if p.addr.Role == message.Storage && p.plan.IsStandby(control) {
		return slices.Contains(p.standbys, control)
	}
	return p.plan.HasControl(control)
}

// standbyOf returns a shard's standby if that is serving, and otherwise nil.
func (s *Simulation) standbyOf(shard int) *controlHost {
	if c, found := s.signed.StandbyOf(shard); found && s.controls[c].serving() {
		return s.controls[c]
	}
	return nil
}

// Views returns how many numbers Observe takes: one for each replica, and one more while a standby is serving.
func (s *Simulation) Views() int {
	if slices.ContainsFunc(s.signed.Standbys(), func(c int) bool { return s.controls[c].serving() }) {
		return s.signed.Replicas + 1
	}
	return s.signed.Replicas
}

// Awake returns the standbys that are running, and not asleep.
func (s *Simulation) Awake() []int {
	return slices.DeleteFunc(s.signed.Standbys(), func(c int) bool { return !s.controls[c].running || s.controls[c].control.Asleep() })
}
