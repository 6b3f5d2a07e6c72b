package ledger

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// Section is the evidence for the parts that one control shard gave. It is a stored format.
type Section struct {
	Subregions []int
	// Standings and Orders are the control center's own word: which nodes
	// answered, which alarms stood, and which sensors were retired or enrolled.
	Standings []Standing
	Orders    []Order
	// Revocations say which of the batches came after a sensor was revoked.
	Revocations []revision.Revocation `cbor:",omitempty"`
	// Rivals has, for a revoked sensor, the batches that are numbered as if they came before, and do not count.
	Rivals map[roster.SensorID][]signedlog.Hash `cbor:",omitempty"`
	// Sightings are the control center's word too. They stand in for reports that have expired.
	Sightings []Sighting `cbor:",omitempty"`
	// Kept are the expired fixes from before a silent sensor's last digest.
	Kept []Sighting `cbor:",omitempty"`
	// Places are the control center's word as well. They stand in for reports that it has not read, and account for no slot.
	Places []Sighting `cbor:",omitempty"`
	// Far are its word too: the fixes beyond a digest that a verifier would not look for.
	Far []FarFix `cbor:",omitempty"`
	// Disputed are the slots beside a silence that have two versions. They can only add gaps.
	// Releases up to 0.4.0 listed none, and went by the western version.
	Disputed []roster.Slot `cbor:",omitempty"`
	// BeyondFrom is the ledger's. A proof that lacks it went by a silence's two ends alone.
	BeyondFrom *roster.Period `cbor:",omitempty"`
	// Carried are the digests that came along the levee, and are in no log.
	Carried []report.Digest `cbor:",omitempty"`
	// Batches are the storage nodes' signed logs of the sensors' reports.
	Batches []codec.Signed
	// Segments stand in for the batches that have been deleted. The Authority signed them.
	Segments []codec.Signed `cbor:",omitempty"`
	// Evidence has the signed replies about each gap that has a band.
	Evidence []api.Evidence
}

// Span returns the section's first and last subregion.
func (s *Section) Span() roster.Span {
	return roster.Span{First: s.Subregions[0], Last: s.Subregions[len(s.Subregions)-1]}
}

// Reference points to reports that an answer rests on although they lie outside the query's
// periods.
type Reference struct {
	roster.Slot
	Subregion int
	// Missing marks a reading in Band that no segment tells of, so that some report in the logs must.
	Missing bool
	Band    roster.Band
}

// ToldBy reports whether a genuine claim is what the reference points to.
func (r Reference) ToldBy(c report.Claim) bool {
	return c.Slot == r.Slot && c.Subregion == r.Subregion && (!r.Missing || c.Band == r.Band)
}

// InPage reports whether the ledger has a page for a reference's period, which no segment of its own has replaced.
func (l *Ledger) InPage(r Reference) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return r.Period >= l.floor && l.subregion(r.Subregion).hasPage(r.Period)
}

// Basis returns what a fresh ledger needs, besides the reports of the query's
// periods and the two after, to give the same answer about subregions in span:
// the operators' orders, the slots that bound each silence, and the missing
// readings, of which a report of any date may be the only one to tell.
func (l *Ledger) Basis(q query.Query, span roster.Span) (orders []Order, refs []Reference) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	window := run{max(l.floor, l.plan.PeriodAt(q.From)), l.lastPeriod(&q)}
	for home := range l.plan.Widen(span, l.plan.Reach).All {
		sub := l.subregion(home)
		for member, id := range l.plan.Members(home) {
			if l.plan.Kind(id) != q.Kind {
				continue
			}
			if book := sub.orders[id]; book != nil {
				orders = append(orders, book.orders...)
			}
			for _, f := range l.bounds(id, sub.Tracks[member], window) {
				refs = append(refs, l.referenceTo(roster.Slot{Sensor: id, Period: f.Period}, int(f.Subregion)))
			}
		}
	}
	for s := range l.plan.Widen(span, 2*l.plan.Reach).All {
		for period := window.First; period <= window.Last; period++ {
			for _, n := range l.read(s, period).Notes {
				id := n.Key.sensor()
				if l.plan.Kind(id) == q.Kind && l.onlyInLogs(&n, s, period) {
					refs = append(refs, Reference{Slot: roster.Slot{Sensor: id, Period: period}, Subregion: s, Missing: true, Band: n.Band})
				}
			}
		}
	}
	return orders, refs
}

// onlyInLogs reports whether a note is of a missing reading that no segment tells of.
func (l *Ledger) onlyInLogs(n *note, s int, period roster.Period) bool {
	return n.missing() && !l.history.sealedPage(s, period).hasNote(l.plan, &note{Key: n.Key, Band: n.Band})
}

