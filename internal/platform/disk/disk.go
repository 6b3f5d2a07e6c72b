package disk

import "bytes"

// Disk keeps writes in order: after a power cut, some prefix of them survives
// that includes all that was synced.
//
// No method returns an error. A node that cannot read or write must stop,
// since signing an answer from a failed read would make it look like a cheat.
// Get and Scan are safe for concurrent use with the rest.
type Disk interface {
	// Get returns the value, which the caller may keep but not change, or nil.
	Get(key []byte) []byte
	// Scan visits the keys in [from, to) in order until visit returns false.
	// The slices are valid only during the call, which must not use the Disk.
	Scan(from, to []byte, visit func(key, value []byte) bool)
	// Write applies the changes atomically. Reads see them at once. The
	// caller must not change the slices afterwards.
	Write(changes ...Change)
	// Sync starts making earlier writes durable and returns at once. When they
	// are, the host calls the node's Synced with this ticket or a later one.
	Sync(ticket uint64)
	// Damaged stops a node that has found its stored data to contradict itself.
	// It does not return. The next start sets the store aside and begins empty.
	Damaged(cause error)
}

// Change sets Key to Value, or, if End is set, deletes the keys in [Key, End).
type Change struct{ Key, Value, End []byte }

// Delete returns the change that deletes one key.
func Delete(key []byte) Change { return Change{Key: key, End: append(key[:len(key):len(key)], 0)} }

// DeletesOne reports whether Delete could have made the change.
func (c Change) DeletesOne() bool {
	return len(c.End) == len(c.Key)+1 && c.End[len(c.Key)] == 0 && bytes.HasPrefix(c.End, c.Key)
}

// Clear deletes the keys in [from, to). It names them if they are few, since
// every deletion of a range slows later reads until the store has compacted it.
func Clear(d Disk, from, to []byte) {
	const few = 8
	var changes []Change
	d.Scan(from, to, func(key, _ []byte) bool {
		changes = append(changes, Delete(bytes.Clone(key)))
		return len(changes) <= few
	})
	if len(changes) > few {
		d.Write(Change{Key: from, End: to})
	} else if len(changes) > 0 {
		d.Write(changes...)
	}
}

// Scanner is Disk.Scan for a store that may be damaged.
type Scanner func(from, to []byte, visit func(key, value []byte) bool) error
