package control

import "example.com/levee/internal/node/availability"

// Unsure returns the subregions, of a pending query that is ready, about which this
// process's store may lack something that storage had confirmed when it began.
// Call it after the store has been copied.
func (t *PendingQuery) Unsure() (subregions []int) {
	t.node.mu.Lock()
	defer t.node.mu.Unlock()
	for i, s := range t.query.Subregions {
		if f := t.parts[i].Facts; f.Storage != availability.Available || f.UnreadFrom < f.UnreadUntil || !t.node.history.catalog.WholeSince(s, t.began) {
			subregions = append(subregions, s)
		}
	}
	return subregions
}
