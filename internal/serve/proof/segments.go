package proof

import (
	"fmt"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// evidence is one section's batches and segments, with every signature checked.
type evidence struct {
	batches []*signedlog.Batch
	// segments names those in store.
	segments []segment.ID
	store    segment.Store
}

func (v *verifier) checkEvidence(s *ledger.Section) (e evidence, err error) {
	e.store = segment.Store{Disk: disk.NewMemory()}
	for i, signed := range s.Segments {
		seg, err := segment.Open(signed, v.public)
		if err != nil {
			return e, fmt.Errorf("segment %d of the evidence is not signed by the Authority", i)
		}
		id := seg.IDOf(signed)
		e.store.Put(id, signed)
		e.segments = append(e.segments, id)
	}
	v.verdict.Segments += len(e.segments)
	e.batches, err = v.checkBatches(s.Batches)
	return e, err
}
