package watch

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// A path that is full or broken silences sensors just as water does. The living tell the two apart. A digest
// has many ways to storage and a report has one, so a failing path shows first as slots that are known
// only by their digests. Drowned sensors leave no such slots.

const (
	// clearOneIn is the most of those that a clear path has. In a storm it has under one in a
	// hundred, and worn relays do not silence the living in clusters until it has about one in five.
	clearOneIn = 10
	// One worn relay, where sensors are thin, silences all behind it. Only the nearest of them still have
	// witnesses. So a path is also not clear if so many within one radio range, and a third of those there, lack their reports.
	bottleneckSlots = 4
)

// passage is what became of the readings that are known to have been taken in a subregion, over
// the two periods by which silence is judged.
type passage struct {
	// Of the known, some are undelivered, and of those some were carried along the levee.
	known, undelivered, carried int
	// byCell has the same for each place along the subregion.
	byCell [256]struct{ known, undelivered int }
}

func (p *passage) count(r *danger.Reading) {
	lacking := 0
	if !delivered(r) {
		lacking = 1
	}
	p.known, p.undelivered = p.known+1, p.undelivered+lacking
	if r.Carried {
		p.carried++
	}
	if r.Placed {
		p.byCell[r.X].known++
		p.byCell[r.X].undelivered += lacking
	}
}

func delivered(r *danger.Reading) bool { return r.Value.Min == r.Value.Max }

func (p *passage) clear(plan *roster.Plan) bool {
	inRange, known, undelivered := max(1, int(float64(len(p.byCell))*plan.Range/plan.Length)), 0, 0
	for x, cell := range p.byCell {
		known, undelivered = known+cell.known, undelivered+cell.undelivered
		if x >= inRange {
			known, undelivered = known-p.byCell[x-inRange].known, undelivered-p.byCell[x-inRange].undelivered
		}
		if undelivered >= bottleneckSlots && 3*undelivered >= known {
			return false
		}
	}
	return p.undelivered*clearOneIn <= p.known
}

// passages is that for a subregion and its neighbours, whose relays and borders it shares.
type passages struct {
	ownClear, besideClear bool
	// carried counts the subregion's own slots that were carried along the levee.
	carried int
	// alive has the sensors whose digests were carried. No log tells of those.
	alive map[roster.SensorID]bool
	// From west to east, in metres, the path is known to be unbroken.
	west, east float64
	// through has the places, in metres, from which reports have just got through.
	through []float64
}

// reaches reports whether a sensor has had a path, and was last heard where there still is one.
func (p *passages) reaches(sensor api.Sensor) bool {
	return sensor.LastHeard != nil && p.west <= sensor.X && sensor.X <= p.east
}

// surrounds reports whether reports get through from both sides of where a sensor was last heard, within its range.
// Otherwise it may be alive behind a break, for a place that nobody hears from looks the same as one that has drowned.
// So may one whose last sign was only a digest, since its path was failing already.
func (p *passages) surrounds(plan *roster.Plan, sensor api.Sensor) bool {
	return sensor.Placed && p.comeFrom(sensor.X-plan.Range, sensor.X) && p.comeFrom(sensor.X, sensor.X+plan.Range)
}

// enclosed returns those of some silent sensors whose run is surrounded. In a run each is within range of the next,
// so it would have a path to either end if they lived. Water can take a far longer run than one range spans.
func (p *passages) enclosed(plan *roster.Plan, silent []api.Sensor) map[int]bool {
	placed := slices.DeleteFunc(slices.Clone(silent), func(s api.Sensor) bool { return !s.Placed })
	slices.SortFunc(placed, func(a, b api.Sensor) int { return cmp.Compare(a.X, b.X) })
	fromWest, enclosed := make([]bool, len(placed)), map[int]bool{}
	for i, s := range placed {
		fromWest[i] = p.comeFrom(s.X-plan.Range, s.X) || i > 0 && fromWest[i-1] && s.X-placed[i-1].X <= plan.Range
	}
	fromEast := false
	for i, s := range slices.Backward(placed) {
		fromEast = p.comeFrom(s.X, s.X+plan.Range) || fromEast && placed[i+1].X-s.X <= plan.Range
		enclosed[s.Sensor] = fromWest[i] && fromEast
	}
	return enclosed
}

// comeFrom reports whether reports get through from some length of the levee.
func (p *passages) comeFrom(west, east float64) bool {
	return slices.ContainsFunc(p.through, func(x float64) bool { return west <= x && x <= east })
}

func (p *passages) clear() bool { return p.ownClear && p.besideClear }

func (w *Watcher) passages(now roster.Time, s int) *passages {
	all, watermark := &passages{besideClear: true, alive: map[roster.SensorID]bool{}}, w.plan.WatermarkAt(now)
	// Between two storage nodes, a break in the chain of sensors leaves each side a path. Beyond the
	// outermost node it cuts off all the rest, so there the path is known only as far as reports come from.
	all.west, _ = w.plan.StorageAt(w.plan.Levee(s).First)
	all.east, _ = w.plan.StorageAt(w.plan.Levee(s).Last)
	var heard []danger.Reading
	for other := range w.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		if !w.ledger.Covers(other) {
			continue
		}
		var p passage
		for kind := range roster.Kind(roster.Kinds) {
			heard = w.ledger.AppendHeard(heard[:0], other, kind, watermark.Add(-2*w.plan.Period), now)
			for _, r := range heard {
				if r.Taken <= watermark {
					p.count(&r)
				}
				if r.Carried {
					all.alive[r.Sensor] = true
				}
				// Older reports may be from before a break. A sensor that walks out of contact was last heard within range of the others.
				if delivered(&r) && r.Taken > min(watermark, now.Add(-w.plan.Period)) {
					x := 1000 * w.plan.KM(other, r.X)
					all.through = append(all.through, x)
					all.west, all.east = min(all.west, x+w.plan.Range), max(all.east, x-w.plan.Range)
				}
			}
		}
		if other == s {
			all.ownClear, all.carried = p.clear(w.plan), p.carried
		} else if !p.clear(w.plan) {
			all.besideClear = false
		}
	}
	return all
}
