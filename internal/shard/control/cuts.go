package control

import (
	"log/slog"
	"slices"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// Whoever has a former signer of the Authority can sign office records, and a storage node that is captured, or that
// missed the replacement of the root, could bring them in. So once a process has read an office log, it records
// the heads under former signers: a cut. From then on a storage node can bring only what leads to some cut's head.
//
// Cuts add up, and a process records whatever its peers bring beyond them. So a replica that was away loses no record.
// Until a copy has read a cut it takes everything, since an empty one must not pass for whole without its past.

// cutter decides which office batches under former signers count.
type cutter struct {
	public *keys.Public
	office *office.Office
	log    *slog.Logger
}

// cutting is the cutter's record of one subregion.
type cutting struct {
	// heads is the union of the cuts, if made says that there is any.
	heads signedlog.Vector
	made  bool
	// covered is set while the copy is known to hold nothing under a former signer beyond them.
	covered bool
}

// guard has the cutter judge what a holder sends.
func (c *cutter) guard(h *holder) {
	h.office.Admit = func(b *signedlog.Batch) bool {
		cut := &h.sub.cutting
		return !cut.made || !b.Superseded(c.public) || leadsToPin(cut.heads, h.sub.office, b.Head)
	}
}

// noteBatch takes each office batch that is new to the copy.
func (c *cutter) noteBatch(sub *subregion, b *signedlog.Batch) {
	sub.cutting.covered = sub.cutting.covered && !b.Superseded(c.public)
}

// noteCut takes each cut that is read, with its batch.
func (c *cutter) noteCut(sub *subregion, in *signedlog.Batch, cut office.Cut) {
	if in.Superseded(c.public) {
		return
	}
	sub.cutting.heads, sub.cutting.made = signedlog.Ordered(slices.Concat(sub.cutting.heads, cut.Heads)), true
	for _, h := range sub.holders {
		h.office.Reconsider()
	}
}

// hasReadMost reports whether the copy has all that most holders have. It cannot wait for the last, which may be the one that
// a thief has reached. Whatever else that has confirmed is also on the disk of its writer, who makes a cut too.
func hasReadMost(sub *subregion) bool {
	read := 0
	for _, h := range sub.holders {
		if h.node.replied != 0 && h.office.Matched() {
			read++
		}
	}
	return 2*read > len(sub.holders)
}

// tend must be called once a heartbeat for each owned subregion, unless the process has yet to fill an empty disk with its logs.
func (c *cutter) tend(sub *subregion) {
	cut := &sub.cutting
	if cut.covered || len(c.public.Former) == 0 || !hasReadMost(sub) {
		return
	}
	cut.covered = true
	beyond := slices.DeleteFunc(slices.Clone(sub.office.Vector()), func(tip signedlog.Head) bool {
		if cut.heads.Contains(tip) || leadsToPin(cut.heads, sub.office, tip) {
			return true
		}
		b := sub.office.Batch(tip)
		return b == nil || !b.Superseded(c.public)
	})
	if len(beyond) > 0 || !cut.made {
		c.office.Record(sub.view, office.Record{Cut: &office.Cut{Heads: beyond}}, nil)
		c.log.Info("cut the office log under former signers", "subregion", sub.index, "heads", len(beyond))
	}
}
