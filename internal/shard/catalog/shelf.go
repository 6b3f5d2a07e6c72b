package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Ten years of a full shard are 17 million segments. So the entry of each one that has been read is also on the disk, in the list's
// order. A block that has only those, and is not in use, is shelved: memory keeps its marks, and what the holders have shown.
// A start finds every block shelved. See journal/catalog-at-any-age.md.

// Tables on disk. They are stored formats.
const (
	tableEntry = 'e' // as segment.ID.Key: a packed Entry
	tableBlock = 'g' // subregion, a block's last period: how many items it had when one was last saved
)

// blocksAtHand leaves room for the newest and the oldest, and for two passes through the copies of each holder.
const blocksAtHand = 8

// recalled is the arrival of an item from the disk. It is before any other.
const recalled = 1

// shelved is what memory has of a shelved block.
type shelved struct {
	// size is exact unless an earlier start shelved it.
	size int
	// learnt is the latest of its items'.
	learnt steady.Time
	// states has each item's for each holder, but for repeats of the last. With none, all are unasked.
	states [3][]copyState
}

func (e *Entry) flags() [6]*bool {
	return [...]*bool{&e.Spare, &e.Evidence, &e.Disputed, &e.Unjudged, &e.Imported, &e.OnlyRemarks}
}

const packedEntrySize = 17

// pack leaves out what the key says.
func (e *Entry) pack() []byte {
	b := make([]byte, 1, packedEntrySize)
	for i, set := range e.flags() {
		if *set {
			b[0] |= 1 << i
		}
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(e.ID.First)), uint32(e.Size))
	return binary.BigEndian.AppendUint64(b, uint64(e.Made))
}

func (e *Entry) unpack(s int, key, b []byte) {
	for i, set := range e.flags() {
		*set = b[0]&(1<<i) != 0
	}
	e.ID.Subregion, e.ID.First, e.ID.Last = s, roster.Period(binary.BigEndian.Uint32(b[1:])), periodIn(key)
	e.ID.Hash, e.Size, e.Made = signedlog.Hash(key[len(key)-len(e.ID.Hash):]), int(binary.BigEndian.Uint32(b[5:])), roster.Time(binary.BigEndian.Uint64(b[9:]))
}

func periodIn(key []byte) roster.Period { return roster.Period(binary.BigEndian.Uint32(key[3:])) }

// save must follow any change to the entry of an item that has been read.
func (l *list) save(it *item) {
	b, _, _, _ := l.locate(it.ID)
	l.disk.Write(disk.Change{Key: it.ID.Key(tableEntry), Value: it.pack()}, disk.Change{
		Key: segment.IntervalKey(tableBlock, l.subregion, (l.blocks[b].number+1)*l.blockPeriods-1), Value: binary.AppendUvarint(nil, uint64(len(l.blocks[b].items)))})
}

// Recall takes over a subregion's segments that earlier starts had read, and reports whether there are any. It must come
// before that subregion's first Add. Each entry whose segment the caller may have lost with a crash must be added again.
func (c *Catalog) Recall(now steady.Time, s int) (some bool) {
	for other := range c.Subregions.All {
		c.shelve(other) // the first start after an upgrade adds every entry, one subregion after another
	}
	l, first := c.list(s), segment.IntervalKey(tableBlock, s, 0)
	l.disk.Scan(first, disk.End(first[:3]), func(key, value []byte) bool {
		size, _ := binary.Uvarint(value)
		l.blocks = append(l.blocks, block{number: periodIn(key) / l.blockPeriods, marks: l.unaskedMarks(), shelved: &shelved{size: int(size), learnt: now}})
		l.length, l.marks = l.length+int(size), l.unaskedMarks()
		return true
	})
	return len(l.blocks) > 0
}

// unaskedMarks returns those of an item that has been read, and that no holder has been asked about.
func (l *list) unaskedMarks() marks { return (&item{stage: read}).marksNow(l.holders) }

