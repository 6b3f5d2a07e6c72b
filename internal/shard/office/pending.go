package office

import (
	"fmt"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// An operator's action is in force once it is on the disk of the process that took it, and goes with
// that disk until another has it too. The operator log marks it as pending for that long, across restarts.

// The keys of those actions lie between these two.
const firstPendingKey, endPendingKey = "Pending/", "Pending0"

// pendingAction is a stored format. It is a record of an office log, or a revision if Action has that number.
type pendingAction struct {
	Action    api.Action     `cbor:"1,keyasint"`
	Subregion int            `cbor:"2,keyasint,omitempty"`
	Head      signedlog.Head `cbor:"3,keyasint,omitzero"`
}

func (p pendingAction) key() []byte {
	return fmt.Appendf([]byte(firstPendingKey), "%d %d %d %d", p.Action.Revision, p.Subregion, p.Head.Incarnation, p.Head.Seq)
}

// pendingActions has those that this process has taken, and that no other disk is known to have.
type pendingActions struct {
	disk disk.Disk
	// all has the record of each, which is empty if an earlier start filed it.
	all map[pendingAction]Record
}

func (p *pendingActions) load(d disk.Disk) (err error) {
	p.disk, p.all = d, map[pendingAction]Record{}
	d.Scan([]byte(firstPendingKey), []byte(endPendingKey), func(_, blob []byte) bool {
		var a pendingAction
		if err = codec.DecodeOwn(blob, &a); err != nil {
			err = fmt.Errorf("the list of pending actions is damaged: %w", err)
		}
		p.all[a] = Record{}
		return err == nil
	})
	return err
}

func (p *pendingActions) add(a pendingAction, r Record) {
	p.all[a] = r
	p.disk.Write(disk.Change{Key: a.key(), Value: codec.Encode(a)})
}

// settle needs no sync: a mark that comes back is taken away again.
func (p *pendingActions) settle(copied func(pendingAction) bool) {
	var gone []disk.Change
	maps.DeleteFunc(p.all, func(a pendingAction, _ Record) bool {
		if !copied(a) {
			return false
		}
		gone = append(gone, disk.Change{Key: a.key(), End: append(a.key(), 0)})
		return true
	})
	if len(gone) > 0 {
		slices.SortFunc(gone, func(a, b disk.Change) int { return slices.Compare(a.Key, b.Key) })
		p.disk.Write(gone...)
	}
}

// givenAction is one that a peer has taken and sent, which it does before its own disk has it.
type givenAction struct {
	pendingAction
	taker message.Addr
	// synced is set once this process's disk has it.
	synced bool
}

// NoteGiven marks the actions that a peer has just taken and sent, until it confirms them, storage has them, or both control disks do.
func (o *Office) NoteGiven(taker message.Addr, sub *view.Subregion, b *signedlog.Batch) {
	for _, r := range RecordsOf(b) {
		if r.Action != nil {
			a := &givenAction{pendingAction: pendingAction{*r.Action, sub.Index, b.Head}, taker: taker}
			o.fromPeers = append(o.fromPeers, a)
			o.AfterSync(func() { a.synced = true })
		}
	}
}

// listPending returns the actions that may be on one disk only.
func (o *Office) listPending() (all []api.Action) {
	for a := range o.pending.all {
		all = append(all, a.Action)
	}
	for _, a := range o.fromPeers {
		if o.awaitsCopy(a) {
			all = append(all, a.Action)
		}
	}
	return all
}

func (o *Office) awaitsCopy(a *givenAction) bool {
	return o.layout.Owned.Contains(a.Subregion) && !o.held(a.pendingAction) && (!a.synced || !o.host.LevelWithReplica(o.layout.Subregion(a.Subregion)))
}

// ReviewPending settles the actions that have reached another disk with nobody waiting for that any more.
func (o *Office) ReviewPending() {
	o.unstored = slices.DeleteFunc(o.unstored, o.held)
	o.fromPeers = slices.DeleteFunc(o.fromPeers, func(a *givenAction) bool { return !o.awaitsCopy(a) })
	o.pending.settle(func(a pendingAction) bool {
		if a.Action.Revision != 0 {
			state := o.book.State()
			return o.gossip.Spread(state) || !needsStorage(a.Action) && o.replicaKeeps(state)
		}
		if !o.layout.Followed.Contains(a.Subregion) {
			return true // its growth was void
		}
		sub := o.layout.Subregion(a.Subregion)
		// A confirmation that is overdue may have been lost. The claims of other disks then do, but not for an enrolment's quorum.
		awaited := slices.ContainsFunc(o.unconfirmed, func(f *pendingRecord) bool {
			return f.batch.Head == a.Head && f.sub == sub && (f.enrols || o.clock.Steady().Sub(f.filed) <= 2*o.host.Patience())
		})
		return !awaited && (o.held(a) || o.host.LevelWithReplica(sub))
	})
}

// ConfirmRevisions takes the news that the revisions of a state are on a second disk, and whether that is a storage node's.
func (o *Office) ConfirmRevisions(s *revision.State, stored bool) {
	o.pending.settle(func(a pendingAction) bool {
		return (stored || !needsStorage(a.Action)) && slices.Contains(s.Actions, a.Action)
	})
}

// needsStorage reports whether a revision's action is one that two control disks cannot confirm.
func needsStorage(a api.Action) bool {
	return a.What == api.VerbRules || a.What == api.VerbRevokeToken || a.What == api.VerbRevoke
}

// NoteRevision marks an action as pending that this process has just made a revision for.
func (o *Office) NoteRevision(a api.Action) { o.pending.add(pendingAction{Action: a}, Record{}) }

// replicaKeeps is peerKeeps for a process whose disk can confirm a revision with this one's.
func (o *Office) replicaKeeps(s *revision.State) bool {
	return slices.ContainsFunc(o.peers, func(p message.Addr) bool { return o.plan.ConfirmTogether(o.index, p.Index) && o.gossip.Keeps(p, s) })
}

// peerKeeps reports whether another control process has the revisions of a state on its disk.
func (o *Office) peerKeeps(s *revision.State) bool {
	return slices.ContainsFunc(o.peers, func(p message.Addr) bool { return o.gossip.Keeps(p, s) })
}
