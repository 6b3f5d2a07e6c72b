package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

const (
	// referencePeriods is how far past a reference its reports are sought a period at a time.
	referencePeriods = 128
)

// Sources returns the logs that hold the reports behind an answer about the subregions.
func Sources(plan *roster.Plan, subregions []int) (logs []int) {
	return view.Sources(plan, subregions)
}

// AllSources adds to Sources the logs that can tell of a sensor which might have come to the subregions, and was elsewhere.
func AllSources(plan *roster.Plan, subregions []int) []int {
	var places []int
	for _, s := range subregions {
		places = slices.AppendSeq(places, plan.Widen(roster.Span{First: s, Last: s}, 2*plan.Reach).All)
	}
	slices.Sort(places)
	return Sources(plan, slices.Compact(places))
}

// Provable refuses a window whose evidence has expired, or soon will.
func Provable(plan *roster.Plan, q *query.Query, now roster.Time) error {
	if oldest := now.Add(2*plan.Period - plan.Retention); max(q.From, plan.Start) < oldest {
		return fmt.Errorf("the reports up to %v have expired or are about to, so nothing about them can be proven: ask for a later window", oldest)
	}
	return nil
}

// Provable is for a pending query that is ready. It also refuses what was deleted under a shorter retention.
func (t *PendingQuery) Provable() error {
	plan := t.node.Plan
	for _, s := range t.parts {
		if max(t.query.From, plan.Start) < s.Facts.Expired {
			return fmt.Errorf("the reports up to %v have expired, so nothing about them can be proven: ask for a later window", s.Facts.Expired)
		}
	}
	return nil
}

// LacksEvidence reports whether batches of the window of a pending query that is ready have
// been deleted, and their segments not read. The ledger may then have rows that nothing proves.
func (t *PendingQuery) LacksEvidence() bool {
	return slices.ContainsFunc(t.parts, func(s *assessment) bool { return s.Facts.UnreadIn(t.query.From, t.query.To) })
}

