package sim

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/storage"
	"example.com/levee/internal/world/fault"
	"example.com/levee/internal/world/radiosim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

// zoneSize is the subregions of one radio process and of one sensors process.
const zoneSize = 50

func (s *Simulation) placeProcesses() {
	s.processes = map[message.Role][]*process{}
	add := func(role message.Role, serves roster.Span) *process {
		p := &process{
			sim: s, addr: message.Addr{Role: role, Index: len(s.processes[role])},
			disk: disk.NewMemory(), cpu: 1, plan: s.signed, credentials: credentials{shared: s.signed},
		}
		p.faults = fault.Process{Who: p.addr, Serves: serves, Machine: machine{p}, Truth: recorder{s}, Now: s.Now}
		if slices.ContainsFunc(s.scenario.Faults, func(f scenario.Fault) bool { return f.What == scenario.Corrupt && f.Who.Includes(p.addr) }) {
			p.engine = &engine{files: vfs.NewMem()}
		}
		s.processes[role] = append(s.processes[role], p)
		return p
	}
	for first := 0; first < s.Plan.Subregions(); first += zoneSize {
		span := roster.Span{First: first, Last: min(first+zoneSize, s.Plan.Subregions()) - 1}
		radio, sensors := add(message.Radio, span), &sensorsHost{process: add(message.Sensors, span)}
		radio.host, sensors.host, s.sensors = radioHost{radio}, sensors, append(s.sensors, sensors)
	}
	for n, link := range s.scenario.Deployment.Backhaul.Links(s.Plan.Subregions()) {
		h := &storageHost{process: add(message.Storage, roster.Span{First: n, Last: n})}
		h.backhaul, h.budget = s.line(link), s.scenario.CPU.Storage
		h.host, s.storage = h, append(s.storage, h)
	}
	for c := range s.Plan.Controls() {
		h := new(controlHost)
		h.front = front{process: add(message.Control, s.Plan.Owned(c)), own: h}
		h.site, h.between = s.Plan.Rank(c), s.line(s.scenario.Deployment.Sites.Between.SharedBy(s.Plan.Shards()))
		h.budget = s.scenario.CPU.Control
		h.host, s.controls = h, append(s.controls, h)
	}
	for g := range s.Plan.Gateways {
		h := &gatewayHost{front{process: add(message.Gateway, roster.Span{First: 0, Last: -1})}} // so no fault of its own excuses an answer
		h.site, h.between = g%s.Plan.Replicas, s.line(s.scenario.Deployment.Sites.Between.SharedBy(s.Plan.Gateways))
		h.host, s.gateways = h, append(s.gateways, h)
	}
}

// radioHost stands for a radio process. While it is stopped, its zone is off the air.
type radioHost struct{ *process }

func (h radioHost) open() (message.Node, error) {
	h.retune()
	return nil, nil
}

func (h radioHost) close() { h.retune() }

func (h radioHost) retune() {
	h.sim.sensors[h.addr.Index].retuneRadios()
	for n := range h.faults.Serves.All {
		h.sim.storage[n].retune()
	}
}

func (h radioHost) cut() (cut radiosim.Cut) {
	if !h.running || h.faults.Paused() {
		return radiosim.Severed
	}
	return cut
}

type storageHost struct {
	*process
	// opened is nil while the process is down.
	opened *simulated.Storage
	// keyedFor is the plan that its keys were made for.
	keyedFor *roster.Plan
	// sent is the bytes that its backhaul had carried up at the last look.
	sent int
}

func (h *storageHost) open() (message.Node, error) {
	n := h.addr.Index
	h.keyedFor = h.sim.signed
	node := h.sim.world.Storage()
	site, err := storage.OpenSite(h.sim.now, storage.Options{
		Plan: h.plan, Index: n, Keys: h.sim.root.Storage(h.sim.authority, h.keyedFor, n, h.credentials.rekeys), Public: h.sim.public, Revisions: h.credentials.book,
		Incarnation: h.incarnation(), Disk: h.mount(), Out: h.process, DialStandbys: h.dialStandbys,
	}, h.sim.medium.Port(transceiver.OfStorage(n)), node.Open)
	if err != nil {
		return nil, err
	}
	h.opened = node
	h.retune()
	h.sim.medium.Attach(h.sim.now, transceiver.OfStorage(n), hosted{h.process, site})
	return site, nil
}

func (h *storageHost) close() {
	h.opened = nil
	h.sim.medium.Detach(transceiver.OfStorage(h.addr.Index))
}

// retune applies the faults of the node's radio and clock.
func (h *storageHost) retune() {
	troubles := h.faults.Troubles()
	h.sim.medium.SetCut(transceiver.OfStorage(h.addr.Index), radioHost{h.sim.processes[message.Radio][h.addr.Index/zoneSize]}.cut()|troubles.RadioCut())
	if h.opened != nil {
		h.opened.SetClock(troubles)
	}
}
