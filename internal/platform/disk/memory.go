package disk

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/google/btree"
)

// Memory is a Disk for simulations and tests. It can lose power.
type Memory struct {
	// OnSync is called by Sync. Its owner later calls Flush and the node's Synced.
	OnSync func(ticket uint64)

	mu   sync.RWMutex
	tree *btree.BTreeG[entry]
	// undo holds, for each write not yet flushed, the entries it replaced; a
	// nil value marks a key that did not exist.
	undo [][]entry
	// flushed counts the writes before undo[0]; marks gives that count at each Sync.
	flushed int
	marks   []mark
	// slab is where pack puts the next small key or value.
	slab []byte
}

// entry has the start of its key in line, padded with zeros. That decides most comparisons, each
// of which would otherwise miss the cache.
type entry struct {
	start      [4]uint64
	key, value []byte
}

func entryOf(key, value []byte) entry {
	e := entry{key: key, value: value}
	var start [8 * len(e.start)]byte
	copy(start[:], key)
	for i := range e.start {
		e.start[i] = binary.BigEndian.Uint64(start[8*i:])
	}
	return e
}

func before(a, b entry) bool {
	for i := range a.start {
		if a.start[i] != b.start[i] {
			return a.start[i] < b.start[i]
		}
	}
	return bytes.Compare(a.key, b.key) < 0
}

type mark struct {
	ticket uint64
	writes int
}

// NewMemory returns an empty disk.
func NewMemory() *Memory {
	return &Memory{tree: btree.NewG(16, before)}
}

// Get implements Disk.
func (m *Memory) Get(key []byte) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	e, _ := m.tree.Get(entryOf(key, nil))
	return e.value
}

// Scan implements Disk.
func (m *Memory) Scan(from, to []byte, visit func(key, value []byte) bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	// Entries are visited in runs, which start short since many scans stop at once.
	var buf [32]Change
	run, length, more := buf[:0], 1, true
	m.tree.AscendRange(entryOf(from, nil), entryOf(to, nil), func(e entry) bool {
		run = append(run, Change{Key: e.key, Value: e.value})
		if len(run) == length {
			more = visitRun(run, visit)
			run, length = buf[:0], min(2*length, len(buf))
		}
		return more
	})
	visitRun(run, visit)
}

// visitRun reads the ends of all the keys before it visits any, so that their cache misses overlap.
func visitRun(run []Change, visit func(key, value []byte) bool) bool {
	var sum byte
	for i := range run {
		if key := run[i].Key; len(key) > 0 {
			sum += key[0] + key[len(key)-1]
		}
	}
	runtime.KeepAlive(sum)
	for i := range run {
		if !visit(run[i].Key, run[i].Value) {
			return false
		}
	}
	return true
}

// Write implements Disk.
func (m *Memory) Write(changes ...Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	undo := make([]entry, 0, len(changes))
	for _, c := range changes {
		if c.End == nil {
			written := entryOf(m.pack(c.Key), m.pack(c.Value))
			old, _ := m.tree.ReplaceOrInsert(written)
			undo = append(undo, entry{written.start, written.key, old.value})
			continue
		}
		first := len(undo)
		m.tree.AscendRange(entryOf(c.Key, nil), entryOf(c.End, nil), func(e entry) bool {
			undo = append(undo, e)
			return true
		})
		for _, e := range undo[first:] {
			m.tree.Delete(e)
		}
	}
	m.undo = append(m.undo, undo)
}

// pack copies a small key or value next to the last one, so that a scan of recent writes reads
// neighbouring memory.
func (m *Memory) pack(b []byte) []byte {
	const small, slabSize = 128, 4096
	if len(b) == 0 || len(b) > small {
		return b
	}
	if len(b) > len(m.slab) {
		m.slab = make([]byte, slabSize)
	}
	packed := m.slab[:len(b):len(b)]
	m.slab = m.slab[copy(packed, b):]
	return packed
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

// FlushAll makes every write so far durable, as a disk may do unasked.
func (m *Memory) FlushAll() { m.flushed, m.undo, m.marks = m.flushed+len(m.undo), nil, nil }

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
			if e := m.undo[w][i]; e.value == nil {
				c.tree.Delete(e)
			} else {
				c.tree.ReplaceOrInsert(e)
			}
		}
	}
	return c
}
