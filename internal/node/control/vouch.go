package control

import (
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A report that is dated absurdly far ahead keeps no batch, and is sealed only once its date is old.
// Meanwhile a ledger that has read it has a row that neither a batch nor a segment shows. A proof
// carries such rows in segments of its own, which are as true as any: the ledger has checked their tags.

// deletedAhead reports whether one of the logs has lost such a report, and it has not expired.
func (hist *history) deletedAhead(logs []int) bool {
	return slices.ContainsFunc(logs, func(s int) bool {
		horizon, _ := hist.layout.subregion(s).data.Horizon()
		return horizon.Ahead != 0 && horizon.Ahead >= hist.ledger.Floor() || hist.untold[s] != 0 && hist.ledger.Unsealed(s, hist.untold[s]) != nil
	})
}

// untoldKey holds history.untold.
var untoldKey = []byte("Ahead")

// recallUntold must be called once the ledger has been brought up to the logs. Horizons of earlier releases did not say
// whether they let such a report go. So at the first start since, all that the ledger had not sealed may have been.
func (hist *history) recallUntold() error {
	if blob := hist.disk.Get(untoldKey); blob != nil {
		return codec.DecodeOwn(blob, &hist.untold)
	}
	hist.untold = map[int]roster.Period{}
	deleted := slices.ContainsFunc(hist.layout.subregions, func(sub *subregion) bool { return sub.data.Reminder(0) != nil })
	for s := range hist.layout.followed.All {
		if !deleted || !hist.ledger.Covers(s) {
			continue
		}
		for _, interval := range hist.ledger.Unsealed(s, roster.MaxPeriods) {
			hist.untold[s] = interval.Last + 1
		}
	}
	hist.disk.Write(disk.Change{Key: untoldKey, Value: codec.Encode(hist.untold)})
	return nil
}

// vouch signs what some drafts say and a proof's batches do not. It takes the lock.
func (n *Node) vouch(drafts []*segment.Segment, batches []*signedlog.Batch) (all []codec.Signed) {
	if len(drafts) == 0 {
		return nil
	}
	type placed struct {
		segment.Reading
		subregion int
	}
	shown, witnessed := map[placed]bool{}, map[report.Claim]bool{}
	for _, b := range batches {
		for _, t := range n.verify(b) {
			if t.HasReading {
				shown[placed{segment.Reading{Slot: t.Slot, Value: t.Value, X: t.X}, t.Subregion}] = true
			}
			for _, c := range slices.Concat(t.Earlier, t.Witnessed) {
				witnessed[c] = true
			}
		}
	}
	for _, seg := range drafts {
		seg.Readings = slices.DeleteFunc(seg.Readings, func(r segment.Reading) bool { return shown[placed{r, seg.Subregion}] })
		// Withheld readings have their own proofs, and conflicts follow from the versions.
		seg.Conflicts, seg.Notes = nil, slices.DeleteFunc(seg.Notes, func(note segment.Note) bool {
			return note.Proof != nil || witnessed[report.Claim{Slot: note.Slot, Band: note.Band, Subregion: seg.Subregion}]
		})
		if len(seg.Readings)+len(seg.Notes) > 0 {
			_, signed := seg.Sign(n.Authority.Signer())
			all = append(all, signed)
		}
	}
	return all
}
