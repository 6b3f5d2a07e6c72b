package office

import (
	"encoding/binary"
	"maps"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// A revoked sensor's claim counts only in a batch that a revocation names, or that leads to such a
// batch by hashes. A number would not do: a cheat, or a thief, can sign another batch with any.
//
// Hashes point backwards and logs are fetched forwards. So a process that has yet to
// reach a named batch puts off the claims before it, and enters them when it does.

const (
	// tablePutOff lists the batches whose claims were put off: see putOffKey.
	tablePutOff = 'O'
	// fewBranches is how many tips of a log a revocation names without looking at what is in them.
	fewBranches = 64
	// A revocation looks at up to lookBack batches of a log that no backup has, and names up to mostUnbacked of them.
	lookBack, mostUnbacked = 4096, 256
)

// positions returns heads that cover all that a log, as it is held, says of a sensor.
func (r *Revoker) positions(log *signedlog.Archive, id roster.SensorID) (heads signedlog.Vector) {
	tips := slices.DeleteFunc(slices.Clone(log.Vector()), log.Expired)
	if len(tips) <= fewBranches {
		return tips
	}
	// A cheat has made them, and every node keeps a revocation for good. So only batches with news of the sensor are named.
	seen := map[report.ID]bool{}
	for _, tip := range tips.Highest() {
		forked := log.Vector().Forked(tip.Incarnation)
		for b := range log.After(signedlog.Head{Incarnation: tip.Incarnation}) {
			switch {
			case !r.bringsNews(b, id, seen):
			case forked:
				heads = append(heads, b.Head)
			default:
				heads = heads.With(b.Head)
			}
		}
	}
	return heads
}

// lastingPositions adds to some positions how far each holder has got, and the batches that have yet to reach a backup. A tip may be on too few disks to last, and without
// it nothing would show that the batches before it, which have been acknowledged, lead to the revocation.
func (r *Revoker) lastingPositions(sub *view.Subregion, id roster.SensorID, named signedlog.Vector) signedlog.Vector {
	heads := slices.Concat(named, r.unbacked(sub, id, named))
	for _, h := range sub.Holders {
		for _, tip := range named.Highest() {
			if held := h.Claimed().Of(tip.Incarnation); held.Seq < tip.Seq && !sub.Data.Expired(held) && sub.Data.Has(held) {
				heads = append(heads, held)
			}
		}
	}
	return signedlog.Ordered(heads)
}

// unbacked returns the batches before some tips that tell of a sensor, and that no backup has. They may get there later, and the tips never.
func (r *Revoker) unbacked(sub *view.Subregion, id roster.SensorID, tips signedlog.Vector) (heads signedlog.Vector) {
	looked := 0
	for _, h := range tips {
		var backed uint64
		for _, backup := range sub.Holders[1:] {
			backed = max(backed, backup.Claimed().Of(h.Incarnation).Seq)
		}
		for ; h.Seq > backed && looked < lookBack && len(heads) < mostUnbacked; looked++ {
			b := sub.Data.Batch(h)
			if b == nil {
				break
			}
			if r.bringsNews(b, id, map[report.ID]bool{}) {
				heads = append(heads, h)
			}
			h = b.Parent
		}
	}
	return heads
}

// bringsNews reports whether a batch has an authentic report that is by a sensor or tells of it, and is not yet in seen.
func (r *Revoker) bringsNews(b *signedlog.Batch, id roster.SensorID, seen map[report.ID]bool) (news bool) {
	about := func(c report.Claim) bool { return c.Sensor == id }
	for _, entry := range b.Entries {
		parsed, err := report.Parse(r.plan, entry)
		if err != nil || parsed.Sensor != id && !slices.ContainsFunc(parsed.Block.Claims(), about) {
			continue
		}
		if entryID := report.IDOf(entry); !seen[entryID] && r.ledger.Authentic(entry) != nil {
			seen[entryID], news = true, true
		}
	}
	return news
}

// LeadsTo reports whether a batch is known to be at or before one of a revocation's positions.
func (r *Revoker) LeadsTo(b *signedlog.Batch, revocation revision.Revocation) bool {
	return r.covers(revocation, r.layout.Subregion(b.Log.Subregion).Data, b.Head)
}

// covers is leadsTo for a head that the log holds. Of one that has expired, nothing is known.
func (r *Revoker) covers(revocation revision.Revocation, log *signedlog.Archive, h signedlog.Head) bool {
	named := revocation.Logged[log.Log.Subregion].Tips(h.Incarnation)
	switch {
	case log.Expired(h):
		return false
	case !log.Vector().Forked(h.Incarnation):
		return slices.ContainsFunc(named, func(head signedlog.Head) bool { return head.Seq >= h.Seq && log.Has(head) })
	}
	for _, head := range named {
		for !r.ancestors[ancestor{revocation.Sensor, head}] {
			b := log.Batch(head)
			if b == nil {
				break
			}
			r.ancestors[ancestor{revocation.Sensor, head}], head = true, b.Parent
		}
	}
	return r.ancestors[ancestor{revocation.Sensor, h}]
}

// ancestor is a batch of a forked chain that leads to a position in a sensor's revocations.
type ancestor struct {
	sensor roster.SensorID
	head   signedlog.Head
}

// CutToHeld returns revocations without the positions that this process has yet to reach.
func (r *Revoker) CutToHeld(all []revision.Revocation) []revision.Revocation {
	for i := range all {
		all[i].Logged = maps.Clone(all[i].Logged)
		for s, heads := range all[i].Logged {
			all[i].Logged[s] = slices.DeleteFunc(slices.Clone(heads), r.awaited[s].Contains)
		}
	}
	return all
}

// await notes the positions of a revocation that this process has yet to reach.
func (r *Revoker) await(revocation revision.Revocation) {
	for s, heads := range revocation.Logged {
		if r.layout.Followed.Contains(s) {
			r.awaited[s] = signedlog.Ordered(slices.DeleteFunc(slices.Concat(r.awaited[s], heads), r.layout.Subregion(s).Data.Has))
		}
	}
}

func putOffKey(s int, h signedlog.Head) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{tablePutOff}, uint16(s)), h.Hash[:]...)
}