// open returns a block, with its items.
func (l *list) open(index int) *block {
	b := &l.blocks[index]
	l.uses++
	if b.used = l.uses; b.shelved == nil {
		return b
	}
	items, sound := make([]item, 0, b.shelved.size), true
	bound := func(number roster.Period) []byte {
		return segment.IntervalKey(tableEntry, l.subregion, number*l.blockPeriods)
	}
	l.disk.Scan(bound(b.number), bound(b.number+1), func(key, value []byte) bool {
		if sound = len(value) == packedEntrySize; sound {
			items = append(items, item{stage: read, arrival: recalled, learnt: b.shelved.learnt})
			items[len(items)-1].unpack(l.subregion, key, value)
		}
		return sound
	})
	if !sound || len(items) != b.shelved.size && len(slices.Concat(b.shelved.states[:]...)) > 0 {
		l.disk.Damaged(fmt.Errorf("its list of the segments of subregion %d has changed, from period %d on", l.subregion, b.number*l.blockPeriods))
	}
	b.items = make([]*item, len(items))
	for i := range items {
		for rank, states := range b.shelved.states {
			if len(states) > 0 {
				items[i].copies[rank].state = states[min(i, len(states)-1)]
			}
		}
		b.items[i], items[i].marks = &items[i], items[i].marksNow(l.holders)
	}
	l.length, b.shelved = l.length+len(items)-b.shelved.size, nil
	return b
}

// shelve leaves a subregion only the blocks that it has used last, and those that it must keep.
// No caller may hold an item, since that would no longer be the list's.
func (c *Catalog) shelve(s int) {
	l := c.list(s)
	var open []*block
	for i := range l.blocks {
		if l.blocks[i].shelved == nil {
			open = append(open, &l.blocks[i])
		}
	}
	slices.SortFunc(open, func(a, b *block) int { return cmp.Compare(a.used, b.used) })
	for _, b := range open[:max(0, len(open)-l.atHand)] {
		const unsaved = isDrafted | isAwaited | isLost
		if (b.marks&unsaved == 0 || b.search(unsaved, -1, nil, func(*item) bool { return false })) && !c.asksAbout(l, b) {
			b.shelve()
		}
	}
}

// asksAbout reports whether a reply is awaited about any of a block's items.
func (c *Catalog) asksAbout(l *list, b *block) bool {
	within := func(it *item) bool {
		return it != nil && it.ID.Subregion == l.subregion && it.ID.Last/l.blockPeriods == b.number
	}
	return slices.ContainsFunc(c.Plan.Holders(l.subregion), func(node int) bool {
		return slices.ContainsFunc(c.links[node].requests, func(r *request) bool {
			return within(r.item) || slices.ContainsFunc(r.page, func(h held) bool { return within(h.item) })
		})
	})
}

func (b *block) shelve() {
	b.shelved, b.marks = &shelved{size: len(b.items)}, 0
	for i, it := range slices.Backward(b.items) {
		b.marks, b.shelved.learnt = b.marks|it.marks, max(b.shelved.learnt, it.learnt)
		for rank, c := range it.copies {
			states := &b.shelved.states[rank]
			if *states == nil && (i == 0 || b.items[i-1].copies[rank].state != c.state) {
				*states = make([]copyState, i+1)
			}
			if *states != nil {
				(*states)[i] = c.state
			}
		}
	}
	b.items = nil
}

// forget makes all of a holder's copies unasked.
func (l *list) forget(rank int) {
	own := copyMarks.of(rank) - need(0).of(rank)
	for i := range l.blocks {
		if b := &l.blocks[i]; b.shelved != nil {
			b.shelved.states[rank], b.marks = nil, b.marks&^own|l.unaskedMarks()&own
			l.marks |= b.marks
		}
	}
	for it := range l.oldest(asked.of(rank)) {
		it.copies[rank].state = unasked
		l.mark(it)
	}
}

// expireSaved deletes what ended before the floor.
func (l *list) expireSaved() {
	for _, table := range [...]byte{tableEntry, tableBlock} {
		disk.Clear(l.disk, segment.IntervalKey(table, l.subregion, 0), segment.IntervalKey(table, l.subregion, l.floor))
	}
}
