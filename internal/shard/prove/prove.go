// Package prove gathers the signed evidence from which an answer can be worked out again. Package proof serves and verifies that.
package prove

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/view"
)

// Revoker knows which batches count for a revoked sensor.
type Revoker interface {
	CutToHeld([]revision.Revocation) []revision.Revocation
	LeadsTo(*signedlog.Batch, revision.Revocation) bool
}

// History knows what is left of old readings.
type History interface {
	Catalog() *catalog.Catalog
	DeletedAhead(logs []int) bool
}

// Auditor has what storage nodes have signed about missing readings.
type Auditor interface {
	Evidence(roster.Slot) []api.Evidence
}

// Prover does that for one control process. It takes the process's lock for itself.
type Prover struct {
	plan    *roster.Plan
	clock   view.Clock
	layout  *view.Layout
	ledger  *ledger.Ledger
	disk    disk.Disk
	signer  ed25519.PrivateKey
	mu      sync.Locker
	revoker Revoker
	history History
	auditor Auditor
}

// New is given the process's lock.
func New(e view.Env, mu sync.Locker, r Revoker, h History, a Auditor) *Prover {
	return &Prover{plan: e.Plan, clock: e.Clock, layout: e.Layout, ledger: e.Ledger, disk: e.Disk, signer: e.Signer, mu: mu, revoker: r, history: h, auditor: a}
}

// Prove appends every part to an empty answer, and
// returns the evidence from which they can be worked out again.
func (p *Prover) Prove(q query.Query, standings []ledger.Standing, a *api.Answer) ledger.Section {
	empty := *a
	section, whole := p.prove(q, standings, a, false)
	if !whole { // what is vouched for must be read together with the answer
		*a = empty
		section, _ = p.prove(q, standings, a, true)
	}
	return section
}

// prove reports false if it has left batches out, and does not vouch for what they add.
func (p *Prover) prove(q query.Query, standings []ledger.Standing, a *api.Answer, vouches bool) (section ledger.Section, whole bool) {
	section = ledger.Section{Subregions: q.Subregions, Standings: standings}
	near := view.Sources(p.plan, q.Subregions)
	logs := slices.DeleteFunc(AllSources(p.plan, q.Subregions), func(s int) bool { return !p.layout.Followed.Contains(s) })
	c := collector{plan: p.plan, layout: p.layout, disk: p.disk, logs: logs, asOf: map[int]signedlog.Snapshot{},
		taken: map[signedlog.Hash]bool{}, section: &section, genuine: p.verify, quota: quota{used: map[cause]int{}}}

	// The ledger changes only under this lock, so the answer is exactly what
	// the logs say up to these positions.
	p.mu.Lock()
	for i, s := range q.Subregions {
		p.ledger.AppendPart(a, q, s, standings[i])
	}
	for _, log := range c.logs {
		c.asOf[log] = p.layout.Subregion(log).Data.Snapshot()
	}
	var refs []ledger.Reference
	section.Orders, refs = p.ledger.Basis(q, section.Span())
	section.Carried = p.ledger.CarriedFor(q, section.Span())
	section.Sightings = p.ledger.ExpiredSightings(q, section.Span())
	section.Kept = p.ledger.KeptFor(q.Kind, section.Span())
	section.Places = p.ledger.PlacesFor(q, section.Span())
	section.Far = p.ledger.FarFor(q, section.Span())
	section.Disputed = p.ledger.DisputedFor(q, section.Span())
	section.BeyondFrom = new(p.ledger.BeyondFrom())
	section.Revocations = p.revoker.CutToHeld(p.ledger.RevocationsNear(section.Span()))
	sealed, kept := p.ledger.SegmentsFor(q, section.Span(), refs, view.WitnessPeriods)
	// A segment that is unread or lost may arrive before takeKept holds the batches against the ledger.
	if slices.ContainsFunc(standings, func(s ledger.Standing) bool { return s.Facts.UnreadIn(0, roster.Never) }) ||
		slices.ContainsFunc(near, func(s int) bool { return len(p.history.Catalog().Lost(s)) > 0 }) {
		kept = nil
	}
	var drafts []*segment.Segment
	// An accusation tells of a reading before the log that has it is read.
	unread := func(s int) bool {
		primary := p.layout.Subregion(s).Holders[0]
		return primary.Lagging() || !primary.HasBeenRead()
	}
	vouches = vouches || slices.ContainsFunc(c.logs, unread) || p.history.DeletedAhead(c.logs) || p.ledger.Inherits(section.Span()) || p.outlived(refs, q, c.logs)
	if vouches {
		drafts = p.ledger.DraftsFor(q, section.Span(), refs)
	}
	latest := p.plan.PeriodAt(p.clock.Date())
	p.mu.Unlock()

	for _, id := range sealed {
		// A reference's segment may have expired since.
		if signed := (segment.Store{Disk: p.disk}).Get(id); signed != nil {
			section.Segments = append(section.Segments, signed)
		}
	}
	first, last := p.plan.PeriodAt(q.From), p.plan.PeriodAt(q.To)
	window := newProvenClaims(p.plan, locked{p}, first, last)
	for _, log := range nearestFirst(near, section.Span()) {
		c.take(log, first, last+view.WitnessPeriods, window.wants)
	}
	homes := p.plan.Widen(section.Span(), p.plan.Reach)
	window.only = func(slot roster.Slot) bool {
		home, _ := p.plan.Home(slot.Sensor)
		return homes.Contains(home)
	}
	for _, log := range slices.DeleteFunc(slices.Clone(logs), func(s int) bool { return slices.Contains(near, s) }) {
		c.take(log, first, last+view.WitnessPeriods, func(b *signedlog.Batch) (cause, bool) {
			if !slices.ContainsFunc(view.SlotsIn(p.plan, b), window.only) {
				return cause{}, false
			}
			return window.wants(b)
		})
	}
	c.takeKept(kept, first, last, p.knows)
	c.follow(refs, latest)
	section.Segments = append(section.Segments, p.vouch(drafts, c.batches)...)
	section.Rivals = p.rivalsAmong(c.batches, section.Revocations)
	told := map[roster.Slot]bool{}
	for _, g := range a.Gaps {
		id := roster.SensorID(g.Sensor)
		if slot := (roster.Slot{Sensor: id, Period: p.plan.LastDue(id, roster.Time(g.From)*1e6)}); g.Band != nil && !told[slot] {
			told[slot], section.Evidence = true, append(section.Evidence, p.evidence(slot)...)
		}
	}
	return section, vouches || !c.quota.exceeded
}

