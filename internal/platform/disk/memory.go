package disk

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

// Memory is a Disk for simulations and tests. It can lose power.
type Memory struct {
	// OnSync is called by Sync. Its owner later calls Flush and the node's Synced.
	OnSync func(ticket uint64)

	mu   sync.RWMutex
	tree *btree.BTreeG[Change]
	// undo holds, for each write not yet flushed, the entries it replaced; a
	// nil Value marks a key that did not exist.
	undo [][]Change
	// flushed counts the writes before undo[0]; marks gives that count at each Sync.
	flushed int
	marks   []mark
}

type mark struct {
	ticket uint64
	writes int
}

// NewMemory returns an empty disk.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewG(16, func(a, b Change) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
}

// Get implements Disk.
func (m *Memory) Get(key []byte) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	entry, _ := m.tree.Get(Change{Key: key})
	return entry.Value
}

// Scan implements Disk.
func (m *Memory) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.tree.AscendRange(Change{Key: from}, Change{Key: to}, func(e Change) bool { return visit(e.Key, e.Value) })
}

// Write implements Disk.
func (m *Memory) Write(changes ...Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	undo := make([]Change, 0, len(changes))
	for _, c := range changes {
		if c.End == nil {
			old, _ := m.tree.ReplaceOrInsert(c)
			undo = append(undo, Change{Key: c.Key, Value: old.Value})
			continue
		}
		first := len(undo)
		m.tree.AscendRange(c, Change{Key: c.End}, func(e Change) bool {
			undo = append(undo, e)
			return true
		})
		for _, e := range undo[first:] {
			m.tree.Delete(e)
		}
	}
	m.undo = append(m.undo, undo)
}

// Sync implements Disk.
func (m *Memory) Sync(ticket uint64) {
	m.marks = append(m.marks, mark{ticket, m.flushed + len(m.undo)})
	if m.OnSync != nil {
		m.OnSync(ticket)
	}
}

// Damaged implements Disk. Nothing damages memory, so the cause is a bug.
func (m *Memory) Damaged(cause error) { panic(cause) }

// Flush makes durable what was written before Sync(ticket).
func (m *Memory) Flush(ticket uint64) {
	for len(m.marks) > 0 && m.marks[0].ticket <= ticket {
		n := m.marks[0].writes - m.flushed
		clear(m.undo[:n])
		m.undo, m.flushed, m.marks = m.undo[n:], m.marks[0].writes, m.marks[1:]
	}
}

// Unflushed returns the number of writes that a power cut could lose.
func (m *Memory) Unflushed() int { return len(m.undo) }

// Copy returns the disk as it would be found after losing its newest writes,
// at most Unflushed of them. Copy(0) is a snapshot, or what a crash leaves.
func (m *Memory) Copy(lost int) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := &Memory{tree: m.tree.Clone()}
	for w := len(m.undo) - 1; w >= len(m.undo)-lost; w-- {
		for i := len(m.undo[w]) - 1; i >= 0; i-- {
			if e := m.undo[w][i]; e.Value == nil {
				c.tree.Delete(e)
			} else {
				c.tree.ReplaceOrInsert(e)
			}
		}
	}
	return c
}
