package catalog

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// Entry says that a segment exists. It is filed in the subregion's office log
// only once every holder has shown its copy, so no entry names a segment that
// one failure can lose. It is a stored format.
type Entry struct {
	ID   segment.ID  `cbor:"1,keyasint"`
	Size int         `cbor:"2,keyasint"`
	Made roster.Time `cbor:"3,keyasint"`
	// Spare is set if the segment bears on all later times: see Ledger.TellsOfSpare.
	Spare bool `cbor:"4,keyasint,omitempty"`
	// Evidence is set if it holds original batches. Those are large, and add no row to an answer.
	Evidence bool `cbor:"5,keyasint,omitempty"`
	// Disputed is set if it has a slot with two versions, or a withheld reading.
	Disputed bool `cbor:"6,keyasint,omitempty"`
	// Unjudged is set if its maker could not say that its readings had been judged for danger, and their alarms stored.
	Unjudged bool `cbor:"7,keyasint,omitempty"`
	// Imported is set if its readings are from a salvage file, so that no log has their originals.
	Imported bool `cbor:"8,keyasint,omitempty"`
	// OnlyRemarks is set if earlier segments have all its readings and bands. It adds witnesses or replies, and nothing to judge.
	OnlyRemarks bool `cbor:"9,keyasint,omitempty"`
}

// Options is all that a Catalog is given. No callback may call Offer, Tend or Take.
type Options struct {
	Plan *roster.Plan
	// Subregions are those whose segments the process needs.
	Subregions roster.Span
	Store      segment.Store
	Out        message.Sender
	// Peers returns the other control processes that follow a subregion, and are alive.
	Peers func(subregion int) []message.Addr
	// Random must not be foreseeable by storage nodes.
	Random *rand.ChaCha8
	// Stored is called once an offered segment is on all its holders, to file its entry and Add it.
	Stored func(Entry)
	// Arrived is called once for each segment that has an entry, when it is in the Store.
	Arrived func(Entry)
	// Faulted is called when a node's copy is found lost or altered, before anything is sent to repair it.
	Faulted func(node int)
	// Expiring reports whether a segment is so old that someone may rightly have deleted it.
	Expiring func(segment.ID) bool
}

// Catalog is not safe for concurrent use.
type Catalog struct {
	Options
	arrivals uint64
	// lists has one entry for each of Subregions, and links one for each node that holds any
	// of them.
	lists []list
	links map[int]*link
	// awaited has the link of each request that is out, by its serial.
	awaited map[uint64]*link
	turns   turns
	// firstChecks rations the checks of copies that are only listed so far.
	firstChecks catchup.Ration
	forgone     map[segment.ID]bool
}

// item is what the process knows of one segment.
type item struct {
	Entry
	marks marks
	stage stage
	// learnt is when the process learnt of the entry. No other fetch of it begins before fetchAt.
	learnt, fetchAt steady.Time
	// arrival counts the segments that had been read once this one first was, or is 0.
	arrival uint64
	// copies is in the order of Plan.Holders.
	copies [3]copyOf
	// givenUp is set once all have failed for long enough: see lost.
	givenUp bool
}

// stage is how far this process has got with a segment.
type stage uint8

const (
	drafted stage = iota // in its own store, with no entry yet
	unread               // it has only the entry
	read                 // it has both
	expired
	stages
)

// copyOf is what the process knows of one holder's copy.
type copyOf struct {
	state copyState
	// missedAt is when the holder first failed to supply it, or 0. It is not sought that way again while retryAt is set.
	missedAt, retryAt steady.Time
}

// copyState is what a holder has shown of a segment since the holder last started.
type copyState uint8

const (
	unasked copyState = iota
	lacking
	listed // it says that it has it
	proven // it has answered a check
)

// New returns an empty catalog.
func New(o Options) *Catalog {
	c := &Catalog{Options: o, arrivals: recalled, lists: make([]list, o.Subregions.Len()), links: map[int]*link{}, awaited: map[uint64]*link{},
		firstChecks: catchup.Ration{PerSecond: checksPerSecond, Saved: time.Second}}
	for s := range o.Subregions.All {
		*c.list(s) = list{subregion: s, disk: o.Store.Disk, atHand: blocksAtHand, blockPeriods: blockIntervals * o.Plan.IntervalPeriods(), holders: len(o.Plan.Holders(s)), firstMade: roster.Never}
		for rank, node := range o.Plan.Holders(s) {
			if c.links[node] == nil {
				c.links[node] = &link{node: message.StorageAddr(node)}
			}
			c.links[node].holds = append(c.links[node].holds, holding{c.list(s), s, rank})
		}
	}
	return c
}

func (c *Catalog) list(s int) *list { return &c.lists[s-c.Subregions.First] }

func (c *Catalog) mark(it *item) { c.list(it.ID.Subregion).mark(it) }

func (c *Catalog) noteRead(it *item) {
	if it.stage = read; it.arrival == 0 {
		c.arrivals++
		it.arrival = c.arrivals
		c.list(it.ID.Subregion).save(it)
	}
	c.mark(it)
}