// outlived reports whether the logs may have lost a report that the ledger still has in a page. A replica that
// was away obeys its twin's horizons before it has expired that page, or fetched the segment that replaces it.
func (p *Prover) outlived(refs []ledger.Reference, q query.Query, logs []int) bool {
	settings := p.plan.InForce()
	gone := max(p.clock.Date(), q.Watermark).Add(-min(settings.Retention, settings.SealAfter)) // a horizon may come while the reports are gathered
	for _, s := range logs {
		horizon, _ := p.layout.Subregion(s).Data.Horizon()
		_, unread := p.history.Catalog().Unread(roster.Span{First: s, Last: s}, roster.Never)
		gone = max(gone, horizon.Time, min(unread, q.Watermark)) // the settings may have been shorter
	}
	return slices.ContainsFunc(refs, func(r ledger.Reference) bool { return r.Period <= p.plan.PeriodAt(gone) && p.ledger.InPage(r) })
}

// AllSources adds to view.Sources the logs that can tell of a sensor which might have come to the subregions, and was elsewhere.
func AllSources(plan *roster.Plan, subregions []int) []int {
	var places []int
	for _, s := range subregions {
		places = slices.AppendSeq(places, plan.Widen(roster.Span{First: s, Last: s}, 2*plan.Reach).All)
	}
	slices.Sort(places)
	return view.Sources(plan, slices.Compact(places))
}

// verify returns what the ledger takes from a batch. It takes the lock.
func (p *Prover) verify(b *signedlog.Batch) []ledger.Verified {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ledger.Verify(b)
}

// locked is the ledger as a verifier that takes the lock.
type locked struct{ *Prover }

func (p locked) Verify(b *signedlog.Batch) []ledger.Verified { return p.verify(b) }

func (p locked) TakesReading(b *signedlog.Batch, entry []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ledger.TakesReading(b, entry)
}

// knows reports whether the ledger has all that a batch says. It takes the lock.
func (p *Prover) knows(b *signedlog.Batch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ledger.Knows(p.ledger.Verify(b))
}

// rivalsAmong returns a section's Rivals. It takes the lock.
func (p *Prover) rivalsAmong(batches []*signedlog.Batch, revocations []revision.Revocation) map[roster.SensorID][]signedlog.Hash {
	bySensor := map[roster.SensorID][]revision.Revocation{}
	for _, r := range revocations {
		bySensor[r.Sensor] = append(bySensor[r.Sensor], r)
	}
	rivals := map[roster.SensorID][]signedlog.Hash{}
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, own := range bySensor {
		for _, b := range batches {
			numbered := func(r revision.Revocation) bool { return ledger.NumberedWithin(b, r) }
			counts := func(r revision.Revocation) bool { return numbered(r) && p.revoker.LeadsTo(b, r) }
			if slices.ContainsFunc(own, numbered) && !slices.ContainsFunc(own, counts) {
				rivals[id] = append(rivals[id], b.Head.Hash)
			}
		}
	}
	return rivals
}

func (p *Prover) evidence(slot roster.Slot) []api.Evidence {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.auditor.Evidence(slot)
}
