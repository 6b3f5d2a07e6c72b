package ledger

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A digest that was carried along the levee is in no log, so it only adds. It is kept apart from the
// pages and tracks, and never accounts for a slot: where its band is in range it is a gap or a pending entry,
// and anywhere else the slot stays silent. It is dropped once a log tells the same.

// MaxCarriedVersions is enough to show that a sensor gave two.
const MaxCarriedVersions = 2

// Vouched reports whether a digest bears its sensor's tag.
func (l *Ledger) Vouched(d report.Digest) bool {
	return d.Possible(l.plan) && l.DigestOf(d.Claim) == d
}

// OpenRoll is Roll.Open, for one that is Possible.
func (l *Ledger) OpenRoll(r *report.Roll, now roster.Time) (sealed roster.Time, genuine bool) {
	return r.Open(l.plan, now, l.ring.For(r.Sealer()))
}

// DigestOf returns a claim with its sensor's tag.
func (l *Ledger) DigestOf(c report.Claim) report.Digest { return c.Digest(l.ring.For(c.Sensor)) }

// Owes reports whether the ledger accounts for a slot, and it has been heard of or is owed.
func (l *Ledger) Owes(slot roster.Slot) (owed bool) {
	if l.concerns(slot) {
		home, member := l.plan.Home(slot.Sensor)
		sub, one := l.subregion(home), run{slot.Period, slot.Period}
		book := sub.orders[slot.Sensor]
		for q := range sub.Tracks[member].silentRunsIn(one) {
			book.owed(l.inService(book, slot.Sensor, q.run).within(one), func(run) { owed = true })
		}
		owed = owed || l.heardOf(slot)
	}
	return owed
}

// Retired reports whether the ledger accounts for a slot, and it lies in a retirement that is not void.
func (l *Ledger) Retired(slot roster.Slot) bool {
	if !l.concerns(slot) {
		return false
	}
	home, _ := l.plan.Home(slot.Sensor)
	return l.subregion(home).orders[slot.Sensor].retiredIn(slot.Period)
}

// CarriedReturns returns, for Voids, the retired slots whose digests were carried, whichever was known first.
// It returns none until there is another such digest, or another retirement.
func (l *Ledger) CarriedReturns() (taken []Verified) {
	for s := range l.paged.All {
		sub := l.subregion(s)
		for _, digests := range l.carriedIn(s, run{sub.unweighed, roster.MaxPeriods}) {
			for _, d := range digests {
				if l.Retired(d.Slot) && !l.Revoked(d.Sensor) {
					taken = append(taken, Verified{Report: &report.Report{Header: report.Header{Slot: d.Slot, HasReading: true}}})
				}
			}
		}
		sub.unweighed = roster.MaxPeriods
	}
	return taken
}

// weighAgain has CarriedReturns look at the digests of a subregion from a period on.
func (l *Ledger) weighAgain(s int, from roster.Period) {
	l.subregion(s).unweighed = min(l.subregion(s).unweighed, from)
}

// EnterCarried records carried digests that are Vouched, and that some process took before it knew their sensors to be revoked.
func (l *Ledger) EnterCarried(all []report.Digest) {
	l.mu.lockKeepingViews()
	defer l.mu.Unlock()
	for _, d := range all {
		if !l.concerns(d.Slot) || l.logged(d.Claim) {
			continue
		}
		if versions := l.carriedVersions(d.Slot); len(versions) >= MaxCarriedVersions || slices.Contains(versions, d) {
			continue
		}
		digests := l.carriedAt(d.Subregion, d.Period)
		i, _ := slices.BinarySearchFunc(digests, d, func(a, b report.Digest) int {
			return cmp.Or(cmp.Compare(slotKeyOf(l.plan, a.Sensor), slotKeyOf(l.plan, b.Sensor)), cmp.Compare(a.Band, b.Band))
		})
		l.setCarried(d.Subregion, d.Period, slices.Insert(digests, i, d))
		l.subregion(d.Subregion).noteCarried(d.Claim)
		home, member := l.plan.Home(d.Sensor)
		l.subregion(home).forgetFinding(l.plan.Kind(d.Sensor), member)
		l.markBeat(d.Sensor)
		if l.Retired(d.Slot) {
			l.weighAgain(d.Subregion, d.Period)
		}
		(&writer{ledger: l}).noteNews(d.Claim, nil)
		l.arrived(d.Subregion, d.Period)
	}
	l.listener.flush()
}

// logged reports whether the logs tell of this version of a slot.
func (l *Ledger) logged(c report.Claim) bool {
	p, at, band := l.read(c.Subregion, c.Period), slotKeyOf(l.plan, c.Sensor), l.plan.Scale(c.Sensor).Range(c.Band)
	return p.missingAt(at, c.Band) >= 0 || slices.ContainsFunc(p.Rows[l.plan.Kind(c.Sensor)].at(at), func(r row) bool { return band.Contains(r.value()) })
}

// heardOf reports whether the logs tell of any version of a slot that concerns the ledger.
func (l *Ledger) heardOf(slot roster.Slot) bool {
	home, member := l.plan.Home(slot.Sensor)
	return l.subregion(home).Tracks[member].heardIn(run{slot.Period, slot.Period})
}

// HasVersion reports whether any version of a slot has been logged or carried.
func (l *Ledger) HasVersion(slot roster.Slot) bool {
	return l.concerns(slot) && (l.heardOf(slot) || len(l.carriedVersions(slot)) > 0)
}

// carriedVersions returns those of a slot that concerns the ledger.
func (l *Ledger) carriedVersions(slot roster.Slot) []report.Digest {
	return l.appendCarriedVersions(nil, slot)
}