func (c *Catalog) arrive(it *item) {
	c.noteRead(it)
	c.Arrived(it.Entry)
}

// Add takes an entry from an office log. Adopted says that it has arrived before.
func (c *Catalog) Add(now steady.Time, e Entry, adopted bool) {
	l := c.list(e.ID.Subregion)
	if e.ID.Last < l.floor {
		return
	}
	it := l.itemFor(e, unread)
	it.learnt = now
	switch {
	case it.stage == drafted:
		it.Entry = e
		c.arrive(it)
	case adopted:
		c.noteRead(it)
	case it.arrival == recalled: // it had arrived after the last checkpoint
		it.stage, it.arrival = unread, 0
	}
	// Both replicas may file it, and a horizon may rest on either entry.
	before := it.Entry
	if it.Made, it.Spare = min(it.Made, e.Made), it.Spare || e.Spare; it.stage == read && it.Entry != before {
		l.save(it)
	}
	l.firstMade = min(l.firstMade, it.Made)
	c.mark(it)
}

// Offer stores a new segment, and begins to bring it to its holders.
func (c *Catalog) Offer(now steady.Time, e Entry, signed codec.Signed) {
	c.Store.Put(e.ID, signed)
	it := c.list(e.ID.Subregion).itemFor(e, drafted)
	if it.stage == unread {
		c.arrive(it)
	}
	for _, node := range c.Plan.Holders(e.ID.Subregion) {
		c.step(now, c.links[node])
	}
}

// Drafting reports whether a segment that was offered for a subregion is still on its way.
func (c *Catalog) Drafting(s int) bool { return first(c.list(s).newest(isDrafted, nil), nil) != nil }

// Expire forgets a subregion's segments that ended before a period, and reports whether there were any.
func (c *Catalog) Expire(s int, floor roster.Period) (some bool) {
	if !c.Subregions.Contains(s) {
		return false
	}
	l := c.list(s)
	l.floor = max(l.floor, floor)
	if some = l.expire(); some {
		l.expireSaved()
	}
	return some
}

// AllRead reports whether every segment of some subregions has arrived or is lost.
func (c *Catalog) AllRead(subregions roster.Span) bool {
	for s := range subregions.All {
		if first(c.list(s).oldest(isAwaited), nil) != nil {
			return false
		}
	}
	return true
}

// Whole reports whether every segment of a subregion has arrived.
func (c *Catalog) Whole(s int) bool { return first(c.list(s).oldest(isAwaited|isLost), nil) == nil }

// IntervalRead reports whether every segment of an interval has arrived or is lost.
func (c *Catalog) IntervalRead(interval segment.Interval) bool {
	return !slices.ContainsFunc(c.list(interval.Subregion).in(interval), (*item).awaited)
}

// Unread returns bounds on the times of which some subregions' segments say more
// than has arrived, or two zeros. It counts only those made by a given time: the
// originals of later ones have not been deleted.
func (c *Catalog) Unread(subregions roster.Span, madeBy roster.Time) (from, until roster.Time) {
	from = roster.Never
	counts := func(it *item) bool { return it.Made <= madeBy || it.Imported }
	for s := range subregions.All {
		l, wanted := c.list(s), isAwaited
		if madeBy < l.firstMade {
			wanted = isAwaitedImport
		}
		oldest := first(l.oldest(wanted), counts)
		if oldest == nil {
			continue
		}
		begins, _ := oldest.ID.Times(c.Plan)
		_, ends := first(l.newest(wanted, nil), counts).ID.Times(c.Plan)
		if first(l.oldest(isAwaitedSpare), counts) != nil {
			ends = roster.Never
		}
		from, until = min(from, begins), max(until, ends)
	}
	return min(from, until), until
}

// Arrivals returns a count that rises with each segment that is read.
func (c *Catalog) Arrivals() uint64 { return c.arrivals }

// Safe reports whether an interval's original batches may be deleted: each of its segments that was
// among so many arrivals is proven on every holder, and its entry was known by the given time. It
// also returns when the last of them was made.
func (c *Catalog) Safe(interval segment.Interval, arrivals uint64, knownBy steady.Time) (made roster.Time, safe bool) {
	holders := len(c.Plan.Holders(interval.Subregion))
	for _, it := range c.list(interval.Subregion).in(interval) {
		if it.stage != read || it.arrival > arrivals {
			continue
		}
		if it.learnt > knownBy || !it.provenBy(holders) {
			return 0, false
		}
		made = max(made, it.Made)
	}
	return made, true
}

func (it *item) provenBy(holders int) bool {
	return !slices.ContainsFunc(it.copies[:holders], func(c copyOf) bool { return c.state != proven })
}

// Holds reports whether a subregion's holder, by its index in Plan.Holders, is known to have
// every segment of it that was made by a given time, and is not lost.
func (c *Catalog) Holds(s, rank int, madeBy roster.Time) bool {
	return first(c.list(s).oldest(unheld.of(rank)), func(it *item) bool { return it.Made <= madeBy || it.Imported }) == nil
}
