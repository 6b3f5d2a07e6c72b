package history

import (
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/view"
)

// An office log has an entry for each hour that is kept. No answer needs the entry of a segment that the ledger
// has adopted. So a start passes over those, and the catalog has them from its own list on the disk.

// settled is the part of an office log that a start passes over. It is a stored format.
type settled struct {
	// Chains says how far each has only entries, of segments that the checkpoint includes.
	Chains signedlog.Vector
	// Covered says whether the ledger had a use for the segments. It can gain one as the network grows.
	Covered bool
}

func settledKey(s int) []byte { return fmt.Appendf(nil, "Settled/%d", s) }

// entryChains is what has been read of a subregion's chains of entries.
type entryChains struct {
	// read says how far each chain has only entries. mixed has the chains that go on with anything else.
	read    signedlog.Vector
	mixed   map[signedlog.Incarnation]bool
	unsaved bool
	// refused is set once a segment has arrived that the ledger will adopt only after the next start.
	refused bool
}

// PassOver returns the part of a subregion's office log that the start must not read. It must come before any of that log is read.
func (hist *History) PassOver(sub *view.Subregion) signedlog.Vector {
	recalled := hist.catalog.Recall(hist.clock.Steady(), sub.Index)
	hist.expireSegments(sub) // the ledger may have done so just before a crash
	var saved settled
	if !recalled || codec.DecodeOwn(hist.disk.Get(settledKey(sub.Index)), &saved) != nil || saved.Covered != hist.ledger.Covers(sub.Index) {
		return nil
	}
	hist.chains.Of(sub).read = saved.Chains
	return saved.Chains
}

// NoteBatch must be given each batch of an office log that is read, with its records.
func (hist *History) NoteBatch(sub *view.Subregion, head signedlog.Head, records []office.Record) {
	chains := hist.chains.Of(sub)
	switch {
	case slices.ContainsFunc(records, func(r office.Record) bool { return r.Segment == nil || r.Segment.Imported }):
		if chains.mixed == nil {
			chains.mixed = map[signedlog.Incarnation]bool{}
		}
		chains.mixed[head.Incarnation] = true
	case !chains.mixed[head.Incarnation] && !sub.Office.Vector().Forked(head.Incarnation):
		chains.read, chains.unsaved = chains.read.With(head), true
	}
}

// settle goes with the next checkpoint, as the adoptions do.
func (hist *History) settle(sub *view.Subregion) {
	if chains := hist.chains.Of(sub); chains.unsaved && !chains.refused && hist.catalog.Whole(sub.Index) {
		chains.read, chains.unsaved = slices.DeleteFunc(slices.Clone(chains.read), sub.Office.Expired), false
		hist.ledger.SaveToo(disk.Change{Key: settledKey(sub.Index), Value: codec.Encode(settled{chains.read, hist.ledger.Covers(sub.Index)})})
	}
}
