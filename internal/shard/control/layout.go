package control

import (
	"slices"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/view"
)

// layout is the subregions and storage nodes that a process deals with. Which
// they are is fixed by Open, so it may be read without the lock.
type layout struct {
	// owned is the subregions that it answers for, and followed those whose logs it copies.
	// reached adds their backups.
	owned, followed, reached roster.Span
	// subregions covers followed, and nodes covers reached.
	subregions []*subregion
	nodes      []*storageNode
	// view is what the packages under this one see.
	view view.Layout
}

// subregion is a followed subregion's logs and their audit.
type subregion struct {
	index        int
	data, office *signedlog.Archive
	// holders are the storage nodes that keep the logs, the primary first.
	holders []*holder
	// waiting are the queries that need fresh replies, oldest first.
	// asked is set if no holder has been probed since the last of them asked for that.
	asked   bool
	waiting []waiter
	// repeats rations the batches that are passed on again.
	repeats *catchup.Ration
	pinning pinning
	cutting cutting
	alarms  *alarm.Log
	view    *view.Subregion

	// lastEntered is the precaution's number for the latest batch that may have rows of the subregion.
	lastEntered uint64

	// orphans are oldest first.
	orphans []orphan

	waking  waking
	passage passage
	// filling is nil unless a holder is being asked for batches that were skipped.
	filling *filling
}

// servedPerSecond is the bytes that one storage node may fetch.
const servedPerSecond = 4 << 20

func newLayout(plan *roster.Plan, control int, start signedlog.Incarnation) layout {
	l := layout{owned: plan.Owned(control), followed: plan.Followed(control)}
	l.view = view.Layout{Owned: l.owned, Followed: l.followed}
	l.reached = plan.Widen(l.followed, 1)
	// Where subregions were added, both backups can be on one side.
	l.reached.First = min(l.reached.First, slices.Min(plan.Backups(l.followed.First)))
	l.reached.Last = max(l.reached.Last, slices.Max(plan.Backups(l.followed.Last)))
	for index := range l.reached.All {
		node := &storageNode{addr: message.StorageAddr(index), added: addedAt(plan, index), door: newDoor(), probing: probing{Probes: fresh.NewProbes(uint32(start))},
			served: catchup.Ration{PerSecond: servedPerSecond, Saved: steady.Patience}, carried: catchup.Ration{PerSecond: carriedPerSecond, Saved: carriedSaved}}
		for i := range node.passed {
			node.passed[i] = catchup.Ration{PerSecond: catchup.WriteRation(plan, index).PerSecond, Saved: steady.Patience}
		}
		node.publishRoute()
		l.nodes = append(l.nodes, node)
	}
	return l
}

// follow opens the logs of the next followed subregion.
func (l *layout) follow(plan *roster.Plan, public *keys.Public, d disk.Disk, s int) (err error) {
	sub := &subregion{index: s, alarms: alarm.NewLog(s)}
	sub.data, err = signedlog.Open(plan, public, d, signedlog.Log{Subregion: s})
	if err != nil {
		return err
	}
	sub.office, err = signedlog.Open(plan, public, d, signedlog.Log{Subregion: s, Office: true})
	if err != nil {
		return err
	}
	sub.view = &view.Subregion{Index: s, Data: sub.data, Office: sub.office, Alarms: sub.alarms}
	for _, index := range plan.Holders(s) {
		h := &holder{node: l.node(index), sub: sub}
		h.data.Archive, h.office.Archive = sub.data, sub.office
		sub.holders, h.node.holders = append(sub.holders, h), append(h.node.holders, h)
		sub.view.Holders = append(sub.view.Holders, h)
	}
	sub.repeats = catchup.WriteRation(plan, s)
	sub.repeats.Saved = steady.Seldom
	// The backups hold only what has passed this ration.
	sub.holders[0].data.Ration = catchup.WriteRation(plan, s)
	sub.holders[0].data.Ration.Saved = outageSaved
	l.subregions, l.view.Subregions = append(l.subregions, sub), append(l.view.Subregions, sub.view)
	return nil
}

func (l *layout) node(index int) *storageNode { return l.nodes[index-l.reached.First] }

// find returns nil unless the address is that of a storage node that the process reaches.
func (l *layout) find(addr message.Addr) *storageNode {
	if addr.Role != message.Storage || !l.reached.Contains(addr.Index) {
		return nil
	}
	return l.node(addr.Index)
}

func (l *layout) subregion(s int) *subregion { return l.subregions[s-l.followed.First] }

// holds reports whether the process has a batch, hash and all. That may be nil.
func (l *layout) holds(b *signedlog.Batch) bool {
	if b == nil || !l.followed.Contains(b.Log.Subregion) {
		return false
	}
	archive := l.subregion(b.Log.Subregion).data
	if b.Log.Office {
		archive = l.subregion(b.Log.Subregion).office
	}
	return !archive.Expired(b.Head) && !archive.Skipped(b.Head) && archive.Has(b.Head)
}

func (l *layout) ownedSubregions() []*subregion {
	return l.subregions[l.owned.First-l.followed.First:][:l.owned.Len()]
}

// keeper returns the subregion whose log holds the alarms about no subregion in particular.
func (l *layout) keeper() *subregion { return l.subregion(l.owned.First) }

// holding returns the storage nodes that keep a followed log.
func (l *layout) holding() []*storageNode {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(node *storageNode) bool { return len(node.holders) == 0 })
}

// episodes returns the alarm history of the owned subregions.
func (l *layout) episodes() (all []alarm.Episode) {
	for _, sub := range l.ownedSubregions() {
		all = append(all, sub.alarms.Episodes()...)
	}
	return all
}

// outageSaved is the most that it saves up. An honest node logs under an eighth of its ration, so the backlog of three weeks is read as fast as the link allows.
const outageSaved = 3 * 24 * time.Hour
