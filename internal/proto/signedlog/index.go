package signedlog

import (
	"encoding/binary"
	"iter"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// The index has one entry for each batch and period, not for each row. That
// keeps writes few, and the batch's position in the key lets an inquiry be
// answered as of any point in the log.

// Offsets in an index key.
const (
	logEnd     = 4
	batchKeyAt = logEnd + 4
	positionAt = batchKeyAt + logEnd
)

func (a *Archive) indexKey(p roster.Period) []byte {
	return binary.BigEndian.AppendUint32(a.key(tableIndex), uint32(max(p, 0)))
}

// RowOf returns the row that a log entry adds to its own subregion, if any.
func (b *Batch) RowOf(plan *roster.Plan, entry []byte) (Row, bool) {
	h, err := report.ParseHeader(plan, entry)
	return Row{h.Slot, h.Value}, err == nil && h.HasReading && h.Subregion == b.Log.Subregion
}

// index appends a batch's index entries to changes. A period that the batch
// only mentions gets an empty entry, so that Touching finds it.
func (a *Archive) index(b *Batch, batchKey []byte, changes ...disk.Change) []disk.Change {
	if a.Log.Office {
		return changes
	}
	first := len(changes)
	var periods []roster.Period
	for n, entry := range b.Entries {
		row, own := b.RowOf(a.plan, entry)
		i := slices.Index(periods, row.Period)
		if i < 0 {
			i, periods = len(periods), append(periods, row.Period)
			changes = append(changes, disk.Change{Key: append(a.indexKey(row.Period), batchKey...), Value: make([]byte, 0, rowSize*min(len(b.Entries)-n, 16))})
		}
		if own {
			changes[first+i].Value = appendRow(changes[first+i].Value, row)
		}
	}
	return changes
}

func (a *Archive) scanIndex(from, to roster.Time, visit func(key, rows []byte) bool) {
	if from < to {
		a.disk.Scan(a.indexKey(a.plan.PeriodAt(from)), a.indexKey(a.plan.PeriodAt(to)+1), visit)
	}
}

// visit yields each row that answers q, with its batch's key.
func (a *Archive) visit(q *Inquiry, yield func(r Row, batchKey []byte) bool) {
	more := true
	each := func(key, rows []byte) bool {
		position := key[positionAt:]
		if !q.Spans(Incarnation(binary.BigEndian.Uint64(position)), binary.BigEndian.Uint64(position[8:])) {
			return true
		}
		for ; len(rows) > 0; rows = rows[rowSize:] {
			if r := rowAt(key[logEnd], rows); q.Wants(a.plan, r) && !yield(r, key[batchKeyAt:]) {
				more = false
				return false
			}
		}
		return true
	}
	if len(q.Slots) == 0 {
		a.scanIndex(q.From, q.To, each)
	}
	// The slots of a backlog lie hours apart.
	periods := make([]roster.Period, len(q.Slots))
	for i, slot := range q.Slots {
		periods[i] = slot.Period
	}
	slices.Sort(periods)
	for _, p := range slices.Compact(periods) {
		if more && 0 <= p && p < roster.MaxPeriods {
			a.disk.Scan(a.indexKey(p), a.indexKey(p+1), each)
		}
	}
}

// Rows answers an inquiry, in order and without repeats. It fails if there
// are more than MaxRows: see Scope.Halves.
func (a *Archive) Rows(q *Inquiry) (rows Rows, ok bool) {
	// With the value's sign flipped, the words of one lap sort as CompareRows does, and several times as fast.
	const sign = 1 << 15
	var words []uint64
	var lap uint8
	fits := func() bool {
		slices.Sort(words)
		words = slices.Compact(words)
		return len(rows)+len(words) <= MaxRows
	}
	endLap := func() bool {
		if !fits() {
			return false
		}
		rows = slices.Grow(rows, len(words))
		for _, w := range words {
			rows = append(rows, rowOf(lap, w^sign))
		}
		words = words[:0]
		return true
	}
	a.visit(q, func(r Row, _ []byte) bool {
		if lapOf(r.Period) != lap && !endLap() {
			return false
		}
		words, lap = append(words, r.word()^sign), lapOf(r.Period)
		return len(words) < 2*MaxRows || fits()
	})
	if !endLap() {
		return nil, false
	}
	return rows, true
}

// Contains reports whether any batch holds the row.
func (a *Archive) Contains(row Row) (found bool) {
	a.disk.Scan(a.indexKey(row.Period), a.indexKey(row.Period+1), func(key, rows []byte) bool {
		for ; len(rows) > 0 && !found; rows = rows[rowSize:] {
			found = rowAt(key[logEnd], rows) == row
		}
		return !found
	})
	return found
}

// mostPruned bounds one call of pruneIndex to a few milliseconds. A backlog of days leaves millions of entries, which go with the next batches.
const mostPruned = 16384

// pruneIndex deletes the entries of batches that are below their floors. Those
// are of the earliest periods, so it stops once it has passed many that stay.
// An entry that it misses does no harm: inquiries span only what is above the floors.
func (a *Archive) pruneIndex() (changes []disk.Change) {
	const patience = 4096
	staying, pruned := 1, 0
	defer func() { a.unpruned = pruned == mostPruned }()
	a.disk.Scan(a.indexKey(0), a.indexKey(roster.MaxPeriods), func(key, _ []byte) bool {
		position := key[positionAt:]
		if !a.Expired(Head{Incarnation: Incarnation(binary.BigEndian.Uint64(position)), Seq: binary.BigEndian.Uint64(position[8:])}) {
			staying++
			return staying < patience
		}
		if staying > 0 {
			changes, staying = append(changes, disk.Change{Key: slices.Clone(key)}), 0
		}
		run := &changes[len(changes)-1]
		run.End = append(append(run.End[:0], key...), 0)
		pruned++
		return pruned < mostPruned
	})
	return changes
}

// FirstPeriod returns the earliest period of any report that the copy holds, or MaxPeriods.
func (a *Archive) FirstPeriod() roster.Period {
	first := roster.Period(roster.MaxPeriods)
	a.disk.Scan(a.indexKey(0), a.indexKey(first), func(key, _ []byte) bool {
		first = roster.Period(binary.BigEndian.Uint32(key[logEnd:]))
		return false
	})
	return first
}

// DeletedOfOldest returns how many batches have expired of the chain that has the report which FirstPeriod goes by.
func (a *Archive) DeletedOfOldest() (batches uint64) {
	a.disk.Scan(a.indexKey(0), a.indexKey(roster.MaxPeriods), func(key, _ []byte) bool {
		batches = a.horizon.Floor.Of(Incarnation(binary.BigEndian.Uint64(key[positionAt:]))).Seq
		return false
	})
	return batches
}

// chainsIn returns the chains that have a report from a period that overlaps the window.
func (a *Archive) chainsIn(from, to roster.Time) map[Incarnation]bool {
	chains := map[Incarnation]bool{}
	a.scanIndex(from, to, func(key, _ []byte) bool {
		chains[Incarnation(binary.BigEndian.Uint64(key[positionAt:]))] = true
		return true
	})
	return chains
}

// Find yields the batches, of those that q spans, that hold one of the sorted rows.
func (a *Archive) Find(q *Inquiry, rows Rows) iter.Seq[*Batch] {
	var found []string
	a.visit(q, func(r Row, batchKey []byte) bool {
		if _, hit := slices.BinarySearchFunc(rows, r, CompareRows); hit {
			found = append(found, string(batchKey))
		}
		return true
	})
	return a.load(found)
}

// Touching yields the batches with a report from a period that overlaps the window.
func (a *Archive) Touching(from, to roster.Time) iter.Seq[*Batch] {
	var found []string
	a.scanIndex(from, to, func(key, _ []byte) bool {
		found = append(found, string(key[batchKeyAt:]))
		return true
	})
	return a.load(found)
}

func (a *Archive) load(batchKeys []string) iter.Seq[*Batch] {
	slices.Sort(batchKeys)
	batchKeys = slices.Compact(batchKeys)
	return func(yield func(*Batch) bool) {
		var run [][]byte
		for left := batchKeys; len(left) > 0; run = run[:0] {
			n := consecutive(left)
			// A batch may have expired since the index was read.
			a.disk.Scan([]byte(left[0]), append([]byte(left[n-1]), 0), func(key, signed []byte) bool {
				if _, wanted := slices.BinarySearch(left[:n], string(key)); wanted { // a fork's batch can lie between
					run = append(run, slices.Clone(signed))
				}
				return true
			})
			for _, signed := range run {
				if !yield(mustParse(signed)) {
					return
				}
			}
			left = left[n:]
		}
	}
}

// consecutive returns how many of some sorted batch keys to read in one scan, which costs much less than seeking each.
func consecutive(keys []string) (n int) {
	const most, seqAt = 64, logEnd + 8
	seq := func(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[seqAt:])) }
	for n < min(len(keys), most) && keys[n][:seqAt] == keys[0][:seqAt] && seq(keys[n]) == seq(keys[0])+uint64(n) {
		n++
	}
	return n
}
