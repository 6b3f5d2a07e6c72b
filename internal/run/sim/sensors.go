package sim

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

// sensorsHost runs the sensors of one zone, and is their simulated.Air. They lose
// their memory when it stops, but not their flash.
type sensorsHost struct {
	*process
	chips simulated.Chips
	// groups has the sensors that it began with, and then each lot that was given keys later. keyed counts the steps of growth among them.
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

func (h *sensorsHost) ids() (ids []roster.SensorID) {
	for home := range h.faults.Serves.All {
		ids = append(ids, h.sim.Plan.Members(home)...)
	}
	return ids
}

func (h *sensorsHost) open() (message.Node, error) {
	h.pausable = slices.ContainsFunc(h.sim.scenario.Faults, func(f scenario.Fault) bool {
		return f.What == scenario.Pause && f.Who.Role == scenario.Sensors
	})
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
	ids := slices.DeleteFunc(h.ids(), func(id roster.SensorID) bool {
		steps := len(s.Plan.Knowing(id).Growth)
		return steps <= before || steps > h.keyed
	})
	group := s.world.Sensors(ids, func(id roster.SensorID) keys.Sensor {
		own := s.authority.Sensor(s.Plan, id)
		own.Growth = s.notices
		return own
	}, h.chips, h)
	h.groups = append(h.groups, group)
	group.Start(s.now)
}

func (h *sensorsHost) close() {
	for _, id := range h.ids() {
		h.sim.medium.Detach(transceiver.OfSensor(id))
	}
}

// changeSensors does something to the sensors of each process that runs.
func (s *Simulation) changeSensors(do func(*simulated.Sensors)) {
	for _, h := range s.sensors {
		if h.running {
			h.do(func() {
				for _, group := range h.groups {
					do(group)
				}
			})
		}
	}
}

func (h *sensorsHost) retuneRadios() {
	for _, id := range h.ids() {
		h.retuneRadio(transceiver.OfSensor(id))
	}
}

func (h *sensorsHost) retuneRadio(addr transceiver.Addr) {
	h.sim.medium.SetCut(addr, h.cuts[addr]|radioHost{h.sim.processes[message.Radio][h.addr.Index]}.cut())
}

func (h *sensorsHost) Port(addr transceiver.Addr) transceiver.Port { return h.sim.medium.Port(addr) }

func (h *sensorsHost) Attach(now roster.Time, addr transceiver.Addr, station transceiver.Station) {
	if h.pausable {
		h.unplug(addr)
		h.plugs[addr] = &plug{station}
		station = hosted{h.process, h.plugs[addr]}
	}
	h.sim.medium.Attach(now, addr, station)
}

func (h *sensorsHost) Detach(addr transceiver.Addr) {
	h.unplug(addr)
	h.sim.medium.Detach(addr)
}

func (h *sensorsHost) unplug(addr transceiver.Addr) {
	if p := h.plugs[addr]; p != nil {
		p.Station = switchedOff{}
	}
}

func (h *sensorsHost) UseFlash(addr transceiver.Addr, d time.Duration) {
	h.sim.medium.UseFlash(addr, d)
}

func (h *sensorsHost) SetCut(addr transceiver.Addr, cut radiosim.Cut) {
	h.cuts[addr] = cut
	h.retuneRadio(addr)
}

// runOut tells a sensor's process that its battery is flat.
func (s *Simulation) runOut(_ roster.Time, id roster.SensorID) {
	s.after(0, func() { s.changeSensors(func(some *simulated.Sensors) { some.RunOut(s.now, id) }) })
}

// Drawn returns the charge that each sensor has used so far, in mA s.
func (s *Simulation) Drawn() map[roster.SensorID]float64 {
	all := map[roster.SensorID]float64{}
	for id := range roster.SensorID(s.Plan.Enrolled()) {
		all[id] = s.medium.Drawn(id)
	}
	return all
}
