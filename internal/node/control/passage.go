package control

import (
	"example.com/levee/internal/proto/roster"
)

// A path that is full or broken silences sensors just as water does. The living tell the two apart. A digest
// has many ways to storage and a report has one, so a failing path shows first as slots that are known
// only by their digests. Drowned sensors leave no such slots.

// clearOneIn is the most of those that a clear path has. In a storm it has under one in a
// hundred, and living sensors do not fall silent in clusters until it has about one in five.
const clearOneIn = 10

// passage is what became of the readings that are known to have been taken in a subregion, over
// the two periods by which silence is judged.
type passage struct {
	// Of the known, some are undelivered, and of those some were carried along the levee.
	known, undelivered, carried int
}

func (p passage) clear() bool { return p.undelivered*clearOneIn <= p.known }

// passages is that for a subregion and its neighbours, whose relays and borders it shares.
type passages struct {
	own         passage
	besideClear bool
	// alive has the sensors whose digests were carried. No log tells of those.
	alive map[roster.SensorID]bool
}

func (p *passages) clear() bool { return p.own.clear() && p.besideClear }

func (w *watcher) passages(now roster.Time, s int) *passages {
	all, watermark := &passages{besideClear: true, alive: map[roster.SensorID]bool{}}, watermarkAt(w.plan, now)
	for other := range w.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
		if !w.ledger.Covers(other) {
			continue
		}
		var p passage
		for kind := range roster.Kind(roster.Kinds) {
			for _, r := range w.ledger.AppendHeard(nil, other, kind, watermark.Add(-2*w.plan.Period), watermark) {
				p.known++
				if r.Value.Min != r.Value.Max {
					p.undelivered++
				}
				if r.Carried {
					p.carried++
					all.alive[r.Sensor] = true
				}
			}
		}
		if other == s {
			all.own = p
		} else if !p.clear() {
			all.besideClear = false
		}
	}
	return all
}
