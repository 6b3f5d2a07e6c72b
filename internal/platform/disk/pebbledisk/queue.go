package pebbledisk

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"example.com/levee/internal/platform/disk"
)

// Pebble makes a writer wait for a sync whenever its memtable is full, and for compactions when those are behind.
// A queue takes that wait off the writer: one goroutine gives Pebble the writes in order, and reads see them meanwhile.

// changeRoom is about the memory that a queued change takes, beyond its bytes.
const changeRoom = 160

// queue has the writes that Pebble has yet to take.
type queue struct {
	room int

	mu sync.RWMutex
	// moved is signalled when a write is added or has been taken.
	moved  sync.Cond
	writes [][]disk.Change
	bytes  int
	// Writes are numbered from 1. Those up to taken have left the queue.
	added, taken uint64
	closed       bool
	// chores has the work that stands in place of a write, by its number.
	chores map[uint64]func()

	// values has the latest that the writes give each key, unless they then delete it. deletions is the oldest first.
	values    *btree.BTreeG[queued]
	deletions []queued
}

type queued struct {
	*disk.Change
	write uint64
}

func at(key []byte) queued { return queued{Change: &disk.Change{Key: key}} }

func newQueue(room int) *queue {
	q := &queue{room: room, chores: map[uint64]func(){}, values: btree.NewG(16, func(a, b queued) bool { return bytes.Compare(a.Key, b.Key) < 0 })}
	q.moved.L = &q.mu
	return q
}

func roomFor(changes []disk.Change) (room int) {
	for _, c := range changes {
		room += changeRoom + len(c.Key) + len(c.Value) + len(c.End)
	}
	return room
}

// add waits only while the queue is full.
func (q *queue) add(changes []disk.Change) {
	changes = slices.Clone(changes)
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes >= q.room {
		q.moved.Wait()
	}
	q.added++
	q.writes, q.bytes = append(q.writes, changes), q.bytes+roomFor(changes)
	for i := range changes {
		c := &changes[i]
		if c.Key, c.Value, c.End = bytes.Clone(c.Key), bytes.Clone(c.Value), bytes.Clone(c.End); c.End == nil {
			q.values.ReplaceOrInsert(queued{c, q.added})
			continue
		}
		for _, v := range valuesIn(q.values, c.Key, c.End) {
			q.values.Delete(v)
		}
		q.deletions = append(q.deletions, queued{c, q.added})
	}
	q.moved.Broadcast()
}

func valuesIn(tree *btree.BTreeG[queued], from, to []byte) (values []queued) {
	tree.AscendRange(at(from), at(to), func(v queued) bool {
		values = append(values, v)
		return true
	})
	return values
}

// feed passes each write to commit, until the queue is closed and empty.
func (q *queue) feed(commit func([]disk.Change)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.writes) > 0 || !q.closed {
		if len(q.writes) == 0 {
			q.moved.Wait()
			continue
		}
		changes, chore := q.writes[0], q.chores[q.taken+1]
		delete(q.chores, q.taken+1)
		if q.mu.Unlock(); chore != nil {
			chore()
		} else {
			commit(changes)
		}
		q.mu.Lock()
		q.writes[0], q.writes, q.bytes, q.taken = nil, q.writes[1:], q.bytes-roomFor(changes), q.taken+1
		for i := range changes {
			if c := &changes[i]; c.End != nil {
				q.deletions[0], q.deletions = queued{}, q.deletions[1:]
			} else if v, _ := q.values.Get(queued{Change: c}); v.write == q.taken {
				q.values.Delete(v)
			}
		}
		q.moved.Broadcast()
	}
}

// drain returns once Pebble has taken every write so far. A nil queue is always drained.
func (q *queue) drain() {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for last := q.added; q.taken < last; {
		q.moved.Wait()
	}
}

func (q *queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.moved.Broadcast()
}

func deletes(deletions []queued, key []byte) bool {
	return slices.ContainsFunc(deletions, func(d queued) bool { return bytes.Compare(d.Key, key) <= 0 && bytes.Compare(key, d.End) < 0 })
}

// get reports whether the queued writes decide a key's value, which is then nil if they delete it.
func (q *queue) get(key []byte) (value []byte, decided bool) {
	if q == nil {
		return nil, false
	}
	q.mu.RLock()
	defer q.mu.RUnlock()
	if len(q.writes) == 0 {
		return nil, false
	}
	if v, found := q.values.Get(at(key)); found {
		return append([]byte{}, v.Value...), true
	}
	return nil, deletes(q.deletions, key)
}

// scan visits a range of the store as it will be after the queued writes.
func (q *queue) scan(db *pebble.DB, from, to []byte, visit func(key, value []byte) bool) error {
	// Both are as of one moment. Pebble may have the oldest write already, which changes nothing.
	q.mu.RLock()
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	values := valuesIn(q.values, from, to)
	var deletions []queued
	for _, d := range q.deletions {
		if bytes.Compare(d.Key, to) < 0 && bytes.Compare(from, d.End) < 0 {
			deletions = append(deletions, d)
		}
	}
	q.mu.RUnlock()
	if err != nil {
		return err
	}
	more := true
	err = iterate(it, func(key, value []byte) bool {
		replaced := false
		for ; more && len(values) > 0 && bytes.Compare(values[0].Key, key) <= 0; values = values[1:] {
			more, replaced = visit(values[0].Key, values[0].Value), bytes.Equal(values[0].Key, key)
		}
		more = more && (replaced || deletes(deletions, key) || visit(key, value))
		return more
	})
	for ; err == nil && more && len(values) > 0; values = values[1:] {
		more = visit(values[0].Key, values[0].Value)
	}
	return err
}

// InTurn has a chore done before any later write, sync or snapshot reaches the disk. It does not wait, and needs Options.Queue.
func (d *Disk) InTurn(chore func()) {
	q := d.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	q.added++
	q.writes, q.chores[q.added] = append(q.writes, nil), chore
	q.moved.Broadcast()
}

// Queued returns the bytes of the writes that wait in the queue.
func (d *Disk) Queued() int {
	if d.queue == nil {
		return 0
	}
	d.queue.mu.RLock()
	defer d.queue.mu.RUnlock()
	return d.queue.bytes
}
