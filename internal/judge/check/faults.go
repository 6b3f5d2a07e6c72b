package check

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/truth"
)

// fault lasts from when it took effect until its repair began.
type fault struct {
	interval
	what      string
	subregion int
	// sensor is set for the faults of one.
	sensor *sensor
	// deafens marks a stopped radio process, listed as a fault of its storage nodes.
	deafens bool
	// control is the index of a failed control process, or -1 for all.
	control int
	// attackEnds is when a captured node stops attacking, or zero if it never does.
	attackEnds api.Time
}

// down reports whether the fault obliges its node's subregion to be unavailable: see unseenFor.
func (f *fault) down() bool {
	switch f.what {
	case truth.Kill, truth.Pause, truth.Wipe, truth.Rollback, truth.Corrupt, truth.PowerLoss, truth.Cut, truth.CutControl, truth.CutBackup:
		return true
	}
	return f.onRadio()
}

// onRadio reports whether a node's fault only cuts it from the radio, so that it
// still serves as a backup.
func (f *fault) onRadio() bool {
	return f.deafens || f.what == truth.CutRadio || f.what == truth.CutReceipts
}

// destroys reports whether the node's copy of the data cannot be relied on.
func (f *fault) destroys() bool { return truth.LosesDisk(f.what) || f.what == capturedFault }

func (h *history) fail(e *truth.Event) *fault {
	f := &fault{interval: interval{e.At, forever}, what: e.What, subregion: e.Subregion}
	p := &h.subregions[e.Subregion]
	switch role, index := e.Who.Split(); role {
	case message.Control:
		// The other replica must hide it, so it excuses nothing in an answer.
		f.control = index
		h.controls, h.open[e.Who] = append(h.controls, f), append(h.open[e.Who], f)
		return f
	case message.Storage:
		p.node = append(p.node, f)
		if e.What == slowFault {
			h.starved = append(h.starved, f)
		}
	case message.Radio:
		f.deafens = e.What == truth.Kill || e.What == truth.Pause || e.What == truth.PowerLoss
		if f.deafens {
			p.node = append(p.node, f)
		}
	case message.Sensor:
		f.sensor = h.sensor(index)
		if e.What == truth.Dead {
			p.dead = append(p.dead, f)
		}
	case truth.Cluster:
		return f // the next start accounts for it
	}
	if e.What != capturedFault {
		h.open[e.Who] = append(h.open[e.Who], f)
	}
	h.disturb(f)
	return f
}

func (h *history) repair(e *truth.Event) {
	if e.Who == truth.Cluster {
		h.restart(e.At)
		return
	}
	role, _ := e.Who.Split()
	h.end(e.Who, e.At, func(f *fault) bool {
		anywhere := role == message.Sensor || role == message.Storage || role == message.Control
		return (e.What == "" || e.What == f.what) && (anywhere || f.subregion == e.Subregion)
	})
}

func (h *history) end(who message.Name, at api.Time, which func(*fault) bool) {
	h.open[who] = slices.DeleteFunc(h.open[who], func(f *fault) bool {
		if !which(f) {
			return false
		}
		f.to = at
		h.markStale(f.subregion)
		return true
	})
	if role, index := who.Split(); role == message.Storage && index >= 0 && index < len(h.subregions) {
		h.subregions[index].release()
	}
}

// restart ends every process's faults. The whole network was out since its
// last reading.
func (h *history) restart(at api.Time) {
	for who := range h.open {
		h.end(who, at, func(f *fault) bool { return f.sensor == nil })
	}
	h.controls = append(h.controls, &fault{interval: interval{at, at}, what: truth.Kill, control: -1})
	if h.latest > h.bygone.present {
		for s := range h.subregions {
			h.disturb(&fault{interval: interval{min(h.latest, at), at}, subregion: s})
		}
	}
}

func (h *history) attacked(e *truth.Event) {
	r := h.slot(e.Sensor, e.Time)
	earliest(&r.attacked, e.At)
	if !r.produced {
		return
	}
	s := int(r.subregion)
	p := &h.subregions[s]
	if p.attack == nil || e.At > p.attack.to+h.period {
		p.attack = &fault{interval: interval{e.At, e.At}, subregion: s}
		h.disturb(p.attack)
	}
	p.attack.to = max(p.attack.to, e.At)
	h.markStale(s)
	if hides(e, r) {
		earliest(&r.hidden, e.At)
	}
}

// hides reports whether an attack on a reading is its own primary's.
func hides(e *truth.Event, r *reading) bool {
	role, index := e.By.Split()
	return role == message.Storage && index == int(r.subregion)
}

func (h *history) disturb(f *fault) {
	h.subregions[f.subregion].faults = append(h.subregions[f.subregion].faults, f)
	h.markStale(f.subregion)
}

// near returns the histories of the subregions around s. A fault beyond a break excuses nothing.
func (h *history) near(s, within int) []subregionHistory {
	around := h.around(s, within)
	return h.subregions[around.First : around.Last+1]
}

func (h *history) markStale(s int) {
	near := h.near(s, 1)
	for i := range near {
		near[i].stale = true
	}
}

// healthy reports whether no fault or attacker touched subregion s or one next
// to it during the interval.
func (h *history) healthy(s int, during interval) bool {
	p := &h.subregions[s]
	if p.stale {
		p.touched, p.stale = mergedFaults(h.near(s, 1)), false
	}
	i, _ := slices.BinarySearchFunc(p.touched, during.from, func(t interval, from api.Time) int { return cmp.Compare(t.to, from) })
	return i == len(p.touched) || !p.touched[i].overlaps(during)
}

func mergedFaults(places []subregionHistory) []interval {
	var all []interval
	for i := range places {
		for _, f := range places[i].faults {
			all = append(all, f.interval)
		}
	}
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	merged := all[:0]
	for _, next := range all {
		if last := len(merged) - 1; last >= 0 && merged[last].overlaps(next) {
			merged[last].to = max(merged[last].to, next.to)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// nodeFault reports whether such a fault of the node overlaps the interval.
func (p *subregionHistory) nodeFault(during interval, such func(*fault) bool) bool {
	return slices.ContainsFunc(p.node, func(f *fault) bool { return f.overlaps(during) && such(f) })
}

// stops reports whether the fault ends its process.
func (f *fault) stops() bool {
	return f.what == truth.Kill || f.what == truth.PowerLoss || f.destroys()
}

func (h *history) attackerNear(s int) bool {
	if s < 0 || s >= len(h.subregions) {
		return false
	}
	near := h.near(s, attackReach)
	for i := range near {
		if slices.ContainsFunc(near[i].faults, func(f *fault) bool { return f.what == capturedFault }) {
			return true
		}
	}
	return false
}

// attackReach is how many subregions away an attacker can cause an alarm:
// it roams into the next one, whose alarm may take in its neighbour.
const attackReach = 2
