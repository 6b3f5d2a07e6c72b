package routing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

const (
	// trainLoad is the most digests of one train that a relay passes on, and holds.
	trainLoad = 28 * WagonLoad
	// Standbys ride only in a train that is far from full.
	standbyLoad = 16 * WagonLoad
	// After a train with over busyLoad seats, none ride: most would be shed on the way, having used the budget that seats need.
	busyLoad   = 5 * WagonLoad
	maxBoarded = 4 * trainLoad
	// A relay deals with a train from mostEarly before its time until mostLate after.
	mostEarly, mostLate = 2 * TrainEvery, 40 * time.Second
	// Within reach of a thin place it may be thinLate, since it waits at each break in the chain of sensors. A wagon can name one that is 127 trains late.
	thinLate = 6 * time.Minute
)

// class is the order in which digests leave, and from the last, the order in which they are shed.
type class int

const (
	firstClass class = iota
	standbyClass
	// repeatClass is a standby that boarded repeatAge or more after its reading.
	repeatClass

	repeatAge = 40 * time.Second
)

// passenger is a digest or a roll that waits at a relay.
type passenger struct {
	Ticket
	roll *report.Roll
	from transceiver.Addr
	Itinerary
	class class
	// place is how many of its consignment came before it.
	place int
	// subregion, severity and taken are the reading's, and give it its turn.
	subregion, severity, turn int
	taken                     roster.Time
}

// passage is one train's way through one relay.
type passage struct {
	Train
	// departs is the train's time here, due when wagons may next leave, and ends when the relay gives it up.
	departs, due, ends roster.Time
	waiting            []passenger
	underway           []dispatched
	// boarded has every digest that has come, so that its copies go no further.
	boarded  map[journey]bool
	bringers map[transceiver.Addr]standing
	// doubt grows with the wrong stamps that a neighbour brings.
	doubt map[transceiver.Addr]int
	// These count the digests that have come.
	brought  map[consignment]int
	ofOrigin map[origin]int
	// seated counts those that are no standbys.
	seated int
	// passed counts the digests handed on, and the other two those of each subregion and of each neighbour.
	passed      int
	ofSubregion map[int]int
	ofBringer   map[transceiver.Addr]int
	// handed has each relay that a wagon was sent to, with the digests that it has acknowledged and may yet turn away.
	handed map[transceiver.Addr][]passenger
	// failed is the neighbours, and the storage nodes, that have not taken one of its wagons.
	failed []transceiver.Addr
	// setbacks counts the refusals, and the times that there was no next relay.
	setbacks int
	// stopAnswers says that a storage node has acknowledged a wagon.
	stopAnswers bool
	// named has all the sensors of the rolls that have boarded.
	named map[rollOnItsWay]*report.Roll
}

func newPassage(t Train, departs, ends roster.Time) *passage {
	return &passage{
		Train: t, departs: departs, due: departs, ends: ends, boarded: map[journey]bool{}, bringers: map[transceiver.Addr]standing{},
		brought: map[consignment]int{}, ofOrigin: map[origin]int{}, ofSubregion: map[int]int{}, ofBringer: map[transceiver.Addr]int{},
		doubt: map[transceiver.Addr]int{}, handed: map[transceiver.Addr][]passenger{},
	}
}

// journey is all that a copy shares with its original. If it were the digest alone, a captured sensor could
// send an overheard one ahead, marked as delivered, and have the true one dropped.
type journey struct {
	Ticket
	roll report.Roll
	Itinerary
}

// consignment is one neighbour's digests of one subregion.
type consignment struct {
	from      transceiver.Addr
	subregion int
}

// origin is one neighbour's digests of one sensor: its repeats, or the others. Or it is that neighbour's rolls of one page.
type origin struct {
	from    transceiver.Addr
	sensor  roster.SensorID
	repeats bool
	page    report.Page
}

