package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/signedlog"
)

// A new batch that comes before its parent is kept until that has been fetched. Otherwise it would have to be fetched
// and checked again. In a flood another would come meanwhile, so a process that was slow to fetch would never catch up.

// orphanRoom is how many bytes of a ration those of one log may take. That is more than a flood brings during a fetch.
const orphanRoom = 64 << 10

// orphan is a genuine batch from a subregion's primary, which has come through its leader unless that is nil.
type orphan struct {
	leader *peer
	batch  *signedlog.Batch
}

// keepOrphan lets go of the oldest, if there is no room. Those are fetched first.
func (sub *subregion) keepOrphan(o orphan) {
	if slices.ContainsFunc(sub.orphans, func(kept orphan) bool { return kept.batch.Head == o.batch.Head }) {
		return
	}
	sub.orphans = append(sub.orphans, o)
	size := 0
	for i, kept := range slices.Backward(sub.orphans) {
		if size += catchup.Cost(kept.batch); size > orphanRoom {
			sub.orphans = slices.Delete(sub.orphans, 0, i+1)
			return
		}
	}
}

// adoptOrphans takes those whose parents are held. It must follow the entering of fetched batches.
func (in *intake) adoptOrphans(sub *subregion) {
	waiting := sub.orphans
	sub.orphans = nil
	for _, o := range waiting {
		switch {
		case sub.data.Has(o.batch.Head):
		case sub.data.Has(o.batch.Parent):
			in.addPush(o.leader, sub.holders[0], o.batch, pushLate)
		default:
			sub.orphans = append(sub.orphans, o)
		}
	}
}
