package sim

import (
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/simulated"
)

// sensorsHost runs the sensors of one zone. They lose their memory when it stops, but not their flash.
// It is in the conductor's part if they are in several.
type sensorsHost struct {
	*process
	chips simulated.Chips
	// groups has the sensors that it began with, and then each lot that was given keys later, part by part. keyed counts the steps of growth among them.
	groups []*simulated.Sensors
	keyed  int
	// cuts is what faults in the field add to the radio process's.
	cuts map[transceiver.Addr]radiosim.Cut
	// pausable is set if the process can ever hold its sensors up. Only then do
	// their calls, which are the hot path, go through it.
	pausable bool
	// plugs has the sensors that are on, if so.
	plugs map[transceiver.Addr]*plug
}

// plug drops the calls that have waited for a sensor that is switched off meanwhile.
type plug struct{ transceiver.Station }

type switchedOff struct{}

func (switchedOff) Wake(roster.Time)                          {}
func (switchedOff) Hear(roster.Time, transceiver.Frame)       {}
func (switchedOff) Sent(roster.Time, transceiver.Frame, bool) {}

// sensors yields each of the host's, with its part.
func (h *sensorsHost) sensors(yield func(*part, roster.SensorID) bool) {
	for home := range h.faults.Serves.All {
		for _, id := range h.sim.Plan.Members(home) {
			if !yield(h.sim.partOf(home), id) {
				return
			}
		}
	}
}

func (h *sensorsHost) open() (message.Node, error) {
	h.pausable = pausesSensors(h.sim.scenario)
	if h.chips == nil {
		h.chips = simulated.ChipsInMemory()
	}
	h.cuts, h.plugs = map[transceiver.Addr]radiosim.Cut{}, map[transceiver.Addr]*plug{}
	h.retuneRadios()
	h.groups, h.keyed = nil, -1
	h.addKeyed()
	return nil, nil
}

// addKeyed switches on the sensors that have been given keys since it last looked.
func (h *sensorsHost) addKeyed() {
	s, before := h.sim, h.keyed
	h.keyed = s.keyed()
	lots := map[*part][]roster.SensorID{}
	for in, id := range h.sensors {
		if steps := len(s.Plan.Knowing(id).Growth); before < steps && steps <= h.keyed {
			lots[in] = append(lots[in], id)
		}
	}
	for _, stretch := range s.stretches() {
		in := s.partOf(stretch.First)
		if lots[in] == nil {
			continue
		}
		group := in.world.Sensors(lots[in], func(id roster.SensorID) keys.Sensor {
			own := in.authority.Sensor(s.Plan, id)
			own.Growth = s.notices
			return own
		}, h.chips, air{h, in.medium})
		h.groups = append(h.groups, group)
		group.Start(h.now)
	}
}

func (h *sensorsHost) close() {
	for in, id := range h.sensors {
		in.medium.Detach(transceiver.OfSensor(id))
	}
}

// changeSensors does something to the sensors of each process that runs.
func (s *Simulation) changeSensors(do func(roster.Time, *simulated.Sensors)) {
	for _, h := range s.sensors {
		if h.running {
			h.do(func() {
				for _, group := range h.groups {
					do(h.now, group)
				}
			})
		}
	}
}

func (h *sensorsHost) retuneRadios() {
	for in, id := range h.sensors {
		air{h, in.medium}.retune(transceiver.OfSensor(id))
	}
}

// air is the simulated.Air of a host's sensors in one part.
type air struct {
	host *sensorsHost
	*radiosim.Medium
}

func (a air) retune(addr transceiver.Addr) {
	h := a.host
	a.Medium.SetCut(addr, h.cuts[addr]|radioHost{h.sim.processes[message.Radio][h.addr.Index]}.cut())
}

func (a air) Attach(now roster.Time, addr transceiver.Addr, station transceiver.Station) {
	if h := a.host; h.pausable {
		h.unplug(addr)
		h.plugs[addr] = &plug{station}
		station = hosted{h.process, h.plugs[addr]}
	}
	a.Medium.Attach(now, addr, station)
}

func (a air) Detach(addr transceiver.Addr) {
	a.host.unplug(addr)
	a.Medium.Detach(addr)
}

func (a air) SetCut(addr transceiver.Addr, cut radiosim.Cut) {
	a.host.cuts[addr] = cut
	a.retune(addr)
}

func (h *sensorsHost) unplug(addr transceiver.Addr) {
	if p := h.plugs[addr]; p != nil {
		p.Station = switchedOff{}
	}
}

// runOut tells a sensor's process that its battery is flat.
func (p *part) runOut(_ roster.Time, id roster.SensorID) {
	s := p.sim
	p.tell(func() {
		s.after(0, func() { s.changeSensors(func(now roster.Time, some *simulated.Sensors) { some.RunOut(now, id) }) })
	})
}

// Drawn returns the charge that each sensor has used so far, in mA s.
func (s *Simulation) Drawn() map[roster.SensorID]float64 {
	all := map[roster.SensorID]float64{}
	for id := range roster.SensorID(s.Plan.Enrolled()) {
		home, _ := s.Plan.Home(id)
		all[id] = s.partOf(home).medium.Drawn(id)
	}
	return all
}
