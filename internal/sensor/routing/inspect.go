package routing

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

const (
	// maxCarriedAge outlasts the longest journey, at the slowest schedule. A standby may be older.
	maxCarriedAge = 20 * time.Minute
	// RepeatSeats is how many of its old digests a sensor may put on one train.
	RepeatSeats = 6
	// boardings is more than the trains in one direction that one reading takes.
	boardings = 4
	// Doubt of a neighbour's train moves by these with each stamp, and mostDoubt ends it.
	wrongStamp, rightStamp, mostDoubt = 5, -3, 30
)

// inspect reports whether a ticket is for a recent digest from behind, and has its origin's stamp as far as this relay can tell.
// A captured sensor can stamp any number of its own, so one neighbour may bring only a few of each sensor's.
func (r *Router) inspect(now roster.Time, p *passage, from transceiver.Addr, here int, t Ticket) (passenger, bool) {
	d, ok := t.Digest(r.plan, now)
	if !ok {
		r.Stranger(now, from, d.Sensor)
	}
	if !ok || (d.Subregion-here)*p.step() > 1 {
		return passenger{}, false
	}
	x := passenger{Ticket: t, from: from, subregion: d.Subregion, severity: severity(r.plan, d.Claim), taken: r.plan.TimeOf(d.Slot)}
	x.class = r.classOf(p.Train, &x)
	if age := now.Sub(x.taken); age <= -TrainEvery || age >= maxCarriedAge && !t.Standby() || !r.trustsStamp(p, from, d.Sensor, t) {
		return x, false
	}
	of, seats := origin{from: from, sensor: d.Sensor, repeats: x.class == repeatClass}, boardings
	if of.repeats {
		seats = RepeatSeats
	}
	p.ofOrigin[of]++
	return x, p.ofOrigin[of] <= seats*(1+int(TrainEvery/r.plan.Period))
}

// classOf tells a repeat by how old it was when its train left its subregion.
func (r *Router) classOf(train Train, x *passenger) class {
	switch {
	case !x.Standby():
		return firstClass
	case r.timetable.Passes(train, storagePoint(r.plan, x.subregion).x).Sub(x.taken) < repeatAge:
		return standbyClass
	}
	return repeatClass
}

// trustsStamp checks this relay's bit. Half of all junk has that wrong, so once over three in eight of a neighbour's latest tickets
// do, the rest of its train is taken for junk too. An honest one that was given junk has put its other bringers' digests before that point.
func (r *Router) trustsStamp(p *passage, from transceiver.Addr, origin roster.SensorID, t Ticket) bool {
	if p.doubt[from] >= mostDoubt {
		return false
	}
	if r.owner.Stamper().Mend(t.Stamp, origin, p.Stamped(t.Carried)) != t.Stamp {
		p.doubt[from] += wrongStamp
		return false
	}
	p.doubt[from] = max(0, p.doubt[from]+rightStamp)
	return true
}
