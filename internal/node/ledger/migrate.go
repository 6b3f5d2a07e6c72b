package ledger

import "example.com/levee/internal/platform/disk"

// Discard returns the changes that delete a saved ledger, but for its floor.
// Reading the logs again then rebuilds it.
func Discard() (changes []disk.Change) {
	for _, table := range []byte{tablePage, tableSubregion} {
		changes = append(changes, disk.Change{Key: []byte{table}, End: []byte{table + 1}})
	}
	return changes
}