// dispatched is a wagon that the radio has yet to report on.
type dispatched struct {
	to         transceiver.Addr
	payload    []byte
	passengers []passenger
	// refused says that the next relay has turned the train away meanwhile.
	refused bool
}

// board takes a digest, unless it is a copy of one that has come before. A full train leaves behind whoever would go last.
func (p *passage) board(in passenger, cameBack bool) {
	key := journey{Ticket: in.Ticket, Itinerary: in.Itinerary}
	if in.roll != nil {
		key.roll = *in.roll
	}
	if p.boarded[key] && !cameBack {
		return
	}
	if len(p.boarded) < maxBoarded {
		p.boarded[key] = true
	}
	in.place = p.brought[consignment{in.from, in.subregion}]
	p.brought[consignment{in.from, in.subregion}]++
	if in.class == firstClass {
		p.seated++
	}
	p.overtake(&in)
	if p.waiting = append(p.waiting, in); len(p.waiting) >= 2*trainLoad {
		p.rank()
		p.waiting = p.waiting[:trainLoad]
	}
}

// overtake has a digest change places with the one before it in its consignment, if that is milder. At one place a hop, a subregion's
// worst bands reach the front on the way, and junk gains little in the few hops that its stamp lasts.
func (p *passage) overtake(in *passenger) {
	for i := len(p.waiting) - 1; i >= 0; i-- {
		if x := &p.waiting[i]; x.from == in.from && x.subregion == in.subregion && x.place == in.place-1 {
			if x.severity < in.severity {
				x.place, in.place = in.place, x.place
			}
			return
		}
	}
}

// rank puts the waiting digests in the order of leaving. Classes go in order. The neighbours that brought them take turns,
// and so do the subregions. A band decides only between equal turns, and each keeps its place in its
// consignment. So junk that claims the highest band does not get to the front by having mixed with true digests at an earlier relay.
func (p *passage) rank() {
	slices.SortStableFunc(p.waiting, func(a, b passenger) int {
		return cmp.Or(int(a.class-b.class), a.place-b.place, b.severity-a.severity, cmp.Compare(b.taken, a.taken))
	})
	takeTurns(p.waiting, p.ofSubregion, func(x *passenger) int { return x.subregion })
	takeTurns(p.waiting, p.ofBringer, func(x *passenger) transceiver.Addr { return x.from })
}

// takeTurns interleaves groups of passengers, which have had some turns already. Each keeps its own order.
func takeTurns[Group comparable](all []passenger, had map[Group]int, groupOf func(*passenger) Group) {
	turns := maps.Clone(had)
	for i := range all {
		group := groupOf(&all[i])
		all[i].turn = turns[group]
		turns[group]++
	}
	slices.SortStableFunc(all, func(a, b passenger) int { return cmp.Or(int(a.class-b.class), a.turn-b.turn) })
}

// count adds passengers to those handed to the next relay, or takes them off again.
func (p *passage) count(to transceiver.Addr, passengers []passenger, by int) {
	if _, toStorage := to.Storage(); toStorage {
		return
	}
	for _, x := range passengers {
		p.passed += by
		p.ofSubregion[x.subregion] += by
		p.ofBringer[x.from] += by
	}
}

func (p *passage) sentTo(relay transceiver.Addr) bool {
	_, sent := p.handed[relay]
	return sent
}

func (p *passage) avoid(next transceiver.Addr) {
	if !slices.Contains(p.failed, next) {
		p.failed = append(p.failed, next)
	}
}

// recall has passengers wait again, for another way than the one that they were sent.
func (p *passage) recall(from transceiver.Addr, passengers []passenger) {
	p.count(from, passengers, -1)
	p.waiting = append(p.waiting, passengers...)
	p.avoid(from)
}

// fill takes off the first digest, and those that can share its wagon.
func (p *passage) fill() (taken []passenger) {
	first := p.waiting[0]
	p.waiting = slices.DeleteFunc(p.waiting, func(x passenger) bool {
		fits := len(taken) < p.wagonLoad() && x.Itinerary == first.Itinerary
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