// Prove appends every part to an empty answer, once the pending query is ready, and
// returns the evidence from which they can be worked out again.
func (t *PendingQuery) Prove(a *api.Answer) ledger.Section {
	n, q := t.node, &t.query
	section := ledger.Section{Subregions: q.Subregions}
	asked := *q
	near := Sources(n.Plan, q.Subregions)
	logs := slices.DeleteFunc(AllSources(n.Plan, q.Subregions), func(s int) bool { return !n.layout.followed.Contains(s) })
	c := collector{plan: n.Plan, layout: &n.layout, disk: n.Disk, logs: logs, asOf: map[int]signedlog.Snapshot{},
		taken: map[signedlog.Hash]bool{}, section: &section, genuine: n.genuineClaims}

	// The ledger changes only under this lock, so the answer is exactly what
	// the logs say up to these positions.
	n.mu.Lock()
	for i, s := range q.Subregions {
		section.Standings = append(section.Standings, t.standing(i))
		n.ledger.AppendPart(a, asked, s, t.standing(i))
	}
	for _, log := range c.logs {
		c.asOf[log] = n.layout.subregion(log).data.Snapshot()
	}
	var refs []ledger.Reference
	section.Orders, refs = n.ledger.Basis(asked, section.Span())
	section.Carried = n.ledger.CarriedFor(asked, section.Span())
	section.Sightings = n.ledger.ExpiredSightings(asked, section.Span())
	section.Kept = n.ledger.KeptFor(asked.Kind, section.Span())
	section.BeyondFrom = new(n.ledger.BeyondFrom())
	section.Revocations = n.revoker.CutToHeld(n.ledger.RevocationsNear(section.Span()))
	sealed, kept := n.ledger.SegmentsFor(asked, section.Span(), refs, view.WitnessPeriods)
	// A segment that is unread or lost may arrive before takeKept holds the batches against the ledger.
	if slices.ContainsFunc(t.parts, func(s *assessment) bool { return s.Facts.UnreadIn(0, roster.Never) }) ||
		slices.ContainsFunc(near, func(s int) bool { return len(n.history.Catalog().Lost(s)) > 0 }) {
		kept = nil
	}
	var drafts []*segment.Segment
	// An accusation tells of a reading before the log that has it is read.
	unread := func(s int) bool {
		primary := n.layout.subregion(s).holders[0]
		return primary.lagging || primary.reading.Round() == 0
	}
	if slices.ContainsFunc(c.logs, unread) || n.history.DeletedAhead(c.logs) || n.ledger.Inherits(section.Span()) {
		drafts = n.ledger.DraftsFor(asked, section.Span(), refs)
	}
	latest := n.Plan.PeriodAt(n.clock.Date())
	n.mu.Unlock()

	for _, id := range sealed {
		// A reference's segment may have expired since.
		if signed := (segment.Store{Disk: n.Disk}).Get(id); signed != nil {
			section.Segments = append(section.Segments, signed)
		}
	}
	window := provenClaims{verify: n.verify, first: n.Plan.PeriodAt(q.From), last: n.Plan.PeriodAt(q.To), seen: map[provenClaim]bool{}}
	for _, log := range nearestFirst(near, section.Span()) {
		c.take(log, window.first, window.last+view.WitnessPeriods, window.adds)
	}
	homes := n.Plan.Widen(section.Span(), n.Plan.Reach)
	window.only = func(slot roster.Slot) bool {
		home, _ := n.Plan.Home(slot.Sensor)
		return homes.Contains(home)
	}
	for _, log := range slices.DeleteFunc(slices.Clone(logs), func(s int) bool { return slices.Contains(near, s) }) {
		c.take(log, window.first, window.last+view.WitnessPeriods, func(b *signedlog.Batch) bool {
			return slices.ContainsFunc(view.SlotsIn(n.Plan, b), window.only) && window.adds(b)
		})
	}
	c.takeKept(kept, window.first, window.last, n.knows)
	c.follow(refs, latest)
	section.Segments = append(section.Segments, n.vouch(drafts, c.batches)...)
	section.Rivals = n.rivalsAmong(c.batches, section.Revocations)
	told := map[roster.Slot]bool{}
	for _, g := range a.Gaps {
		id := roster.SensorID(g.Sensor)
		if slot := (roster.Slot{Sensor: id, Period: n.Plan.LastDue(id, roster.Time(g.From)*1e6)}); g.Band != nil && !told[slot] {
			told[slot], section.Evidence = true, append(section.Evidence, n.Evidence(slot)...)
		}
	}
	return section
}

// collector gathers batches as of one moment.
type collector struct {
	plan    *roster.Plan
	layout  *layout
	disk    disk.Disk
	logs    []int
	asOf    map[int]signedlog.Snapshot
	taken   map[signedlog.Hash]bool
	section *ledger.Section
	// batches are those in the section.
	batches []*signedlog.Batch
	// genuine checks a batch's tags.
	genuine func(*signedlog.Batch) []report.Claim
}

// take adds the wanted batches among those with a report from the periods first to last.
func (c *collector) take(log int, first, last roster.Period, wanted func(*signedlog.Batch) bool) {
	for b := range c.layout.subregion(log).data.Touching(c.plan.PeriodStart(first), c.plan.PeriodStart(last+1)-1) {
		if c.asOf[log].Holds(b.Head) && wanted(b) {
			c.add(b)
		}
	}
}

func (c *collector) add(b *signedlog.Batch) {
	if !c.taken[b.Head.Hash] {
		c.taken[b.Head.Hash] = true
		c.batches, c.section.Batches = append(c.batches, b), append(c.section.Batches, b.Signed)
	}
}

// takeKept adds the originals, from segments of evidence, that tell of the periods first to last. The ledger does not
// read them, so it leaves out one that is not known: that says more than the answer, as after a loss of segments.
func (c *collector) takeKept(evidence []segment.ID, first, last roster.Period, known func(*signedlog.Batch) bool) {
	within := func(slot roster.Slot) bool { return first <= slot.Period && slot.Period <= last }
	for _, id := range evidence {
		seg, err := segment.Decode(segment.Store{Disk: c.disk}.Get(id))
		if err != nil {
			continue // it has expired since
		}
		for _, signed := range seg.Batches {
			if b, err := signedlog.ParseBatch(signed); err == nil && slices.ContainsFunc(view.SlotsIn(c.plan, b), within) && known(b) {
				c.add(b)
			}
		}
	}
}