func (l *Ledger) appendCarriedVersions(versions []report.Digest, slot roster.Slot) []report.Digest {
	home, _ := l.plan.Home(slot.Sensor)
	for s := range l.plan.Around(home).All {
		digests := l.carriedAt(s, slot.Period)
		first, end := l.digestsOf(digests, slot.Sensor)
		versions = append(versions, digests[first:end]...)
	}
	return versions
}

// adds reports whether a carried digest tells more than the logs do. A revocation takes
// back no band of an earlier slot, unless that only disputes what a log has.
func (l *Ledger) adds(d *report.Digest) bool {
	if l.heardOf(d.Slot) {
		return !l.Revoked(d.Sensor) && !l.logged(d.Claim)
	}
	return !l.lockedOut(d.Slot)
}

// eachCarried visits those of a subregion and kind, taken in from < time <= to, that still add something.
func (l *Ledger) eachCarried(s int, kind roster.Kind, from, to roster.Time, visit func(d report.Digest, taken roster.Time)) {
	for _, digests := range l.carriedIn(s, run{max(l.floor, l.plan.PeriodAt(from+1)), l.plan.PeriodAt(to)}) {
		for _, d := range digests {
			if taken := l.plan.TimeOf(d.Slot); l.plan.Kind(d.Sensor) == kind && from < taken && taken <= to && l.adds(&d) {
				visit(d, taken)
			}
		}
	}
}

// readCarried adds to a part what was carried in from < time <= to. It counts the gaps, which finish then lists.
func (t *partBuilder) readCarried(from, to roster.Time) {
	runs, disputes := t.carriedNear(from, to)
	t.eachDispute(disputes, from, to, func(slot roster.Slot) { t.equivocator, t.conflicted = new(slot.Sensor), append(t.conflicted, slot) })
	if len(runs) == 0 {
		return
	}
	cutter, after, upTo, due := t.cutter(new(t.gapWindow())), stampOf(from), stampOf(to), stampOf(t.gapsUpTo())
	for i := range runs {
		r := &runs[i]
		at := cutter.TimeOf(r, r.First)
		if !r.Carried || at <= after || at > upTo || !cutter.Wants(r) {
			continue
		}
		if r.KM == unplaced {
			r = new(*r) // since a pending entry may point to it
			t.placeRun(r)
		}
		if at > due {
			t.answer.Pending = append(t.answer.Pending, api.Pending{Sensor: int(r.Sensor), Subregion: t.part.Subregion, Time: at, Band: t.ledger.bands[t.Kind][r.Band], KM: r.Place()})
		} else if t.countWitnessed(slotOfRun(r), true); !t.cutsView() {
			t.carried = append(t.carried, *r)
		}
	}
}

// appendCarried is AppendHeard for the slots that were only carried. Their sensors have been out of sight,
// so they are placed only if they cannot have gone far.
func (l *Ledger) appendCarried(all []observed.Reading, s int, kind roster.Kind, from, to roster.Time) []observed.Reading {
	first, places := len(all), locator{Ledger: l}
	l.eachCarried(s, kind, from, to, func(d report.Digest, taken roster.Time) {
		if !l.heardOf(d.Slot) && (len(all) == first || all[len(all)-1].Taken != taken || all[len(all)-1].Sensor != d.Sensor) {
			reading := observed.Reading{Taken: taken, Sensor: d.Sensor, Value: l.plan.Scales[kind].Range(d.Band), Carried: true}
			if km := places.stillNear(d.Slot); km != nil {
				reading.X, reading.Placed = l.plan.Cell(s, *km), true
			}
			all = append(all, reading)
		}
	})
	return all
}

// Outage is what alarms tell of the sensors in a subregion that is out.
type Outage struct {
	// Dead were lost before it. They take no readings, and so are not among the unheard.
	Dead map[roster.SensorID]bool
	// Began is when its node went down, or 0.
	Began roster.Time
}

// LastCarried returns when the newest reading was taken that is known of a subregion only by being carried, or 0.
func (l *Ledger) LastCarried(s int) roster.Time {
	if last := l.subregion(s).Carried.last(); last != nil {
		digests := l.carriedAt(s, last.Period)
		return l.plan.TimeOf(digests[len(digests)-1].Slot)
	}
	return 0
}

// CarriedFor returns the carried digests that bear on an answer about a span.
func (l *Ledger) CarriedFor(q query.Query, span roster.Span) (all []report.Digest) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for s := range l.plan.Widen(span, 2*l.plan.Reach).All {
		l.eachCarried(s, q.Kind, q.From, q.To, func(d report.Digest, _ roster.Time) { all = append(all, d) })
	}
	return all
}

// CarriedFrom returns about so many of a subregion's carried digests, from a period on, and the period before
// which that is all. It must not overlap a call that changes the ledger.
func (l *Ledger) CarriedFrom(s int, from roster.Period, about int) (some []report.Digest, next roster.Period) {
	if l.paged.Contains(s) {
		for period, digests := range l.carriedIn(s, run{from, roster.MaxPeriods}) {
			if len(some) >= about {
				return some, period
			}
			some = append(some, digests...)
		}
	}
	return some, roster.MaxPeriods
}

// dropCarried forgets a carried digest, now that a log has told the same.
func (l *Ledger) dropCarried(c report.Claim) {
	digests := l.carriedAt(c.Subregion, c.Period)
	for i, end := l.digestsOf(digests, c.Sensor); i < end; i++ {
		if digests[i].Claim == c {
			l.setCarried(c.Subregion, c.Period, slices.Delete(digests, i, i+1))
			return
		}
	}
}
