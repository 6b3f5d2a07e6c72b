package signedlog

import (
	"iter"
	"math"
	"slices"

	"example.com/levee/internal/platform/disk"
)

// scanBatches yields the batches in a range of keys. It reads more at a time
// as it goes on, and its caller may use the disk meanwhile.
func (a *Archive) scanBatches(from, to []byte) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		from := from
		for count, more := 4, true; more; count *= 4 {
			var read []*Batch
			size := 0
			more = false
			a.disk.Scan(from, to, func(key, value []byte) bool {
				read, size = append(read, mustParse(slices.Clone(value))), size+len(value)
				more = len(read) >= count || size >= MaxBatchSize
				if more {
					from = append(slices.Clone(key), 0)
				}
				return !more
			})
			for _, b := range read {
				if !yield(b) {
					return
				}
			}
			count = len(read)
		}
	}
}

func (a *Archive) chainEnd(table byte, inc Incarnation) []byte {
	return disk.End(a.position(table, inc, math.MaxUint64))
}

// After yields a chain's batches, of every branch, that follow start in the
// order of CompareHeads. With no hash, start comes before all of its number.
func (a *Archive) After(start Head) iter.Seq[*Batch] {
	inc := start.Incarnation
	return func(yield func(*Batch) bool) {
		if start.Seq > a.Vector().Of(inc).Seq {
			return
		}
		nextRival, stop := iter.Pull(a.scanBatches(append(a.forkKey(start), 0), a.chainEnd(tableFork, inc)))
		defer stop()
		rival, _ := nextRival()
		for b := range a.scanBatches(a.position(tableBatch, inc, start.Seq), a.chainEnd(tableBatch, inc)) {
			for ; rival != nil && CompareHeads(rival.Head, b.Head) < 0; rival, _ = nextRival() {
				if !yield(rival) {
					return
				}
			}
			if CompareHeads(b.Head, start) > 0 && !yield(b) {
				return
			}
		}
		for ; rival != nil && yield(rival); rival, _ = nextRival() {
		}
	}
}

// Next returns the batches that After yields, as many as fill maxBytes and at least one if any.
func (a *Archive) Next(start Head, maxBytes int) (batches []*Batch) {
	for b := range a.After(start) {
		batches = append(batches, b)
		maxBytes -= len(b.Signed)
		if maxBytes <= 0 {
			break
		}
	}
	return batches
}

// Batch returns the batch with this head, or nil.
func (a *Archive) Batch(h Head) *Batch {
	if signed := a.signed(h); signed != nil {
		return mustParse(signed)
	}
	return nil
}

// Since yields every batch that a copy at an earlier position lacked. In a
// forked chain that has changed, it yields some that it held too.
func (a *Archive) Since(then Vector) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		now := a.Vector()
		for _, tip := range now.Highest() {
			inc := tip.Incarnation
			if slices.Equal(now.Tips(inc), then.Tips(inc)) {
				continue
			}
			for _, table := range [][2][]byte{
				{a.position(tableBatch, inc, then.Of(inc).Seq+1), a.chainEnd(tableBatch, inc)},
				{a.position(tableFork, inc, 0), a.chainEnd(tableFork, inc)},
			} {
				for b := range a.scanBatches(table[0], table[1]) {
					if !yield(b) {
						return
					}
				}
			}
		}
	}
}

// Spent returns how far a chain's floor can rise: up to the first number at
// which any branch has a needed batch, and no further than limit. It stops
// early, and says that there is more, once it has read maxBytes.
func (a *Archive) Spent(limit Head, maxBytes int, needed func(*Batch) bool) (floor Head, more bool) {
	return a.SpentFrom(a.horizon.Floor.Of(limit.Incarnation), limit, maxBytes, needed)
}

// SpentFrom is Spent, starting from a floor that Spent has returned and that no horizon has granted
// yet.
func (a *Archive) SpentFrom(floor, limit Head, maxBytes int, needed func(*Batch) bool) (_ Head, more bool) {
	if len(a.skip.Floors) > 0 {
		return floor, false // it would pass over batches that nobody here has read
	}
	// lowest is the first batch of the number being read, so that replicas choose alike.
	lowest := floor
	for b := range a.After(Head{Incarnation: floor.Incarnation, Seq: floor.Seq + 1}) {
		if b.Head.Seq > lowest.Seq {
			floor, lowest = lowest, b.Head
			if maxBytes <= 0 {
				return floor, true
			}
		}
		if b.Head.Seq > limit.Seq || needed(b) {
			return floor, false
		}
		maxBytes -= len(b.Signed)
	}
	return lowest, false
}
