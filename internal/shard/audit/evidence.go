package audit

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// Withhold enters the readings that a proof, filed in an office batch, shows
// to have been withheld.
func (a *Auditor) Withhold(sub *view.Subregion, p *office.Proof, filed signedlog.Head) {
	s, err := signedlog.OpenStatement(p.Statement, a.public)
	if err != nil {
		return // the proof is of something else
	}
	var slots []roster.Slot
	for _, signedFor := range p.Batches {
		for _, hidden := range a.hidden(signedFor, s) {
			if a.ledger.Withhold(&hidden.Header, filed) && a.plan.Witnesses > 0 {
				slots = append(slots, hidden.Slot)
			}
		}
	}
	a.recallWitnesses(sub.Index, slots)
}

// recallWitnesses finds the digests of some of a subregion's slots in the logs.
// The ledger keeps no witnesses of a reading that has arrived.
func (a *Auditor) recallWitnesses(s int, slots []roster.Slot) {
	wanted := map[roster.Slot]bool{}
	var periods []roster.Period
	for _, slot := range slots {
		wanted[slot] = true
		for later := range roster.Period(view.WitnessPeriods + 1) {
			periods = append(periods, slot.Period+later)
		}
	}
	slices.Sort(periods)
	carries := func(entry []byte) bool {
		r, err := report.Parse(a.plan, entry)
		return err == nil && slices.ContainsFunc(r.Block.Claims(), func(c report.Claim) bool { return wanted[c.Slot] })
	}
	for _, period := range slices.Compact(periods) {
		for log := range a.plan.Widen(roster.Span{First: s, Last: s}, 1).All {
			for _, b := range a.layout.Batches(log, a.plan.PeriodStart(period), a.plan.PeriodStart(period+1)-1) {
				if slices.ContainsFunc(b.Entries, carries) {
					a.ledger.Rewitness(a.ledger.Verify(b))
				}
			}
		}
	}
}

func (a *Auditor) evidenceIn(d ledger.GapEvidence, slot roster.Slot) api.Evidence {
	e := api.Evidence{Sensor: int(slot.Sensor), Subregion: d.Subregion, Time: a.plan.TimeOf(slot).Stamp(), Band: &d.Band,
		Witnesses: []int{}, Replies: []api.Reply{}}
	for _, id := range d.Witnesses {
		e.Witnesses = append(e.Witnesses, int(id))
	}
	var replies []codec.Signed
	switch {
	case d.Proof != nil:
		e.Value = new(d.Value.Float())
		replies, e.Batch = a.proofOf(d, slot)
	case d.Denial != nil:
		replies, _ = storedReplies(a.disk, d.Subregion, *d.Denial)
	}
	for _, signed := range replies {
		if s, err := signedlog.OpenStatement(signed, a.public); err == nil {
			e.Replies = append(e.Replies, api.Reply{Node: s.Node, Incarnation: view.IncarnationName(s.Incarnation), Challenge: len(s.Inquiry.Slots) > 0,
				From: s.Inquiry.From.Stamp(), To: s.Inquiry.To.Stamp(), Rows: len(s.Rows), Signed: signed})
		}
	}
	return e
}

// proofOf returns the statement and the batch that prove a reading withheld.
func (a *Auditor) proofOf(d ledger.GapEvidence, slot roster.Slot) (statement []codec.Signed, batch []byte) {
	for _, filed := range a.layout.Subregion(d.Subregion).Office.Next(signedlog.Head{Incarnation: d.Proof.Incarnation, Seq: d.Proof.Seq}, 1) {
		for _, r := range office.RecordsOf(filed) {
			for _, b := range r.Proof.Batches {
				rows, _ := signedlog.ProveWithheld(a.plan, a.public, b.Signed, r.Proof.Statement)
				if slices.ContainsFunc(rows, func(r signedlog.Row) bool { return r.Slot == slot && r.Value == d.Value }) {
					return []codec.Signed{r.Proof.Statement}, b.Signed
				}
			}
		}
	}
	return nil, nil
}

// Evidence returns what the process holds about each missing or withheld
// version of a slot. An honest sensor gives one.
func (a *Auditor) Evidence(slot roster.Slot) (versions []api.Evidence) {
	for _, d := range a.ledger.EvidenceFor(slot) {
		versions = append(versions, a.evidenceIn(d, slot))
	}
	return versions
}
