package ledger

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

const (
	// maxLead is how far ahead of the clock a reading may be dated. It exceeds what an honest
	// storage node accepts.
	maxLead = 2 * time.Hour
	// maxClaimLead is how far ahead of its own report a band may be dated. An honest one is
	// ahead only by as long as its carrier was late in making the report.
	maxClaimLead = time.Hour
	// maxVersions bounds what a captured sensor can say of one slot in one
	// subregion. The slot is suspect from the second version on. The lowest rows are
	// kept, and then no band, so that the order of arrival does not matter.
	maxVersions  = 32
	maxWitnesses = 32
)

// Verified is a report whose tag is genuine.
type Verified struct {
	*report.Report
	// Witnessed are the report's witness records whose digests bear genuine tags. Spoiled are
	// the others.
	Witnessed, Spoiled []report.Claim
	// Revoked is set if the sender had been revoked. Only the records of other sensors are then left.
	Revoked bool
}

// Verify returns what the ledger may take from a batch: its genuine reports, less what they say of
// subregions beyond the log's hearing. Only an attacker can have carried that there, and no proof
// or other shard looks so far. Such a slot stays a gap until a nearer log tells of it.
// It also leaves out the bands that are dated far ahead of their report, since storage checks only the report's date.
func (l *Ledger) Verify(b *signedlog.Batch) []Verified { return l.withinHearing(b, l.genuine(b)) }

// TakesReading reports whether Verify would give the reading of one of a batch's entries. It checks no witness record.
func (l *Ledger) TakesReading(b *signedlog.Batch, entry []byte) bool {
	t := Verified{Report: l.Authentic(entry)}
	if t.Report == nil {
		return false
	}
	l.dropRevoked(b, &t)
	return l.withinHearing(b, []Verified{t})[0].HasReading
}

// withinHearing takes out of a batch's reports what its log cannot tell of.
func (l *Ledger) withinHearing(b *signedlog.Batch, all []Verified) []Verified {
	if l.overrides.AnyDistance {
		return all
	}
	near := l.hearingOf(b)
	for i := range all {
		t := &all[i]
		distant := func(c report.Claim) bool { return l.leavesOut(c, t.Slot, near) }
		t.HasReading = t.HasReading && near.Contains(t.Subregion)
		t.Earlier, t.Witnessed = slices.DeleteFunc(t.Earlier, distant), slices.DeleteFunc(t.Witnessed, distant)
	}
	return all
}

// leavesOut reports whether a claim is too far in place from its log's hearing, or in time from the slot of the report that makes it.
func (l *Ledger) leavesOut(c report.Claim, in roster.Slot, near roster.Span) bool {
	return !near.Contains(c.Subregion) || c.Period > l.plan.PeriodAt(l.plan.TimeOf(in).Add(maxClaimLead))+1 && !l.overrides.AnyDate
}

// hearingOf returns the subregions of which a batch can tell.
func (l *Ledger) hearingOf(b *signedlog.Batch) roster.Span {
	return l.plan.LogsOf(roster.Span{First: b.Log.Subregion, Last: b.Log.Subregion})
}

// unchecked returns all that a batch claims, whether or not it is genuine.
func (l *Ledger) unchecked(b *signedlog.Batch) (all []Verified) {
	for _, entry := range b.Entries {
		if r, err := report.Parse(l.plan, entry); err == nil {
			all = append(all, Verified{Report: r, Witnessed: r.Block.Claims()})
		}
	}
	return all
}

// Enter records verified reports. For each slot newly found to have two versions, it returns
// one claim for each subregion that has a version.
//
// It reads no clock, so a wrong one cannot keep a reading out.
func (l *Ledger) Enter(all []Verified) (conflicts []report.Claim) {
	return l.enter(writer{ledger: l}, all)
}

// EnterUntold is Enter for reports that other replicas have long since told of. They make no news.
func (l *Ledger) EnterUntold(all []Verified) (conflicts []report.Claim) {
	return l.enter(writer{ledger: l, untold: true}, all)
}

func (l *Ledger) enter(w writer, all []Verified) (conflicts []report.Claim) {
	l.mu.lockKeepingViews()
	defer l.mu.Unlock()
	for _, t := range all {
		if t.HasReading {
			w.deliver(&t.Header)
			l.arrivedExpired(&t.Header)
		}
		if t.Trail.Dropped > 0 && !t.Revoked {
			l.noteDropped(t.Slot, t.Trail.Dropped)
		}
		for _, c := range t.Earlier {
			w.witness(c, t.Sensor)
		}
		for _, c := range t.Witnessed {
			w.witness(c, t.Sensor)
		}
	}
	return w.finish()
}

// finish brings up to date what follows from the pages and tracks, and returns the conflicts found.
func (w *writer) finish() []report.Claim {
	for _, sub := range w.ledger.heardStale {
		sub.recomputeHeard()
	}
	w.ledger.heardStale = w.ledger.heardStale[:0]
	w.ledger.linkHeard()
	w.ledger.listener.flush()
	return w.conflicts
}

// Ceiling returns the last period in which an honest reading can be dated.
func (l *Ledger) Ceiling(now roster.Time) roster.Period { return l.plan.PeriodAt(now.Add(maxLead)) }

