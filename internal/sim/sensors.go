package sim

import (
	"slices"

	"example.com/levee/internal/air"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/medium"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/rig"
	"example.com/levee/internal/scenario"
)

// sensorsHost runs the sensors of one stretch, and is their rig.Air. They lose
// their memory when it stops.
type sensorsHost struct {
	*process
	sensors *rig.Sensors
	// cuts is what faults in the field add to the radio process's.
	cuts map[air.Addr]medium.Cut
	// pausable is set if the process can ever hold its sensors up. Only then do
	// their calls, which are the hot path, go through it.
	pausable bool
}

func (h *sensorsHost) ids() (ids []network.SensorID) {
	for home := range h.faults.Serves.All {
		ids = append(ids, h.Plan.Members(home)...)
	}
	return ids
}

func (h *sensorsHost) open() (peer.Node, error) {
	h.pausable = slices.ContainsFunc(h.scenario.Faults, func(f scenario.Fault) bool {
		return f.What == scenario.Pause && f.Who.Role == scenario.Sensors
	})
	h.cuts = map[air.Addr]medium.Cut{}
	h.retuneRadios()
	h.sensors = h.world.Sensors(h.ids(), func(id network.SensorID) keys.Sensor { return h.authority.Sensor(h.Plan, id) }, h)
	h.sensors.Start(h.now)
	return nil, nil
}

func (h *sensorsHost) close() {
	for _, id := range h.ids() {
		h.medium.Detach(air.OfSensor(id))
	}
}

// change does something to the sensors, if the process runs.
func (h *sensorsHost) change(do func()) {
	if h.running {
		h.do(do)
	}
}

func (h *sensorsHost) retuneRadios() {
	for _, id := range h.ids() {
		h.retuneRadio(air.OfSensor(id))
	}
}

func (h *sensorsHost) retuneRadio(addr air.Addr) {
	h.medium.SetCut(addr, h.cuts[addr]|radioHost{h.processes[peer.Radio][h.addr.Index]}.cut())
}

func (h *sensorsHost) Port(addr air.Addr) air.Port { return h.medium.Port(addr) }

func (h *sensorsHost) Attach(now network.Time, addr air.Addr, station air.Station) {
	if h.pausable {
		station = hosted{h.process, station}
	}
	h.medium.Attach(now, addr, station)
}

func (h *sensorsHost) Detach(addr air.Addr) { h.medium.Detach(addr) }

func (h *sensorsHost) SetCut(addr air.Addr, cut medium.Cut) {
	h.cuts[addr] = cut
	h.retuneRadio(addr)
}

// runOut tells a sensor's process that its battery is flat.
func (s *Simulation) runOut(_ network.Time, id network.SensorID) {
	s.after(0, func() {
		for _, h := range s.sensors {
			h.change(func() { h.sensors.RunOut(s.now, id) })
		}
	})
}
