package signedlog

import (
	"bytes"
	"slices"

	"example.com/levee/internal/platform/disk"
)

// IndexAgain must be called when the plan has more sensors than the one under which a batch may have been
// written. It gives their rows a place in the index, which has every entry that it could not read under period 0.
func (a *Archive) IndexAgain() {
	var keys [][]byte
	a.disk.Scan(a.indexKey(0), a.indexKey(1), func(key, _ []byte) bool {
		keys = append(keys, slices.Clone(key))
		return true
	})
	for _, key := range keys {
		signed := a.disk.Get(key[batchKeyAt:])
		if signed == nil {
			continue // it has expired
		}
		changes := a.index(mustParse(signed), key[batchKeyAt:])
		if !slices.ContainsFunc(changes, func(c disk.Change) bool { return bytes.Equal(c.Key, key) }) {
			changes = append(changes, disk.Delete(key))
		}
		a.disk.Write(changes...)
	}
}
