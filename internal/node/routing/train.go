package routing

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

const (
	// trainLoad is the most digests of one train that a relay passes on, and holds.
	trainLoad = 24 * WagonLoad
	// A relay deals with a train from mostEarly before its time until mostLate after.
	mostEarly, mostLate = 2 * TrainEvery, 40 * time.Second
)

// passenger is a digest that waits at a relay.
type passenger struct {
	carried report.Carried
	Itinerary
	// subregion, severity and taken are the reading's, and give it its turn.
	subregion, severity, turn int
	taken                     roster.Time
}

// passage is one train's way through one relay.
type passage struct {
	Train
	// departs is the train's time here, and due when wagons may next leave.
	departs, due roster.Time
	waiting      []passenger
	underway     []dispatched
	// boarded has every digest that has come, so that its copies go no further.
	boarded map[report.Carried]bool
	// passed counts the digests handed on, and turns does so for each subregion.
	passed int
	turns  map[int]int
	// failed is the neighbours, and the storage nodes, that have not acknowledged one of its wagons.
	failed []transceiver.Addr
}

// dispatched is a wagon that the radio has yet to report on.
type dispatched struct {
	to         transceiver.Addr
	payload    []byte
	passengers []passenger
}

// board takes a digest, unless it has come before. A full train leaves behind whoever would go last.
func (p *passage) board(in passenger) {
	key := in.carried.Marked(false)
	if p.boarded[key] {
		return
	}
	if len(p.boarded) < 4*trainLoad {
		p.boarded[key] = true
	}
	if p.waiting = append(p.waiting, in); len(p.waiting) >= 2*trainLoad {
		p.rank()
		p.waiting = p.waiting[:trainLoad]
	}
}

// rank puts the waiting digests in the order of leaving. Spares go last. Subregions take turns, and
// each sends its highest band first, and then its newest.
func (p *passage) rank() {
	spare := func(x *passenger) int { return int(flag(1, x.carried.Spare())) }
	slices.SortStableFunc(p.waiting, func(a, b passenger) int {
		return cmp.Or(spare(&a)-spare(&b), cmp.Compare(b.severity, a.severity), cmp.Compare(b.taken, a.taken))
	})
	counts := map[int]int{}
	for i := range p.waiting {
		x := &p.waiting[i]
		x.turn = p.turns[x.subregion] + counts[x.subregion]
		counts[x.subregion]++
	}
	slices.SortStableFunc(p.waiting, func(a, b passenger) int { return cmp.Or(spare(&a)-spare(&b), a.turn-b.turn) })
}

// fill takes off the first digest, and those that can share its wagon.
func (p *passage) fill() (taken []passenger) {
	first := p.waiting[0]
	p.waiting = slices.DeleteFunc(p.waiting, func(x passenger) bool {
		fits := len(taken) < WagonLoad && x.Itinerary == first.Itinerary
		if fits {
			taken = append(taken, x)
		}
		return fits
	})
	return taken
}

// severity returns how many bands beyond its alarm limit a claim lies.
func severity(plan *roster.Plan, c report.Claim) int {
	scale := plan.Scale(c.Sensor)
	return max(int(c.Band)-int(scale.Band(scale.Normal.Max)), int(scale.Band(scale.Normal.Min))-int(c.Band))
}
