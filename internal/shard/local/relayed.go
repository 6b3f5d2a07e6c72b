package local

import (
	"fmt"

	"example.com/levee/internal/platform/disk"
)

// Relayed is what this process has been told of another shard's alarms, as notes that it does
// not read. It is on the process's own disk alone, and matters only while that shard is down.
type Relayed struct {
	notes  *Notes
	prefix string
}

func (r Relayed) bounds() (from, to []byte) { return []byte(r.prefix), []byte(r.prefix + "\xff") }

// Keep stores a numbered note. Number 0 takes the place of all the earlier ones.
func (r Relayed) Keep(number int, note []byte) {
	changes := []disk.Change{{Key: fmt.Appendf(nil, "%s%016x", r.prefix, number), Value: note}}
	if from, to := r.bounds(); number == 0 {
		changes = []disk.Change{{Key: from, End: to}, changes[0]}
	}
	r.notes.mu.Lock()
	defer r.notes.mu.Unlock()
	r.notes.disk.Write(changes...)
	r.notes.sync()
}

// Each visits the notes in order. A note is valid only during the call.
func (r Relayed) Each(visit func(note []byte)) {
	from, to := r.bounds()
	r.notes.disk.Scan(from, to, func(_, note []byte) bool {
		visit(note)
		return true
	})
}
