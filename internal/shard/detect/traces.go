package detect

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// traceID names an alarming reading, or a courier's reports of one period.
type traceID struct {
	roster.Slot
	courier bool
}

// reportTrace follows the sendings of an alarming reading or of a courier's report.
type reportTrace struct {
	traceID
	at roster.Time
	// home is nil until the origin's own tag shows that there was such a
	// report, and where. Relays note spoofed reports too.
	home *subregion
	// arrived has a bit for each attempt that is in a log.
	arrived uint8
	// first is how a reading's first sending arrived.
	first timing
	// made is how many attempts the origin is known to have made.
	made     uint8
	handoffs []handoff
	// changed is set while the trial is out of date with the fields above.
	changed bool

	// courierReports are a courier's reports of the period. Notes cannot tell them apart, so a
	// courier with several adds no parts to its trial.
	courierReports []courierReport
	// couriersLost counts the lost first sendings of a reading's couriers.
	couriersLost int

	// trial is nil until the trace enters the trial window. loss, the estimated honest loss,
	// is set at the same time.
	trial *trial
	loss  float64
	// origin is where the report set out. placed says that the reading itself has told that:
	// its sensor may have walked out of the water by the time that the notes come.
	origin position
	placed bool
	// stake is what each of the trial's parts takes from the savings.
	stake time.Duration
}

// handoff is a sensor's note that it handed a sending to the next hop.
type handoff struct {
	from, to  transceiver.Addr
	toPrimary bool
	attempt   uint8
	// at is where the author reported from.
	at position
	// ripe is when the sending must be in the log, if it ever will be.
	ripe roster.Time
}

const (
	// traceFor is how long after a reading its notes may come in.
	traceFor = 100 * time.Second
	// settle covers a sending's remaining hops and its wait for a batch.
	settle = 3 * time.Second
	// gaugeFor is how long after a reading the weather gauge needs to have run.
	gaugeFor    = 12 * time.Second
	maxHandoffs = 48
	// leastChance allows for ways of losing a report that the gauge cannot see.
	leastChance = 0.02
	// leastAhead is the share of a path's loss that may lie in its last two hops.
	leastAhead = 0.5
)

// resendLoss is the least chance of losing a resend, after one sending or none lost in a row,
// two, and more. A burst may last, and relays give a resend up sooner than a first sending.
var resendLoss = [...]float64{0.6, 0.6, 0.95, 1}

// trace returns the trace, or nil if its slot is too old or not yet due.
func (d *Detector) trace(now roster.Time, id traceID) *reportTrace {
	r := d.traceOf[id]
	if at := d.plan.TimeOf(id.Slot); r == nil && at <= now.Add(skew) && now.Sub(at) < traceFor {
		r = &reportTrace{traceID: id, at: at}
		d.traceOf[id], d.traces = r, append(d.traces, r)
	}
	return r
}

// claim takes an authentic claim about a reading, and returns the reading's trace if it is
// alarming.
func (d *Detector) claim(now roster.Time, c report.Claim) *reportTrace {
	if !d.plan.Scale(c.Sensor).Alarming(c.Band) {
		return nil
	}
	if s := d.sensors.Get(c.Sensor); s != nil && d.followed.Contains(c.Subregion) {
		if first := s.owed(c.Period); first != nil {
			d.learn(first, alarming, first.from.within(c.Subregion), first.lost)
		}
	}
	if !d.owned.Contains(c.Subregion) {
		return nil
	}
	r := d.trace(now, traceID{Slot: c.Slot})
	if r != nil && r.home == nil {
		r.home, r.changed = d.subregion(c.Subregion), true
	}
	return r
}

// traceArrival takes a sending of an alarming reading, and returns the trace if that follows the sending.
func (d *Detector) traceArrival(now roster.Time, sent *report.Report, came timing) *reportTrace {
	r := d.claim(now, sent.Claim(d.plan))
	if r == nil || sent.Attempt >= report.Recalled {
		return nil
	}
	r.arrive(sent.Attempt)
	r.first = max(r.first, came)
	if r.trial == nil {
		r.origin, r.placed = positionOf(&sent.Header), true
	}
	return r
}

func (r *reportTrace) arrive(attempt uint8) {
	r.arrived |= 1 << attempt
	r.made, r.changed = max(r.made, min(attempt, report.MaxNotedAttempts)+1), true
}

// note takes one note from a report taken at the given time.
func (d *Detector) note(now, taken roster.Time, author *report.Header, n report.Note) {
	nearby := d.plan.Widen(roster.Span{First: author.Subregion, Last: author.Subregion}, d.plan.Reach+1)
	near := func(id roster.SensorID) bool {
		if !d.plan.Exists(id) {
			return false
		}
		home, _ := d.plan.Home(id)
		return nearby.Contains(home)
	}
	if n.Period < 0 || !near(n.Sensor) || !n.ToPrimary && !near(n.To) {
		return
	}
	r := d.trace(now, traceID{n.Slot, n.Courier})
	if r == nil || len(r.handoffs) == maxHandoffs {
		return
	}
	if author.Sensor == n.Sensor {
		r.made = max(r.made, n.Attempt+1)
	}
	if author.Sensor == n.Sensor && n.Courier {
		d.noteCourierReport(r, positionOf(author), n.Eighth)
	}
	r.handoffs = append(r.handoffs, handoff{transceiver.OfSensor(author.Sensor), transceiver.OfSensor(n.To), n.ToPrimary, n.Attempt, positionOf(author), taken.Add(settle)})
	r.changed = true
}

