package control

import (
	"slices"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
)

// A backup is a copy of the store, made once a query about every owned subregion is ready. It may
// name a segment that it lacks. That loses nothing if the ledger has read the originals: the
// restored network gives the segment up, and seals them again.

// Unsure returns the subregions, of a pending query that is ready, about which the
// ledger may lack something that storage had confirmed when it began.
func (t *PendingQuery) Unsure() (subregions []int) {
	for i, s := range t.query.Subregions {
		if f := t.parts[i].Facts; f.Storage != availability.Available && !t.parts[i].lull || f.UnreadFrom < f.UnreadUntil {
			subregions = append(subregions, s)
		}
	}
	slices.Sort(subregions)
	return subregions
}

// Unlevel returns its other subregions whose node may have records or revisions that the process lacks.
func (t *PendingQuery) Unlevel() []int {
	n, unsure := t.node, t.Unsure()
	inDoubt := n.RecordsInDoubt(t.query.Subregions)
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.query.Subregions), func(s int) bool {
		return slices.Contains(unsure, s) || !slices.Contains(inDoubt, s) && !n.gossip.OutOfStep(message.StorageAddr(s))
	})
}

// CatchingUp reports whether a backup would be better for waiting: the process was
// still reading some log when the pending query became ready, or is still fetching segments.
func (t *PendingQuery) CatchingUp() bool {
	n := t.node
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.history.Catalog().AllRead(n.layout.followed) || slices.ContainsFunc(t.parts, func(s *assessment) bool {
		return s.Facts.Storage.State() == availability.CatchingUp || s.Facts.UnreadFrom < s.Facts.UnreadUntil
	})
}

// Checkpoint saves the ledger, so that a copy of the store has it even if the originals are deleted first.
func (n *Node) Checkpoint() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reader.checkpoint()
}
