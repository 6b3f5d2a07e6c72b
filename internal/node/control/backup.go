package control

import (
	"slices"

	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/message"
)

// A backup is a copy of the store, made once a query about every owned subregion is ready. It may
// name a segment that it lacks. That loses nothing if the ledger has read the originals: the
// restored network gives the segment up, and seals them again.

// Unsure returns the subregions, of a pending query that is ready, about which the process
// may lack a reading, a record or a revision that storage had confirmed when it began.
func (t *PendingQuery) Unsure() []int {
	subregions := t.unlevel()
	for i, s := range t.query.Subregions {
		if f := t.parts[i].Facts; f.Storage != availability.Available || f.UnreadFrom < f.UnreadUntil {
			subregions = append(subregions, s)
		}
	}
	slices.Sort(subregions)
	return slices.Compact(subregions)
}

// unlevel returns the query's available subregions whose node may have records or revisions that the process lacks.
func (t *PendingQuery) unlevel() (subregions []int) {
	n := t.node
	inDoubt := n.RecordsInDoubt(t.query.Subregions)
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, s := range t.query.Subregions {
		if t.parts[i].Facts.Storage == availability.Available && (slices.Contains(inDoubt, s) || n.gossip.OutOfStep(message.StorageAddr(s))) {
			subregions = append(subregions, s)
		}
	}
	return subregions
}

// CatchingUp reports whether a backup would be better for waiting: the process was
// still reading some log when the pending query became ready, or is still fetching segments, records or revisions.
func (t *PendingQuery) CatchingUp() bool {
	if len(t.unlevel()) > 0 {
		return true
	}
	n := t.node
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.history.catalog.AllRead(n.layout.followed) || slices.ContainsFunc(t.parts, func(s ledger.Standing) bool {
		return s.Facts.Storage.State() == availability.CatchingUp || s.Facts.UnreadFrom < s.Facts.UnreadUntil
	})
}

// Checkpoint saves the ledger, so that a copy of the store has it even if the originals are deleted first.
func (n *Node) Checkpoint() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reader.checkpoint()
}
