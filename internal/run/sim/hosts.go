package sim

import (
	"slices"
	"sync"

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
	add := func(in *part, role message.Role, serves roster.Span) *process {
		p := &process{
			part: in, addr: message.Addr{Role: role, Index: len(s.processes[role])},
			disk: disk.NewMemory(), cpu: 1, plan: s.signed, credentials: credentials{shared: s.signed},
		}
		p.faults = fault.Process{Who: p.addr, Serves: serves, Machine: machine{p}, Truth: recorder{s.part}, Now: s.Now}
		if slices.ContainsFunc(s.scenario.Faults, func(f scenario.Fault) bool { return f.What == scenario.Corrupt && f.Who.Includes(p.addr) }) {
			p.engine = &engine{files: vfs.NewMem()}
		}
		s.processes[role] = append(s.processes[role], p)
		return p
	}
	for _, zone := range cutUp(roster.Span{Last: s.Plan.Subregions() - 1}, zoneSize) {
		in := s.partOf(zone.First)
		if in != s.partOf(zone.Last) {
			in = s.part
		}
		radio, sensors := add(in, message.Radio, zone), &sensorsHost{process: add(in, message.Sensors, zone)}
		radio.host, sensors.host, s.sensors = radioHost{radio}, sensors, append(s.sensors, sensors)
	}
	for n, link := range s.scenario.Deployment.Backhaul.Links(s.Plan.Subregions()) {
		h := &storageHost{process: add(s.partOf(n), message.Storage, roster.Span{First: n, Last: n})}
		h.backhaul, h.budget = h.line(link), s.scenario.CPU.Storage
		h.host, s.storage = h, append(s.storage, h)
	}
	// The standbys share a machine, and so the turns at waking.
	standbysPart := sync.OnceValue(s.addPart)
	for c := range s.Plan.Controls() {
		h, in := new(controlHost), s.addPart
		if s.Plan.IsStandby(c) {
			in = standbysPart
		}
		h.front = front{process: add(in(), message.Control, s.Plan.Owned(c)), own: h}
		h.site, h.between = s.Plan.Rank(c), h.line(s.scenario.Deployment.Sites.Between.SharedBy(s.Plan.Shards()))
		h.budget = s.scenario.CPU.Control
		h.host, s.controls = h, append(s.controls, h)
	}
	for g := range s.Plan.Gateways {
		h := &gatewayHost{front{process: add(s.addPart(), message.Gateway, roster.Span{First: 0, Last: -1})}} // so no fault of its own excuses an answer
		h.site, h.between = g%s.Plan.Replicas, h.line(s.scenario.Deployment.Sites.Between.SharedBy(s.Plan.Gateways))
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
	node := h.world.Storage()
	site, err := storage.OpenSite(h.now, storage.Options{
		Plan: h.plan, Index: n, Keys: h.sim.root.Storage(h.authority, h.keyedFor, n, h.credentials.rekeys), Public: h.sim.public, Revisions: h.credentials.book,
		Incarnation: h.incarnation(), Disk: h.mount(), Out: h.process, DialStandbys: h.dialStandbys,
	}, h.medium.Port(transceiver.OfStorage(n)), node.Open)
	if err != nil {
		return nil, err
	}
	h.opened = node
	h.retune()
	h.medium.Attach(h.now, transceiver.OfStorage(n), hosted{h.process, site})
	return site, nil
}

func (h *storageHost) close() {
	h.opened = nil
	h.medium.Detach(transceiver.OfStorage(h.addr.Index))
}

// retune applies the faults of the node's radio and clock.
func (h *storageHost) retune() {
	troubles := h.faults.Troubles()
	h.medium.SetCut(transceiver.OfStorage(h.addr.Index), radioHost{h.sim.processes[message.Radio][h.addr.Index/zoneSize]}.cut()|troubles.RadioCut())
	if h.opened != nil {
		h.opened.SetClock(troubles)
	}
}
