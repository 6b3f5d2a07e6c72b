package routing

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Links may get worse towards the edge of range. No one link lasts long enough
// to be judged by itself, so a sensor learns how loss depends on length, from
// the beacons that it misses: every neighbour sends one a period. The answer is
// its reach, the length of hop that routing plans with.

const (
	// clearWithin is the share of the range in which length is taken to cost nothing.
	clearWithin = 0.5
	// tolerated is the share of frames that a hop as long as the reach loses for its length.
	tolerated = 0.17
	// assumedFringe holds until neighbours have told their measures. Hops that are
	// too short cost a little, and those that are too long can jam the air.
	assumedFringe = 0.25

	// countedWithin, in ranges, leaves out the rim, where a missed beacon may only mean that its sender was out of range.
	countedWithin = 0.9
	// fringeMemory is how many beacons a measure rests on: about ten minutes' in the default layout.
	fringeMemory = 600
	// leastSpread is how much their depths must differ, as a sum of squares, before they tell anything.
	leastSpread = 0.5
	// opinionStep is the most that one neighbour's measure moves a sensor's opinion.
	opinionStep = 0.03
)

// fringe is what a sensor knows of the further loss at the edge of range.
type fringe struct {
	// The sums for a straight line through whether each beacon was heard (y), against its depth in the fringe (x).
	n, x, y, xx, xy float64
	// opinion follows the median of the neighbours' measures. One sensor's own takes
	// ten minutes to be sure, and a few liars cannot move a median far.
	opinion float64
}

// count notes a beacon that was sent from so many ranges away.
func (f *fringe) count(away float64, heard bool) {
	const keep = 1 - 1.0/fringeMemory
	x := max(0, away-clearWithin) / (1 - clearWithin)
	f.n, f.x, f.y, f.xx, f.xy = f.n*keep+1, f.x*keep+x, f.y*keep, f.xx*keep+x*x, f.xy*keep
	if heard {
		f.y, f.xy = f.y+1, f.xy+x
	}
}

// measure returns the sensor's own finding, as Beacon.Fringe. It is relative to
// what short links deliver, so weather that strikes all links alike does not count.
func (f *fringe) measure() uint8 {
	if f.y < 1 {
		return 0
	}
	x, y := f.x/f.n, f.y/f.n
	spread := f.xx - f.x*x
	if spread < leastSpread {
		return 0
	}
	fall := max(0, (f.x*y-f.xy)/spread)
	return 1 + uint8(254*min(1, fall/(y+fall*x)))
}

// heed takes a neighbour's measure.
func (f *fringe) heed(measure uint8) {
	if measure > 0 {
		f.opinion += max(-opinionStep, min(opinionStep, float64(measure-1)/254-f.opinion))
	}
}

// reach returns the length of the longest links that work well, in metres: from half the range to all of it.
func (r *Router) reach() float64 {
	return r.plan.Range * (clearWithin + (1-clearWithin)*tolerated/max(tolerated, r.fringe.opinion))
}

// survey learns from a beacon whose sender had been unheard for the given time.
// Only the one that goes with its reading counts, so each address has one say a period.
func (r *Router) survey(now roster.Time, from transceiver.Addr, b *Beacon, unheard time.Duration) {
	id, _ := from.Sensor()
	period, slack := r.plan.Period, r.plan.Period/16
	slot := roster.Slot{Sensor: id, Period: r.plan.LastDue(id, now)}
	if slot.Period < 1 || now.Sub(r.plan.TimeOf(slot)) > slack || unheard < period-slack {
		return
	}
	r.fringe.heed(b.Fringe)
	// The sender's last such beacon was heard or missed where the two were a period ago.
	then, sender := now.Add(-period), neighbourAt(now, b)
	if r.beaconed == 0 || then < r.switchedOn {
		return
	}
	if away := sender.at(then).distance(r.told.at(then)) / r.plan.Range; away < countedWithin {
		r.fringe.count(away, unheard < period+slack)
	}
}
