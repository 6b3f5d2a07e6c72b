package pebbledisk

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"example.com/levee/internal/platform/disk"
)

// Pebble makes a writer wait for a sync whenever its memtable is full, and for compactions when those are behind.
// A queue takes that wait off the writer: one goroutine gives Pebble the writes in order, and reads see them meanwhile.

const (
	// changeRoom is about the memory that a queued change takes, beyond its bytes.
	changeRoom = 160
	// Writes go to Pebble as one until they take groupRoom.
	groupRoom = 128 << 10
	// Most writes leave before anything is read, and need no index. mostUnindexed bounds the work that is left to a reader.
	mostUnindexed = 512
	// A write that comes within burstGap of the last waits gatherFor for more.
	burstGap, gatherFor = 100 * time.Microsecond, time.Millisecond
)

// queue has the writes that Pebble has yet to take.
type queue struct {
	room int

	mu sync.RWMutex
	// moved is signalled when a write is added or has been taken.
	moved  sync.Cond
	writes [][]disk.Change
	bytes  int
	// Writes are numbered from 1. Those up to taken have left the queue, and the others up to indexed are in values and deletions.
	added, indexed, taken uint64
	closed                bool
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

// copyOf takes two allocations, however many changes there are.
func copyOf(changes []disk.Change) []disk.Change {
	all := make([]byte, 0, roomFor(changes)-len(changes)*changeRoom)
	keep := func(b []byte) []byte {
		if b == nil {
			return nil
		}
		all = append(all, b...)
		return slices.Clip(all[len(all)-len(b):])
	}
	changes = slices.Clone(changes)
	for i := range changes {
		c := &changes[i]
		c.Key, c.Value, c.End = keep(c.Key), keep(c.Value), keep(c.End)
	}
	return changes
}

// add waits only while the queue is full.
func (q *queue) add(changes []disk.Change) {
	changes = copyOf(changes)
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes >= q.room {
		q.moved.Wait()
	}
	q.writes, q.bytes = append(q.writes, changes), q.bytes+roomFor(changes)
	if q.added++; q.added-q.indexed >= mostUnindexed {
		q.index()
	}
	q.moved.Broadcast()
}

// index brings values and deletions up to date.
func (q *queue) index() {
	for _, changes := range q.writes[q.indexed-q.taken:] {
		q.indexed++
		for i := range changes {
			c := &changes[i]
			if c.End == nil {
				q.values.ReplaceOrInsert(queued{c, q.indexed})
				continue
			}
			for _, v := range valuesIn(q.values, c.Key, c.End) {
				q.values.Delete(v)
			}
			q.deletions = append(q.deletions, queued{c, q.indexed})
		}
	}
}

// lockToRead returns with every write indexed, and the lock that it holds.
func (q *queue) lockToRead() sync.Locker {
	if q.mu.RLock(); q.indexed == q.added {
		return q.mu.RLocker()
	}
	q.mu.RUnlock()
	q.mu.Lock()
	q.index()
	return &q.mu
}

func valuesIn(tree *btree.BTreeG[queued], from, to []byte) (values []queued) {
	tree.AscendRange(at(from), at(to), func(v queued) bool {
		values = append(values, v)
		return true
	})
	return values
}

// feed passes the writes to commit, several as one if they are small, until the queue is closed and empty.
func (q *queue) feed(commit func([]disk.Change)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.writes) > 0 || !q.closed {
		if len(q.writes) == 0 {
			q.awaitWrites()
			continue
		}
		group, chore := q.nextGroup(), q.chores[q.taken+1]
		delete(q.chores, q.taken+1)
		if q.mu.Unlock(); chore != nil {
			chore()
		}
		if chore == nil || len(group) > 1 {
			commit(slices.Concat(group...))
		}
		q.mu.Lock()
		for range group {
			q.dropFirst()
		}
		q.moved.Broadcast()
	}
}

// awaitWrites lets a burst gather, so that its writer need not wake this goroutine for each write.
func (q *queue) awaitWrites() {
	began := time.Now()
	if q.moved.Wait(); time.Since(began) < burstGap {
		q.mu.Unlock()
		time.Sleep(gatherFor)
		q.mu.Lock()
	}
}

// nextGroup returns the oldest writes. Only the first can stand for a chore.
func (q *queue) nextGroup() [][]disk.Change {
	n, room := 1, roomFor(q.writes[0])
	for ; n < len(q.writes) && room < groupRoom && q.chores[q.taken+1+uint64(n)] == nil; n++ {
		room += roomFor(q.writes[n])
	}
	return q.writes[:n]
}

func (q *queue) dropFirst() {
	changes := q.writes[0]
	q.writes[0], q.writes, q.bytes, q.taken = nil, q.writes[1:], q.bytes-roomFor(changes), q.taken+1
	if q.indexed < q.taken {
		q.indexed = q.taken
		return
	}
	for i := range changes {
		if c := &changes[i]; c.End != nil {
			q.deletions[0], q.deletions = queued{}, q.deletions[1:]
		} else if v, _ := q.values.Get(queued{Change: c}); v.write == q.taken {
			q.values.Delete(v)
		}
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
	defer q.lockToRead().Unlock()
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
	// Both are as of one moment. Pebble may have the oldest writes already, which changes nothing.
	lock := q.lockToRead()
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	values := valuesIn(q.values, from, to)
	var deletions []queued
	for _, d := range q.deletions {
		if bytes.Compare(d.Key, to) < 0 && bytes.Compare(from, d.End) < 0 {
			deletions = append(deletions, d)
		}
	}
	lock.Unlock()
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