// referenceTo returns that of a slot which bounds a silence. It too may be known only by its band.
func (l *Ledger) referenceTo(slot roster.Slot, s int) Reference {
	if slot.Period >= l.floor && l.subregion(s).hasPage(slot.Period) {
		for _, n := range l.read(s, slot.Period).Notes {
			if n.Key.sensor() == slot.Sensor && l.onlyInLogs(&n, s, slot.Period) {
				return Reference{Slot: slot, Subregion: s, Missing: true, Band: n.Band}
			}
		}
	}
	return Reference{Slot: slot, Subregion: s}
}

// SegmentsFor returns the segments of the query's periods that bear on subregions in
// span, with those of the references; and the evidence of those periods and of so many more.
func (l *Ledger) SegmentsFor(q query.Query, span roster.Span, refs []Reference, more roster.Period) (ids, evidence []segment.ID) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	last := l.lastPeriod(&q)
	for s := range l.plan.Widen(span, 2*l.plan.Reach).All {
		for in := l.history.intervalAt(s, max(l.floor, l.plan.PeriodAt(q.From))); in.First <= last+more; in = l.history.intervalAt(s, in.Last+1) {
			evidence = append(evidence, l.history.evidenceIn(in)...)
			if in.First <= last {
				ids = append(ids, l.history.segmentsIn(in)...)
			}
		}
	}
	for _, lead := range refs {
		ids = append(ids, l.history.segmentsIn(l.history.intervalAt(lead.Subregion, lead.Period))...)
	}
	slices.SortFunc(ids, segment.Compare)
	return slices.Compact(ids), evidence
}

// DraftsFor returns what the ledger knows beyond its segments: of the query's kind and periods in the
// subregions that bear on span, and of the references.
func (l *Ledger) DraftsFor(q query.Query, span roster.Span, refs []Reference) (drafts []*segment.Segment) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	of := map[segment.Interval]*segment.Segment{}
	add := func(s int, period roster.Period, wanted func(roster.SensorID) bool) {
		if !l.subregion(s).hasPage(period) {
			return
		}
		interval := l.history.intervalAt(s, period)
		if of[interval] == nil {
			of[interval] = &segment.Segment{Interval: interval}
			drafts = append(drafts, of[interval])
		}
		var news segment.Segment
		l.read(s, period).without(l.plan, l.history.sealedPage(s, period)).appendTo(&news, period)
		seg := of[interval]
		seg.Readings = append(seg.Readings, slices.DeleteFunc(news.Readings, func(r segment.Reading) bool { return !wanted(r.Sensor) })...)
		seg.Notes = append(seg.Notes, slices.DeleteFunc(news.Notes, func(n segment.Note) bool { return !wanted(n.Slot.Sensor) })...)
	}
	window := run{max(l.floor, l.plan.PeriodAt(q.From)), l.lastPeriod(&q)}
	for s := range l.plan.Widen(span, 2*l.plan.Reach).All {
		for period := window.First; period <= window.Last; period++ {
			add(s, period, func(id roster.SensorID) bool { return l.plan.Kind(id) == q.Kind })
		}
	}
	for _, ref := range refs {
		if ref.Period < window.First || ref.Period > window.Last {
			add(ref.Subregion, ref.Period, func(id roster.SensorID) bool { return id == ref.Sensor })
		}
	}
	return drafts
}

// bounds returns the fixes outside a window that decide where a sensor's silences in it are charged.
func (l *Ledger) bounds(id roster.SensorID, t track, window run) []fix {
	fixes := t.nearest(window)
	for q := range l.placedSilences(id, t, window) {
		for _, f := range l.beyond(id, q, window) {
			if (f.Period < window.First || f.Period > window.Last) && f.Period >= l.beyondFrom() && !slices.Contains(fixes, f) {
				fixes = append(fixes, f)
			}
		}
	}
	return fixes
}

// nearest returns the fixes outside a window that bound a silence reaching into it.
func (t track) nearest(window run) (fixes []fix) {
	heard := func(p roster.Period) bool { return t.heardIn(run{p, p}) }
	if !heard(window.First) {
		for _, s := range slices.Backward(t) {
			if s.Last.Period < window.First {
				fixes = append(fixes, s.Last)
				break
			}
		}
	}
	if i := slices.IndexFunc(t, func(s heardRun) bool { return s.First.Period > window.Last }); i >= 0 && !heard(window.Last) {
		fixes = append(fixes, t[i].First)
	}
	return fixes
}
