package history

import (
	"fmt"
	"slices"

	"example.com/levee/internal/node/control/office"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
)

// An office log has an entry for each hour that is kept. No answer needs the entry of a segment that the ledger
// has adopted. So a start passes over those, and they are recalled afterwards for the checks of the holders' copies.

const (
	// recalledAtStart entries take a few tenths of a second. A small or young network has no more.
	recalledAtStart = 16384
	recalledAtOnce  = 128
)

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

// passedOver is the rest of a chain that is yet to be recalled.
type passedOver struct {
	sub  *view.Subregion
	next signedlog.Head
	last uint64
}

// PassOver returns the part of a subregion's office log that the start must not read.
func (hist *History) PassOver(sub *view.Subregion) signedlog.Vector {
	var saved settled
	if codec.DecodeOwn(hist.disk.Get(settledKey(sub.Index)), &saved) != nil || saved.Covered != hist.ledger.Covers(sub.Index) {
		return nil
	}
	hist.chains.Of(sub).read = saved.Chains
	for _, tip := range saved.Chains {
		hist.passedOver = append(hist.passedOver, passedOver{sub, signedlog.Head{Incarnation: tip.Incarnation, Seq: 1}, tip.Seq})
	}
	return saved.Chains
}

// BeginRecall must follow the calls of PassOver.
func (hist *History) BeginRecall() { hist.recall(recalledAtStart) }

// Recall gives the catalog some of the entries that were passed over, and reports whether there are more.
func (hist *History) Recall() (more bool) { return hist.recall(recalledAtOnce) }

func (hist *History) recall(most int) (more bool) {
	defer func() { hist.catalog.Partial = more }()
	for ; len(hist.passedOver) > 0; hist.passedOver = hist.passedOver[1:] {
		rest := &hist.passedOver[0]
		for b := range rest.sub.Office.After(rest.next) {
			if b.Head.Seq > rest.last {
				break
			}
			for _, r := range office.RecordsOf(b) {
				if r.Segment != nil {
					hist.readEntry(*r.Segment)
				}
			}
			if rest.next, most = b.Head, most-1; most == 0 {
				return true
			}
		}
	}
	return false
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