// writer is one change of the ledger, made under the write lock.
type writer struct {
	ledger    *Ledger
	conflicts []report.Claim
	// sealed says that the change is a segment's, and untold that it makes no news.
	sealed, untold bool
}

// concerns reports whether the ledger accounts for the slot.
func (l *Ledger) concerns(slot roster.Slot) bool {
	home, _ := l.plan.Home(slot.Sensor)
	return l.homes.Contains(home) && slot.Period >= l.floor
}

func (w *writer) deliver(h *report.Header) {
	if !w.ledger.concerns(h.Slot) {
		return
	}
	kind, at := w.ledger.plan.Kind(h.Sensor), slotKeyOf(w.ledger.plan, h.Sensor)
	p := w.ledger.lookUp(h.Subregion, h.Period)
	r := rowOf(at, h.X, h.Value)
	if p.Rows[kind].has(r) || w.ledger.overrides.FirstStands && p.Rows[kind].full(at) {
		return
	}
	p = w.ledger.editFound(h.Subregion, h.Period, p)
	i, _ := slices.BinarySearch(p.Rows[kind], r)
	if p.Rows[kind] = slices.Insert(p.Rows[kind], i, r); p.Rows[kind].full(at) && !w.ledger.overrides.FirstStands {
		p.trim(w.ledger.plan)
	}
	claim := h.Claim(w.ledger.plan)
	if n := p.missingAt(at, claim.Band); n >= 0 {
		p.Notes = slices.Delete(p.Notes, n, n+1)
	}
	w.noteNews(claim, h)
	w.added(claim, fix{Period: h.Period, Subregion: uint16(h.Subregion), X: h.X, Y: h.Y, Exact: true})
}

func (w *writer) witness(c report.Claim, by roster.SensorID) {
	if !w.ledger.concerns(c.Slot) {
		return
	}
	at, scale := slotKeyOf(w.ledger.plan, c.Sensor), w.ledger.plan.Scale(c.Sensor)
	p := w.ledger.lookUp(c.Subregion, c.Period)
	band := scale.Range(c.Band)
	for _, r := range p.Rows[w.ledger.plan.Kind(c.Sensor)].at(at) {
		if band.Contains(r.value()) {
			if len(p.Notes) > 0 {
				w.ledger.witnessWithheld(c, by)
			}
			return
		}
	}
	if p.Rows[w.ledger.plan.Kind(c.Sensor)].full(at) && !w.ledger.overrides.FirstStands {
		return
	}
	p = w.ledger.edit(c.Subregion, c.Period)
	i := p.missingAt(at, c.Band)
	if i < 0 {
		_, i = p.notesAt(at)
		p.Notes = slices.Insert(p.Notes, i, note{Key: at, Band: c.Band, place: new(keptPlace)})
		w.ledger.reopen(c.Subregion, c.Period)
		w.noteNews(c, nil)
		w.added(c, fix{Period: c.Period, Subregion: uint16(c.Subregion)})
	}
	p.Notes[i].addWitness(by)
}

// lacksWitness reports whether addWitness would add the sensor.
func (n *note) lacksWitness(by roster.SensorID) bool {
	return by != n.Key.sensor() && len(n.Witnesses) < maxWitnesses && !slices.Contains(n.Witnesses, by)
}

func (n *note) addWitness(by roster.SensorID) {
	if n.lacksWitness(by) {
		n.Witnesses = append(n.Witnesses, by)
	}
}

// added follows up a version just put in its page: the slot is no longer
// silent, and if it was heard before, the two may disagree.
func (w *writer) added(c report.Claim, f fix) {
	w.ledger.dropCarried(c)
	w.ledger.arrived(c.Subregion, c.Period)
	w.markHeard(c, f)
}

// markHeard adds the version's slot to the sensor's track. If the slot was heard before and
// now has two versions, it records that in the track, and in each page that has one.
func (w *writer) markHeard(c report.Claim, f fix) {
	if !w.ledger.hear(c.Sensor, f) {
		w.ledger.noteHeard(c.Sensor, c.Subregion, query.Version{}, run{c.Period, c.Period})
		return
	}
	home, _ := w.ledger.plan.Home(c.Sensor)
	kind, at := w.ledger.plan.Kind(c.Sensor), slotKeyOf(w.ledger.plan, c.Sensor)
	total, before := 0, c.Subregion
	for s := range w.ledger.plan.Around(home).All {
		versions := w.ledger.lookUp(s, c.Period).versions(kind, at)
		if total += versions; versions > 0 && s != c.Subregion {
			before = s
		}
	}
	w.ledger.noteHeard(c.Sensor, c.Subregion, w.ledger.versionBefore(c, f, before), run{c.Period, c.Period})
	if total < 2 {
		return
	}
	f.Disputed = true
	w.ledger.hear(c.Sensor, f)
	for s := range w.ledger.plan.Around(home).All {
		if p := w.ledger.lookUp(s, c.Period); p.versions(kind, at) > 0 && !slices.Contains(p.Conflicts, c.Sensor) {
			p = w.ledger.edit(s, c.Period)
			p.Conflicts = append(p.Conflicts, c.Sensor)
			c.Subregion = s
			w.conflicts = append(w.conflicts, c)
		}
	}
}
