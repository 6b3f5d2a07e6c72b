package sim

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/air"
	"example.com/levee/internal/backhaul"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/fault"
	"example.com/levee/internal/medium"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/rig"
	"example.com/levee/internal/scenario"
	"example.com/levee/internal/storage"
)

// stretch is the subregions of one radio process and of one sensors process.
const stretch = 50

func (s *Simulation) placeProcesses() {
	s.processes = map[peer.Role][]*process{}
	add := func(role peer.Role, serves network.Span) *process {
		p := &process{
			Simulation: s, addr: peer.Addr{Role: role, Index: len(s.processes[role])},
			disk: disk.NewMemory(), cpu: 1, links: map[peer.Addr]*link{},
		}
		p.faults = fault.Process{Who: p.addr, Serves: serves, Machine: machine{p}, Truth: recorder{s}, Now: s.Now}
		if slices.ContainsFunc(s.scenario.Faults, func(f scenario.Fault) bool { return f.What == scenario.Corrupt && f.Who.Process() == p.addr }) {
			p.engine = &engine{files: vfs.NewMem()}
		}
		s.processes[role] = append(s.processes[role], p)
		return p
	}
	for first := 0; first < s.Plan.Subregions(); first += stretch {
		span := network.Span{First: first, Last: min(first+stretch, s.Plan.Subregions()) - 1}
		radio, sensors := add(peer.Radio, span), &sensorsHost{process: add(peer.Sensors, span)}
		radio.host, sensors.host, s.sensors = radioHost{radio}, sensors, append(s.sensors, sensors)
	}
	for n, link := range s.scenario.Deployment.Backhaul.Links(s.Plan.Subregions()) {
		h := &storageHost{process: add(peer.Storage, network.Span{First: n, Last: n})}
		if link != (backhaul.Link{}) {
			h.backhaul = &backhaul.Line{Link: link, Random: s.random}
		}
		h.host, s.storage = h, append(s.storage, h)
	}
	for c := range s.Plan.Controls() {
		h := &controlHost{process: add(peer.Control, s.Plan.Owned(c))}
		h.host, s.controls = h, append(s.controls, h)
	}
}

// radioHost stands for a radio process. While it is stopped, its stretch is off the air.
type radioHost struct{ *process }

func (h radioHost) open() (peer.Node, error) {
	h.retune()
	return nil, nil
}

func (h radioHost) close() { h.retune() }

func (h radioHost) retune() {
	h.Simulation.sensors[h.addr.Index].retuneRadios()
	for n := range h.faults.Serves.All {
		h.storage[n].retune()
	}
}

func (h radioHost) cut() (cut medium.Cut) {
	if !h.running || h.faults.Paused() {
		return medium.Severed
	}
	return cut
}

type storageHost struct {
	*process
	site rig.Site
}

func (h *storageHost) open() (_ peer.Node, err error) {
	n := h.addr.Index
	h.site, err = h.world.Site(h.now, storage.Options{
		Plan: h.Plan, Index: n, Keys: h.root.Storage(h.authority, h.Plan, n, h.credentials.generation), Public: h.public, Revisions: h.openBook(),
		Incarnation: h.incarnation(), Disk: h.mount(), Out: h.process,
	}, h.medium.Port(air.OfStorage(n)))
	if err != nil {
		return nil, err
	}
	h.retune()
	h.medium.Attach(h.now, air.OfStorage(n), hosted{h.process, h.site})
	return h.site, nil
}

func (h *storageHost) close() {
	h.site = nil
	h.medium.Detach(air.OfStorage(h.addr.Index))
}

// retune applies the faults of the node's radio and clock.
func (h *storageHost) retune() {
	troubles := h.faults.Troubles()
	h.medium.SetCut(air.OfStorage(h.addr.Index), radioHost{h.processes[peer.Radio][h.addr.Index/stretch]}.cut()|troubles.RadioCut())
	if h.site != nil {
		h.site.SetClock(troubles.ClockOffset())
	}
}