const (
	// relayShare is the relay test's part of the allowance.
	relayShare = 0.3
	// usualParts is one subregion's hand-overs of alarming readings over saveFor,
	// in storm. The test stakes that share of its savings on each, so a flood,
	// which spends them faster than they come in, comes to stake less.
	usualParts = 830
)

// open puts a trace in the trial window.
func (d *Detector) open(r *reportTrace) {
	s := r.home
	crowd := s.census.sum(r.at.Add(-time.Minute), r.at, 0, strips-1, alarmingReadings).Sent
	r.trial = &trial{At: r.at, Origin: transceiver.OfSensor(r.Sensor), Courier: r.courier, Crowd: int32(1 + crowd)}
	if !r.courier {
		if origin := d.sensors.Get(r.Sensor); origin != nil && !r.placed {
			r.origin = origin.position
		}
		r.stake = d.savings.share(1 / float64(usualParts*d.owned.Len()))
		r.trial.Bar = float32(-math.Log(d.income.over(r.stake) * float64(d.owned.Len()) * relayShare))
	}
	r.origin = r.origin.within(s.index)
	r.loss = max(s.honestLoss(r.at, r.origin.strip()), s.census.patchLoss(r.at, s.logged.Add(-settle), r.origin.spot()))
	s.drops.add(r.trial)
}

// honestLoss bounds the loss of an urgent report that set out from the strip at t.
func (s *subregion) honestLoss(t roster.Time, strip int) float64 {
	known := s.logged.Add(-settle)
	if s.census.deadEnd(t, known, strip) {
		s.deadEndUntil = max(s.deadEndUntil, t.Add(deadEndFor))
	}
	if t < s.deadEndUntil {
		return 1
	}
	return s.census.weather(t, known, strip)
}

// updateTrial turns what is known of a trace into its trial.
func (d *Detector) updateTrial(r *reportTrace) {
	s := r.home
	switch {
	case r.trial != nil:
	case s.troubled >= r.at.Add(-settle) || r.at <= s.dismissed:
		r.changed = false // the loss may be the storage node's trouble
		return
	case s.logged < r.at.Add(gaugeFor):
		return
	default:
		d.open(r)
	}
	slices.SortStableFunc(r.handoffs, func(a, b handoff) int { return cmp.Compare(a.attempt, b.attempt) })
	staked := len(r.trial.Parts)
	r.changed, r.trial.Parts = false, slices.Grow(r.trial.Parts[:0], len(r.handoffs))
	for _, h := range r.handoffs {
		if h.ripe > s.logged {
			r.changed = true
			continue
		}
		if r.first == late && !r.chargesDelayTo(h) {
			continue
		}
		repeat := r.courier || h.attempt > 0
		if h.attempt < r.made && len(r.courierReports) <= 1 && (!repeat || !s.sheds(r.at)) {
			p := d.part(r, h)
			r.trial.Parts = append(r.trial.Parts, p)
			s.drops.stale = s.drops.stale || p.Failed
		}
	}
	d.savings.spend(r.stake * time.Duration(max(0, len(r.trial.Parts)-staked)))
	s.unsaved = min(s.unsaved, r.at)
}

func (d *Detector) part(r *reportTrace, h handoff) part {
	p := part{Who: h.to, LastHolder: h.to, Accuser: h.from, Chance: float32(d.chance(r, h)), Failed: r.lost(h.attempt), Stage: h.attempt}
	if h.toPrimary {
		p.Who, p.LastHolder = transceiver.OfStorage(r.home.index), transceiver.OfStorage(r.home.index)
	} else if p.Failed {
		p.LastHolder = r.lastHolder(h)
		p.Passed = slices.ContainsFunc(r.handoffs, func(o handoff) bool { return o.attempt == h.attempt && o.from == h.to })
	} else if r.courierHeldUp() {
		// Relays cannot time a courier's report, so all of them note it. Its delay can raise an alarm, but is blamed on nobody.
		p.Failed, p.Passed, p.LastHolder = true, true, transceiver.Broadcast
	}
	return p
}

// chance bounds the honest loss of a sending from this hand-off onwards, given the
// fate of the sendings before it.
func (d *Detector) chance(r *reportTrace, h handoff) float64 {
	loss := r.loss
	if h.attempt > 0 {
		loss = max(loss, resendLoss[min(bits.TrailingZeros8(r.arrived), int(h.attempt), len(resendLoss)-1)])
	}
	if !h.toPrimary {
		// The gauge measures whole paths, and part of this one is behind.
		left := func(p position) float64 { return math.Abs(float64(p.x)-128)/256*d.plan.Length + d.plan.Range }
		ahead := left(h.at.within(r.home.index)) / left(r.origin)
		loss = 1 - math.Pow(1-loss, max(leastAhead, min(1, ahead)))
	}
	return max(leastChance, loss)
}

// lastHolder follows a sending onwards from a hand, for as long as each sensor that is
// named confirms it with a note of its own.
func (r *reportTrace) lastHolder(h handoff) transceiver.Addr {
	noted := func(match func(handoff) bool) int {
		return slices.IndexFunc(r.handoffs, func(o handoff) bool { return o.attempt == h.attempt && match(o) })
	}
	holder := h.to
	for range r.handoffs {
		i := noted(func(o handoff) bool { return o.from == holder && !o.toPrimary })
		if i < 0 {
			break
		}
		// A dropper could name a sensor that had the sending before it did.
		next := r.handoffs[i].to
		if next == transceiver.OfSensor(r.Sensor) || noted(func(o handoff) bool { return o.from == next }) < 0 ||
			noted(func(o handoff) bool { return o.to == next && o.from != holder && !o.toPrimary }) >= 0 {
			break
		}
		holder = next
	}
	return holder
}
