package detect

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

// reading is an alarming reading whose sendings are being accounted for.
type reading struct {
	slot network.Slot
	at   network.Time
	// home is nil until the origin's own tag shows that the reading was
	// alarming, and where. Relays note spoofed reports too.
	home *subregion
	// arrived has a bit for each attempt that is in a log.
	arrived uint8
	// made is how many attempts the origin is known to have made.
	made  uint8
	hands []hand
	// changed says that the trial lags behind the above.
	changed bool

	// trial is nil until the reading is in the docket. By then loss is the
	// weather's, and origin is where the reading was taken.
	trial  *trial
	loss   float64
	origin place
}

// hand is a note, with its author.
type hand struct {
	from, to  air.Addr
	toPrimary bool
	attempt   uint8
	// at is where the author reported from.
	at place
	// ripe is when the sending must be in the log, if it ever will be.
	ripe network.Time
}

const (
	// accountFor is how long after a reading its notes may come in.
	accountFor = 100 * time.Second
	// settle covers a sending's remaining hops and its wait for a batch.
	settle = 3 * time.Second
	// gaugeFor is how long after a reading the weather gauge needs to have run.
	gaugeFor = 12 * time.Second
	maxHands = 48
	// leastChance allows for ways of losing a report that the gauge cannot see.
	leastChance = 0.02
	// leastAhead is the share of a path's loss that may lie in its last two hops.
	leastAhead = 0.5
)

// inBurst is the least chance of losing a sending after so many lost in a row.
var inBurst = [...]float64{0, 0.6, 0.95, 1}

// account returns the slot's reading, or nil if it is too old or not yet due.
func (d *Detector) account(now network.Time, slot network.Slot) *reading {
	r := d.readings[slot]
	if at := d.plan.TimeOf(slot); r == nil && at <= now.Add(skew) && now.Sub(at) < accountFor {
		r = &reading{slot: slot, at: at}
		d.readings[slot], d.accounts = r, append(d.accounts, r)
	}
	return r
}

// claim takes an origin's own word about a reading.
func (d *Detector) claim(now network.Time, c report.Claim) *reading {
	if !d.plan.Scale(c.Sensor).Alarming(c.Band) || !d.owned.Contains(c.Subregion) {
		return nil
	}
	r := d.account(now, c.Slot)
	if r != nil && r.home == nil {
		r.home, r.changed = d.subregion(c.Subregion), true
	}
	return r
}

func (r *reading) arrive(attempt uint8) {
	r.arrived |= 1 << attempt
	r.made, r.changed = max(r.made, min(attempt, report.MaxNotedAttempts)+1), true
}

// note takes one note from a report taken at the given time.
func (d *Detector) note(now, taken network.Time, author *report.Header, n report.Note) {
	nearby := d.plan.Widen(network.Span{First: author.Subregion, Last: author.Subregion}, d.plan.Reach+1)
	near := func(id network.SensorID) bool {
		if !d.plan.Exists(id) {
			return false
		}
		home, _ := d.plan.Home(id)
		return nearby.Contains(home)
	}
	if n.Courier || n.Period < 0 || !near(n.Sensor) || !n.ToPrimary && !near(n.To) {
		return
	}
	r := d.account(now, n.Slot)
	if r == nil || len(r.hands) == maxHands {
		return
	}
	if author.Sensor == n.Sensor {
		r.made = max(r.made, n.Attempt+1)
	}
	r.hands = append(r.hands, hand{air.OfSensor(author.Sensor), air.OfSensor(n.To), n.ToPrimary, n.Attempt, placeOf(author), taken.Add(settle)})
	r.changed = true
}

// settleAccounts brings the dockets up to date, and forgets old readings.
func (d *Detector) settleAccounts(now network.Time) {
	d.accounts = slices.DeleteFunc(d.accounts, func(r *reading) bool {
		if r.changed && r.home != nil && len(r.hands) > 0 {
			d.try(r)
		}
		if now.Sub(r.at) < accountFor {
			return false
		}
		delete(d.readings, r.slot)
		return true
	})
}

// try turns what is known of a reading into its trial.
func (d *Detector) try(r *reading) {
	s := r.home
	switch {
	case r.trial != nil:
	case s.troubled >= r.at.Add(-settle):
		r.changed = false // the loss may be the storage node's trouble
		return
	case s.logged < r.at.Add(gaugeFor):
		return
	default:
		r.origin = d.sensors[r.slot.Sensor].within(s.index)
		r.loss = s.weather.loss(r.at, s.logged.Add(-settle), r.origin.stretch())
		r.trial = &trial{at: r.at, origin: air.OfSensor(r.slot.Sensor), crowd: int32(1 + s.drops.since(r.at.Add(-time.Minute)))}
		s.drops.add(r.trial)
	}
	slices.SortStableFunc(r.hands, func(a, b hand) int { return cmp.Compare(a.attempt, b.attempt) })
	r.changed, r.trial.parts = false, slices.Grow(r.trial.parts[:0], len(r.hands))
	for _, h := range r.hands {
		if h.ripe > s.logged {
			r.changed = true
			continue
		}
		if h.attempt >= r.made {
			continue
		}
		p := part{who: h.to, accuser: h.from, failed: r.arrived>>h.attempt&1 == 0, stage: h.attempt}
		if p.chance = float32(d.chance(r, h)); h.toPrimary {
			p.who = air.OfStorage(s.index)
		}
		if p.heir = p.who; p.failed && !h.toPrimary {
			p.heir = r.heir(h)
		}
		r.trial.parts = append(r.trial.parts, p)
		s.drops.stale = s.drops.stale || p.failed
	}
}

// chance bounds the honest loss of a sending from this hand onwards, given the
// fate of the sendings before it.
func (d *Detector) chance(r *reading, h hand) float64 {
	loss := r.loss
	if lostBefore := min(bits.TrailingZeros8(r.arrived), int(h.attempt)); lostBefore == int(h.attempt) {
		loss = max(loss, inBurst[min(lostBefore, len(inBurst)-1)])
	}
	if !h.toPrimary {
		// The gauge measures whole paths, and part of this one is behind.
		left := func(p place) float64 { return math.Abs(float64(p.x)-128)/256*d.plan.Length + d.plan.Range }
		ahead := left(h.at.within(r.home.index)) / left(r.origin)
		loss = 1 - math.Pow(1-loss, max(leastAhead, min(1, ahead)))
	}
	return max(leastChance, loss)
}

// heir follows a sending onwards from a hand, for as long as each sensor that is
// named confirms it with a note of its own.
func (r *reading) heir(h hand) air.Addr {
	noted := func(match func(hand) bool) int {
		return slices.IndexFunc(r.hands, func(o hand) bool { return o.attempt == h.attempt && match(o) })
	}
	holder := h.to
	for range r.hands {
		i := noted(func(o hand) bool { return o.from == holder && !o.toPrimary })
		if i < 0 {
			break
		}
		// A dropper could name a sensor that had the sending before it did.
		next := r.hands[i].to
		if next == air.OfSensor(r.slot.Sensor) || noted(func(o hand) bool { return o.from == next }) < 0 ||
			noted(func(o hand) bool { return o.to == next && o.from != holder && !o.toPrimary }) >= 0 {
			break
		}
		holder = next
	}
	return holder
}
