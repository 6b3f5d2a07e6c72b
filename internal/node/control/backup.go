package control

import (
	"slices"

	"example.com/levee/internal/node/availability"
)

// Unsure returns the subregions, of a pending query that is ready, about which this
// process's store may lack something that storage had confirmed when it began.
// They include other shards' if it names a segment of theirs that it lacks.
// Call it after the store has been copied.
func (t *PendingQuery) Unsure() (subregions []int) {
	t.node.mu.Lock()
	defer t.node.mu.Unlock()
	for i, s := range t.query.Subregions {
		if f := t.parts[i].Facts; f.Storage != availability.Available || f.UnreadFrom < f.UnreadUntil || !t.node.history.catalog.WholeSince(s, t.began) {
			subregions = append(subregions, s)
		}
	}
	for s := range t.node.layout.followed.All {
		if !t.node.layout.owned.Contains(s) && !t.node.history.catalog.WholeSince(s, t.began) {
			subregions = append(subregions, s)
		}
	}
	slices.Sort(subregions)
	return subregions
}
