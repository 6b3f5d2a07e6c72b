package catalog

import (
	"cmp"
	"iter"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Ten years of a subregion are 87,600 segments, and nearly all call for nothing. So each item has marks for what it
// calls for, and a list keeps its items in blocks that know their items' marks. A search passes over the rest.

// blockIntervals is about the square root of the most intervals that are kept.
const blockIntervals = 256

// marks is a set of the constants below, and of each holder's copyMarks.
type marks uint64

const (
	isDrafted marks = 1 << iota
	isRead
	isLost
	isAwaited
	// These narrow isAwaited. isMissed is for one that every holder has failed to supply.
	isAwaitedSpare
	isAwaitedImport
	isMissed
	itemMarks = iota
)

// A copy has a mark for each need that it has while its link allows, and these.
const (
	// unheld is for one that the holder should have, and is not known to.
	unheld = nothing + iota
	// unsupplied is for one of an unread segment, that the holder lacks.
	unsupplied
	unproven
	asked
	copyMarks
)

// of returns the mark of a holder's copy, by its index in Plan.Holders.
func (n need) of(rank int) marks { return 1 << (itemMarks + rank*int(copyMarks) + int(n)) }

// list is one subregion's segments, in the order of segment.Compare.
type list struct {
	subregion int
	disk      disk.Disk
	// blocks each cover blockPeriods. Only atHand of them need stay in memory, and uses counts the calls of open.
	blocks       []block
	blockPeriods roster.Period
	atHand       int
	uses         uint64
	// marks includes those of every block.
	marks   marks
	length  int
	holders int
	// floor is the first period that has not expired.
	floor roster.Period
	// firstMade is no later than the date of any entry that is unread.
	firstMade roster.Time
	// peers is what Peers said at the latest Tend.
	peers []message.Addr
}

type block struct {
	number roster.Period
	// marks includes those of every item. One that none has any more is dropped by the next search for it.
	marks marks
	// It has either items, which open returns, or shelved.
	items   []*item
	shelved *shelved
	used    uint64
}

func compareID(it *item, id segment.ID) int { return segment.Compare(it.ID, id) }

// locate returns where an item is, or would be.
func (l *list) locate(id segment.ID) (b, i int, hasBlock, found bool) {
	b, hasBlock = slices.BinarySearchFunc(l.blocks, id.Last/l.blockPeriods, func(b block, n roster.Period) int { return cmp.Compare(b.number, n) })
	if hasBlock {
		i, found = slices.BinarySearchFunc(l.open(b).items, id, compareID)
	}
	return b, i, hasBlock, found
}

// find returns an item, or nil.
func (l *list) find(id segment.ID) *item {
	if b, i, _, found := l.locate(id); found {
		return l.blocks[b].items[i]
	}
	return nil
}

// itemFor returns an entry's item, and adds it at the given stage if it is new.
func (l *list) itemFor(e Entry, at stage) *item {
	l.firstMade = min(l.firstMade, e.Made)
	b, i, hasBlock, found := l.locate(e.ID)
	if !hasBlock {
		l.blocks = slices.Insert(l.blocks, b, block{number: e.ID.Last / l.blockPeriods})
	}
	if !found {
		l.blocks[b].items = slices.Insert(l.blocks[b].items, i, &item{Entry: e, stage: at})
		l.length++
		l.mark(l.blocks[b].items[i])
	}
	return l.blocks[b].items[i]
}

// in returns an interval's items.
func (l *list) in(interval segment.Interval) []*item {
	b, first, hasBlock, _ := l.locate(segment.ID{Interval: interval})
	if !hasBlock {
		return nil
	}
	items, end := l.blocks[b].items, first
	for end < len(items) && items[end].ID.Interval == interval {
		end++
	}
	return items[first:end]
}

// expire drops the items that ended before the floor, and reports whether there were any.
func (l *list) expire() (some bool) {
	for len(l.blocks) > 0 && l.blocks[0].number*l.blockPeriods < l.floor {
		if oldest := &l.blocks[0]; oldest.shelved != nil && (oldest.number+1)*l.blockPeriods <= l.floor {
			l.blocks, l.length, some = l.blocks[1:], l.length-oldest.shelved.size, true
			continue
		}
		oldest := l.open(0)
		for ; len(oldest.items) > 0 && oldest.items[0].ID.Last < l.floor; oldest.items = oldest.items[1:] {
			oldest.items[0].stage, some = expired, true
			l.length--
		}
		if len(oldest.items) > 0 {
			break
		}
		l.blocks = l.blocks[1:]
	}
	return some
}

// mark must follow every change to an item or its copies, but for learnt and fetchAt.
func (l *list) mark(it *item) {
	if it.stage == expired {
		return
	}
	had := it.marks
	if it.marks = it.marksNow(l.holders); it.marks&^had != 0 {
		b, _, _, _ := l.locate(it.ID)
		l.blocks[b].marks |= it.marks
		l.marks |= it.marks
	}
}

func (m marks) when(holds bool) marks {
	if holds {
		return m
	}
	return 0
}

func (it *item) marksNow(holders int) marks {
	m := isDrafted.when(it.stage == drafted) | isRead.when(it.stage == read) | isLost.when(it.lost()) |
		(isAwaited | isMissed | isAwaitedSpare.when(it.Spare) | isAwaitedImport.when(it.Imported)).when(it.awaited())
	for rank, c := range it.copies[:holders] {
		m &^= isMissed.when(c.missedAt == 0)
		m |= unproven.of(rank).when(c.state != proven) | unheld.of(rank).when(c.state < listed && it.stage != drafted && !it.lost()) |
			delivery.of(rank).when(c.state != proven && it.stage == drafted) | listing.of(rank).when(c.state == unasked && it.stage != drafted) |
			asked.of(rank).when(c.state != unasked) | unsupplied.of(rank).when(c.state == lacking && it.stage == unread)
		if n := it.transferFor(c); n != nothing {
			m |= n.of(rank)
		}
	}
	return m
}

// oldest yields the items that have any of some marks, in order. The list must not gain or lose an item meanwhile.
func (l *list) oldest(wanted marks) iter.Seq[*item] { return l.search(wanted, 0, 1, nil) }

// newest yields them the other way round. It begins below an item, which may be of another list, unless that is nil.
func (l *list) newest(wanted marks, below *item) iter.Seq[*item] {
	b := len(l.blocks)
	if below != nil {
		b, _, _, _ = l.locate(below.ID)
	}
	return l.search(wanted, min(b, len(l.blocks)-1), -1, below)
}

func (l *list) search(wanted marks, from, step int, below *item) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		if l.marks&wanted == 0 {
			return
		}
		var left marks
		for b := from; 0 <= b && b < len(l.blocks); b += step {
			if l.blocks[b].marks&wanted != 0 && !l.open(b).search(wanted, step, below, yield) {
				return
			}
		}
		for b := range l.blocks {
			left |= l.blocks[b].marks
		}
		l.marks = left
	}
}

func (b *block) search(wanted marks, step int, below *item, yield func(*item) bool) (more bool) {
	items, found := b.items, false
	if below != nil { // a backlog that trickles in can give a block thousands
		end, _ := slices.BinarySearchFunc(items, below.ID, compareID)
		items = items[:end]
	}
	for i := max(0, -step*(len(items)-1)); 0 <= i && i < len(items); i += step {
		if it := items[i]; it.marks&wanted != 0 {
			if found = true; !yield(it) {
				return false
			}
		}
	}
	if found {
		return true
	}
	b.marks = 0
	for _, it := range b.items {
		b.marks |= it.marks
	}
	return true
}

// first returns the first of some items that passes a test, or nil. The test may be nil.
func first(items iter.Seq[*item], passes func(*item) bool) *item {
	for it := range items {
		if passes == nil || passes(it) {
			return it
		}
	}
	return nil
}
