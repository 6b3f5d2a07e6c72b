package control

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// maxOrphans is how many batches wait for their parents, for each holder.
const maxOrphans = 32

// orphans are batches that a holder sent before their parents had come. Mostly
// a datagram was lost or overtaken, and the parent follows in a moment.
//
// Each bears its writer's signature, so it also proves that the log has more
// than the ledger has read. That proof stands until the holder's word is fresh
// again or the batch has been read, however long the holder is silent.
type orphans struct {
	batches []*signedlog.Batch
	// dropped has the highest head of each chain, of those for which there was no room.
	// overflowed is set if there was none for that either.
	dropped    signedlog.Vector
	overflowed bool
	// latest is when the last one came.
	latest roster.Time
}

func (o *orphans) keep(now roster.Time, b *signedlog.Batch) {
	o.latest = now
	switch {
	case slices.ContainsFunc(o.batches, func(kept *signedlog.Batch) bool { return kept.Head == b.Head }):
	case len(o.batches) < maxOrphans:
		o.batches = append(o.batches, b)
	case len(o.dropped) == maxOrphans:
		o.overflowed = true
	case o.dropped.Of(b.Head.Incarnation).Seq < b.Head.Seq:
		o.dropped = o.dropped.With(b.Head)
	}
}

// forgetRead lets go of those that have come another way. They prove nothing any more.
func (o *orphans) forgetRead(log *signedlog.Archive) {
	o.batches = slices.DeleteFunc(o.batches, func(b *signedlog.Batch) bool { return log.Has(b.Head) })
	o.dropped = slices.DeleteFunc(o.dropped, log.Has)
}

// next takes out a batch that the log no longer lacks the parent of, if there is one.
func (o *orphans) next(log *signedlog.Archive) *signedlog.Batch {
	i := slices.IndexFunc(o.batches, func(b *signedlog.Batch) bool { return log.Has(b.Parent) || log.Expired(b.Parent) })
	if i < 0 {
		return nil
	}
	b := o.batches[i]
	o.batches = slices.Delete(o.batches, i, i+1)
	return b
}

// any reports whether the ledger is known to lack a batch.
func (o *orphans) any() bool { return len(o.batches)+len(o.dropped) > 0 || o.overflowed }

// outdate forgets the orphans once the ledger has caught up with the reply to a probe sent
// after the last of them came. That reply named everything that the holder had.
func (o *orphans) outdate(probed roster.Time) {
	if probed > o.latest {
		*o = orphans{}
	}
}
