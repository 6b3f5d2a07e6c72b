package simulated

import (
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/world/agenda"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// Air is where sensors are switched on and off: a radiosim.Medium, or the way to one.
type Air interface {
	Port(transceiver.Addr) transceiver.Port
	Attach(now roster.Time, addr transceiver.Addr, s transceiver.Station)
	Detach(transceiver.Addr)
	SetCut(transceiver.Addr, radiosim.Cut)
	UseFlash(transceiver.Addr, time.Duration)
}

// Sensors is the sensors of one run of a process, and what faults in the field
// do to them. Its host serialises the calls with those on the sensors, and calls
// Tick at Due.
type Sensors struct {
	world *World
	air   Air
	keys  func(roster.SensorID) keys.Sensor
	ids   []roster.SensorID
	state map[roster.SensorID]*sensorState
	// chips are what each sensor keeps through a reboot.
	chips map[roster.SensorID]flash.Chip
	// steps are the faults and repairs still to come.
	steps agenda.Queue[step]
}

type step struct {
	id   roster.SensorID
	what scenario.Action
}

type sensorState struct {
	// shelved is set for a spare that nobody has put in the field.
	shelved, dead, stranded bool
	// boots counts the times that it has lost its memory.
	boots int
}

func (s sensorState) on() bool { return !s.shelved && !s.dead }

func (s sensorState) after(what scenario.Action) sensorState {
	switch what {
	case scenario.Kill, scenario.Retire:
		s.dead = true
		s.boots++
	case scenario.Restart:
		s.shelved, s.dead = false, false
		s.boots++
	case scenario.Enroll:
		s.shelved, s.dead = false, false
	case install:
		s.shelved = false
	case scenario.Strand, scenario.Heal:
		s.stranded = what == scenario.Strand
	}
	return s
}

// install puts a spare in the field. Unlike scenario.Enroll it revives nothing.
const install scenario.Action = "install"

// Sensors prepares some sensors, with the scenario's faults. They are off until Start.
func (w *World) Sensors(ids []roster.SensorID, own func(roster.SensorID) keys.Sensor, chips Chips, on Air) *Sensors {
	s := &Sensors{world: w, air: on, keys: own, ids: ids, state: make(map[roster.SensorID]*sensorState, len(ids)),
		chips: make(map[roster.SensorID]flash.Chip, len(ids))}
	for _, id := range ids {
		s.chips[id] = &meteredChip{chips(id, w.flashSize), on, transceiver.OfSensor(id)}
		s.state[id] = &sensorState{shelved: w.Plan.Spare(id) && !flash.Installed(s.chips[id])}
	}
	for _, f := range w.timeline {
		s.Schedule(f)
	}
	return s
}

// Schedule adds a fault or a repair, for the sensors here that it strikes.
func (s *Sensors) Schedule(f scenario.Fault) {
	for _, id := range f.Victims(s.world.Plan) {
		if s.state[id] != nil && !f.OrderOnly && f.What != scenario.Revoke {
			s.steps.Add(s.world.present.Add(f.At), step{id, f.What})
		}
	}
}

// Install switches on a spare that an operator has enrolled, as the crew would
// who put it in the field. It stays there when the process restarts. Install may be repeated.
func (s *Sensors) Install(now roster.Time, id roster.SensorID) {
	if state := s.state[id]; state != nil && state.shelved {
		flash.MarkInstalled(s.chips[id])
		s.take(now, step{id, install})
	}
}

// RunOut kills a sensor whose battery is flat.
func (s *Sensors) RunOut(now roster.Time, id roster.SensorID) {
	if s.state[id] != nil {
		s.take(now, step{id, scenario.Kill})
	}
}

// Start switches on the sensors that the faults until now leave alive.
func (s *Sensors) Start(now roster.Time) {
	struck := map[roster.SensorID]bool{}
	for s.steps.Due() <= now {
		_, next := s.steps.Pop()
		*s.state[next.id], struck[next.id] = s.state[next.id].after(next.what), true
	}
	for _, id := range s.ids {
		if struck[id] {
			// The process that ran this sensor before may have missed any of those steps.
			s.record(now, id, truth.Repair, "")
		}
		s.change(now, id, sensorState{shelved: true})
	}
}

// Due returns when the next fault or repair comes.
func (s *Sensors) Due() roster.Time { return s.steps.Due() }

// Tick does those that have come.
func (s *Sensors) Tick(now roster.Time) {
	for s.steps.Due() <= now {
		_, next := s.steps.Pop()
		s.take(now, next)
	}
}

func (s *Sensors) take(now roster.Time, next step) {
	was := *s.state[next.id]
	*s.state[next.id] = was.after(next.what)
	s.change(now, next.id, was)
}

// The names in the truth log of a sensor's faults, beside truth.Dead.
const (
	rebooting = "reboot"
	stranded  = "stranded"
)

// change brings the air and the truth log from an earlier state to the present one.
func (s *Sensors) change(now roster.Time, id roster.SensorID, was sensorState) {
	is, addr := *s.state[id], transceiver.OfSensor(id)
	s.recordChange(now, id, truth.Dead, was.dead, is.dead)
	s.recordChange(now, id, stranded, was.stranded, is.stranded)
	if is.stranded && !was.stranded {
		s.air.SetCut(addr, radiosim.Severed)
	} else if was.stranded && !is.stranded {
		s.air.SetCut(addr, 0)
	}
	reboots := was.on() && is.on() && was.boots != is.boots
	if reboots {
		s.record(now, id, truth.Fault, rebooting)
		s.record(now, id, truth.Repair, rebooting)
	}
	if was.on() && (reboots || !is.on()) {
		s.air.Detach(addr)
	}
	if is.on() && (reboots || !was.on()) {
		s.air.Attach(now, addr, s.world.sensor(id, s.keys(id), s.air.Port(addr), s.chips[id], is.boots))
	}
}

func (s *Sensors) recordChange(now roster.Time, id roster.SensorID, what string, was, is bool) {
	if is && !was {
		s.record(now, id, truth.Fault, what)
	} else if was && !is {
		s.record(now, id, truth.Repair, what)
	}
}

func (s *Sensors) record(now roster.Time, id roster.SensorID, event, what string) {
	if w := s.world; w.truth != nil {
		w.truth.Record(truth.Event{
			Event: event, What: what, Who: message.SensorName(id),
			Subregion: w.Plan.SubregionAt(w.Field.Locate(id, now).X), At: now.Stamp(),
		})
	}
}
