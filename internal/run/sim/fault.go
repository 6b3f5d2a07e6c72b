package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

// targets returns the processes that a fault strikes, in the order in which they start.
func (s *Simulation) targets(who scenario.Target) (struck []*process) {
	if who.Role == scenario.Cluster {
		return slices.Concat(s.processes[message.Radio], s.processes[message.Storage], s.processes[message.Control], s.processes[message.Gateway], s.processes[message.Sensors])
	}
	if who.Role != scenario.Site {
		return s.processes[who.Role][who.Index:][:1]
	}
	for _, c := range scenario.AtSite(s.Plan, who.Index) {
		struck = append(struck, s.processes[c.Role][c.Index])
	}
	return struck
}

// PutOff delays all that is still to happen to processes and their stores. It does not move faults in the field.
func (s *Simulation) PutOff(by time.Duration) { s.putOff += by }

// When returns the time of what the scenario has for a given one, as things stand.
func (s *Simulation) When(written time.Duration) time.Duration { return written + s.putOff }

func (s *Simulation) onSchedule(written time.Duration, event func()) {
	s.at(Start.Add(s.When(written)), func() {
		if s.Elapsed() < s.When(written) {
			s.onSchedule(written, event)
		} else {
			event()
		}
	})
}

// apply does one step of a scenario's timeline.
func (s *Simulation) apply(f scenario.Fault) {
	if f.Who.InField() {
		s.applyInField(f)
		return
	}
	for _, p := range s.targets(f.Who) {
		if p.absent {
			continue
		}
		switch f.What {
		case scenario.Rekey:
			p.rekey()
		case scenario.Move:
			p.move()
		}
		s.mustSuffer(p.faults.Suffer(context.Background(), f))
	}
}

// mustSuffer stops the run if a fault has failed. Like a cluster, it goes on past one that is refused.
func (p *part) mustSuffer(err error) {
	if err != nil && !errors.Is(err, fault.ErrRefused) {
		p.fail(err)
	}
}

func (p *process) revive() { p.mustSuffer(p.faults.Revive(context.Background())) }

func (s *Simulation) applyInField(f scenario.Fault) {
	s.changeSensors(func(now roster.Time, some *simulated.Sensors) { some.Tick(now) })
	if f.What == scenario.Revoke {
		s.RevokeSensor(roster.SensorID(f.Who.Index))
	} else if f.IsOrder() {
		for _, id := range f.Victims(s.Plan) {
			s.ActOnSensor(id, string(f.What))
		}
	}
}

// machine is a process as a fault.Machine.
type machine struct{ process *process }

func (m machine) Running() bool { return m.process.running || m.process.copying != nil }

func (m machine) Start(context.Context) error {
	m.process.start()
	return nil
}

func (m machine) Kill(unplugged bool) {
	p := m.process
	lost := p.buffered()
	if unplugged {
		p.unplugged, lost = true, max(lost, p.random.IntN(2)*p.disk.Unflushed())
	}
	p.stop(lost)
}

func (m machine) Settle(context.Context) error {
	p := m.process
	p.cpu, _ = p.faults.Troubles().Starvation()
	if h, ok := p.host.(interface{ retune() }); ok {
		h.retune()
	}
	if p.running {
		p.thaw()
	}
	return nil
}

func (m machine) Snapshot(context.Context) (err error) {
	p := m.process
	p.snapshot, p.credentials.snapshot = p.disk.Copy(0), p.credentials.kept
	if p.engine != nil {
		p.guard(func() { err = p.engine.snapshot() })
	}
	return err
}

func (m machine) HasSnapshot() bool { return m.process.snapshot != nil }

func (m machine) Wipe() error {
	p := m.process
	p.disk, p.credentials.kept = disk.NewMemory(), nil
	if p.engine != nil {
		return p.engine.wipe()
	}
	return nil
}

func (m machine) Rollback() error {
	p := m.process
	p.disk, p.credentials.kept = p.snapshot.Copy(0), p.credentials.snapshot
	p.rollbacks++
	if p.engine != nil {
		return p.engine.rollback()
	}
	return nil
}

func (m machine) Corrupt(f scenario.Fault) error {
	p := m.process
	harm, err := fault.Corrupt(f, p.engine.files, storeDir, p.random)
	if err == nil && p.sim.options.Log != nil {
		p.sim.options.Log.Info("harmed a store", "process", p.addr, "harm", harm)
	}
	return err
}
