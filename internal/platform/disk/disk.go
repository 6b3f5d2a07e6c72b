package disk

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

// Clear deletes the keys in [from, to). It writes nothing if there are none,
// since every deletion slows later reads until the store has compacted it.
func Clear(d Disk, from, to []byte) {
	found := false
	d.Scan(from, to, func(_, _ []byte) bool {
		found = true
		return false
	})
	if found {
		d.Write(Change{Key: from, End: to})
	}
}

// Scanner is Disk.Scan for a store that may be damaged.
type Scanner func(from, to []byte, visit func(key, value []byte) bool) error