// NoteRead must be called for each batch of reports that has been entered.
func (r *Revoker) NoteRead(sub *view.Subregion, b *signedlog.Batch) {
	awaited := r.awaited[sub.Index]
	revoked := func(slot roster.Slot) bool { return r.ledger.Revoked(slot.Sensor) }
	if b.Head.Seq < awaited.Of(b.Head.Incarnation).Seq && slices.ContainsFunc(view.SlotsIn(r.plan, b), revoked) {
		r.disk.Write(disk.Change{Key: putOffKey(sub.Index, b.Head), Value: codec.Encode(b.Head)})
	}
	if awaited.Contains(b.Head) {
		r.awaited[sub.Index] = slices.DeleteFunc(awaited, func(h signedlog.Head) bool { return h == b.Head })
		r.EnterPutOff(sub)
		r.logs.ReadProofsAgain(sub)
	}
}

// EnterPutOff enters a log's batches whose claims were put off. They stay listed for as long
// as they are held, since a crash may undo that, and a later revocation may name more.
func (r *Revoker) EnterPutOff(sub *view.Subregion) {
	table := binary.BigEndian.AppendUint16([]byte{tablePutOff}, uint16(sub.Index))
	var heads []signedlog.Head
	r.disk.Scan(table, disk.End(table), func(_, value []byte) bool {
		var h signedlog.Head
		if codec.DecodeOwn(value, &h) == nil {
			heads = append(heads, h)
		}
		return true
	})
	for _, h := range signedlog.Ordered(heads) {
		if b := sub.Data.Batch(h); b != nil {
			r.logs.EnterAgain(sub, b)
		} else {
			r.disk.Write(disk.Change{Key: putOffKey(sub.Index, h), End: disk.End(putOffKey(sub.Index, h))})
		}
	}
}
