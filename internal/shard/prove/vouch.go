package prove

import (
	"slices"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A report that is dated absurdly far ahead keeps no batch, and is sealed only once its date is old.
// Meanwhile a ledger that has read it has a row that neither a batch nor a segment shows. A proof
// carries such rows in segments of its own, which are as true as any: the ledger has checked their tags.
// So too for what lies in batches that are over their quota.

// vouch signs what some drafts say and a proof's batches do not. It takes the lock.
func (p *Prover) vouch(drafts []*segment.Segment, batches []*signedlog.Batch) (all []codec.Signed) {
	if len(drafts) == 0 {
		return nil
	}
	type placed struct {
		segment.Reading
		subregion int
	}
	shown, witnessed := map[placed]bool{}, map[report.Claim][]roster.SensorID{}
	for _, b := range batches {
		for _, t := range p.verify(b) {
			if t.HasReading {
				shown[placed{segment.Reading{Slot: t.Slot, Value: t.Value, X: t.X}, t.Subregion}] = true
			}
			for _, c := range slices.Concat(t.Earlier, t.Witnessed) {
				witnessed[c] = append(witnessed[c], t.Sensor)
			}
		}
	}
	for _, seg := range drafts {
		seg.Readings = slices.DeleteFunc(seg.Readings, func(r segment.Reading) bool { return shown[placed{r, seg.Subregion}] })
		// Withheld readings have their own proofs, and conflicts follow from the versions.
		seg.Conflicts, seg.Notes = nil, slices.DeleteFunc(seg.Notes, func(note segment.Note) bool {
			told := witnessed[report.Claim{Slot: note.Slot, Band: note.Band, Subregion: seg.Subregion}]
			return note.Proof != nil || told != nil && !slices.ContainsFunc(note.Witnesses, func(id roster.SensorID) bool { return !slices.Contains(told, id) })
		})
		if len(seg.Readings)+len(seg.Notes) > 0 {
			_, signed := seg.Sign(p.signer)
			all = append(all, signed)
		}
	}
	return all
}