// follow takes the batches that first tell of each reference. It reads each period
// once, however many references are open in it.
func (c *collector) follow(refs []ledger.Reference, latest roster.Period) {
	slices.SortFunc(refs, func(a, b ledger.Reference) int { return int(a.Period - b.Period) })
	var open []ledger.Reference
	told := map[ledger.Reference]bool{}
	for period, next := roster.Period(0), 0; period <= latest && len(open) > 0 || next < len(refs); period++ {
		if len(open) == 0 {
			period = refs[next].Period
		}
		for ; next < len(refs) && refs[next].Period <= period; next++ {
			open = append(open, refs[next])
		}
		c.seek(open, period, period, told)
		open = slices.DeleteFunc(open, func(ref ledger.Reference) bool { return told[ref] || period-ref.Period >= referencePeriods })
	}
	// A sensor that was long cut off, or is captured, can tell of a reading in a report of any date.
	c.seek(slices.DeleteFunc(refs, func(ref ledger.Reference) bool { return told[ref] || !ref.Missing }), 0, roster.MaxPeriods-1, told)
}

// seek takes the batches, of those with a report from the periods first to last, that tell of some
// references. Only a genuine claim counts: anyone can have a forgery logged.
func (c *collector) seek(refs []ledger.Reference, first, last roster.Period, told map[ledger.Reference]bool) {
	bySlot := map[roster.Slot][]ledger.Reference{}
	var near []int
	for _, ref := range refs {
		bySlot[ref.Slot], near = append(bySlot[ref.Slot], ref), append(near, ref.Subregion)
	}
	tells := func(b *signedlog.Batch) (wanted bool) {
		if !slices.ContainsFunc(view.SlotsIn(c.plan, b), func(slot roster.Slot) bool { return bySlot[slot] != nil }) {
			return false
		}
		for _, claim := range c.genuine(b) {
			for _, ref := range bySlot[claim.Slot] {
				if ref.ToldBy(claim) {
					told[ref], wanted = true, true
				}
			}
		}
		return wanted
	}
	slices.Sort(near)
	for _, log := range Sources(c.plan, near) {
		if slices.Contains(c.logs, log) {
			c.take(log, first, last, tells)
		}
	}
}

// verify returns what the ledger takes from a batch. It takes the lock.
func (n *Node) verify(b *signedlog.Batch) []ledger.Verified {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ledger.Verify(b)
}

// knows reports whether the ledger has all that a batch says. It takes the lock.
func (n *Node) knows(b *signedlog.Batch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ledger.Knows(n.ledger.Verify(b))
}

func (n *Node) genuineClaims(b *signedlog.Batch) (claims []report.Claim) {
	for _, t := range n.verify(b) {
		if t.HasReading {
			claims = append(claims, t.Claim(n.Plan))
		}
		claims = append(append(claims, t.Earlier...), t.Witnessed...)
	}
	return claims
}

// rivalsAmong returns a section's Rivals. It takes the lock.
func (n *Node) rivalsAmong(batches []*signedlog.Batch, revocations []revision.Revocation) map[roster.SensorID][]signedlog.Hash {
	bySensor := map[roster.SensorID][]revision.Revocation{}
	for _, r := range revocations {
		bySensor[r.Sensor] = append(bySensor[r.Sensor], r)
	}
	rivals := map[roster.SensorID][]signedlog.Hash{}
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, own := range bySensor {
		for _, b := range batches {
			numbered := func(r revision.Revocation) bool { return ledger.NumberedWithin(b, r) }
			counts := func(r revision.Revocation) bool { return numbered(r) && n.revoker.LeadsTo(b, r) }
			if slices.ContainsFunc(own, numbered) && !slices.ContainsFunc(own, counts) {
				rivals[id] = append(rivals[id], b.Head.Hash)
			}
		}
	}
	return rivals
}
