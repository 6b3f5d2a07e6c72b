package routing

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// point is metres along and across the levee.
type point struct{ x, y float64 }

func (p point) distance2(q point) float64 { return (p.x-q.x)*(p.x-q.x) + (p.y-q.y)*(p.y-q.y) }
func (p point) distance(q point) float64  { return math.Sqrt(p.distance2(q)) }

func storagePoint(plan *roster.Plan, subregion int) point {
	x, y := plan.StorageAt(subregion)
	return point{x, y}
}

// neighbour is a sensor's last beacon.
type neighbour struct {
	heard     roster.Time
	x         float64
	y, vx, vy float32
	load      uint8
	pressure  Pressure
	// astray says that it has since failed to answer where that places it.
	astray bool
}

func neighbourAt(now roster.Time, b *Beacon) neighbour {
	return neighbour{heard: now, x: b.Fix.X, y: float32(b.Fix.Y), vx: float32(b.Fix.VX), vy: float32(b.Fix.VY), load: b.Load, pressure: b.Pressure}
}

// at dead-reckons the neighbour's position.
func (n *neighbour) at(now roster.Time) point {
	age := float64(now-n.heard) * 1e-9
	return point{n.x + float64(n.vx)*age, float64(n.y) + float64(n.vy)*age}
}

// neighbours is who has been heard lately. addrs and last run in parallel, so
// that the search for each beacon's sender touches little memory.
type neighbours struct {
	addrs []transceiver.Addr
	last  []neighbour
	// victim is the entry that a newcomer replaces when the table is full.
	victim int
}

// The table starts with room for usualNeighbours and grows slowly, since it is much of a sensor's memory.
const usualNeighbours, maxNeighbours = 56, 160

// learn returns when the sender was heard before, or 0 if it was not in the table.
func (t *neighbours) learn(now roster.Time, from transceiver.Addr, b *Beacon) (before roster.Time) {
	n := neighbourAt(now, b)
	i := slices.Index(t.addrs, from)
	switch {
	case i >= 0:
		before, t.last[i] = t.last[i].heard, n
	case len(t.addrs) < maxNeighbours:
		if len(t.addrs) == cap(t.addrs) {
			room := max(usualNeighbours, len(t.addrs)*5/4)
			t.addrs, t.last = append(make([]transceiver.Addr, 0, room), t.addrs...), append(make([]neighbour, 0, room), t.last...)
		}
		t.addrs, t.last = append(t.addrs, from), append(t.last, n)
	default:
		t.victim = (t.victim + 1) % maxNeighbours
		t.addrs[t.victim], t.last[t.victim] = from, n
	}
	return before
}

func (t *neighbours) find(addr transceiver.Addr) *neighbour {
	if i := slices.Index(t.addrs, addr); i >= 0 {
		return &t.last[i]
	}
	return nil
}

// prune forgets those who have missed two beacons, or one and should by now
// be out of range.
func (t *neighbours) prune(now roster.Time, plan *roster.Plan, here point) {
	kept := 0
	for i := range t.last {
		n := &t.last[i]
		age := now.Sub(n.heard)
		if age > 2*plan.Period+time.Second || age > plan.Period && n.at(now).distance(here) > plan.Range {
			continue
		}
		t.addrs[kept], t.last[kept] = t.addrs[i], *n
		kept++
	}
	t.addrs, t.last = t.addrs[:kept], t.last[:kept]
}

// between returns the neighbour best placed to reach far for a station that
// cannot, other than one that has just failed it.
func (t *neighbours) between(now roster.Time, here point, far, failed transceiver.Addr, reach float64) (transceiver.Addr, bool) {
	there := here
	if n := t.find(far); n != nil {
		there = n.at(now)
	}
	best, shortest := transceiver.Broadcast, reach*reach
	for i, addr := range t.addrs {
		p := t.last[i].at(now)
		if longer := max(p.distance2(here), p.distance2(there)); longer < shortest && addr != far && addr != failed {
			best, shortest = addr, longer
		}
	}
	return best, best != transceiver.Broadcast
}
