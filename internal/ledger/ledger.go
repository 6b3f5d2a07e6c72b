package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Recent is how much history stays in memory. Older pages are read from the
// disk for each query, so memory and restart time do not grow with history.
const Recent = 65 * time.Minute

// Tables on disk. Every key is a table, a subregion, and then:
const (
	tablePage      = 'P' // period: a page
	tableCarried   = 'Y' // period: the digests of a carriedPage
	tableSubregion = 'D' // the tracks' last runs, and open periods
)

// floorKey holds the floor. Tracks outlive pages, so without it an expired
// period would look accounted for and empty.
var floorKey = []byte("Floor")

// Ledger is one control process's account. Calls that change it must not
// overlap each other; reads may overlap anything.
type Ledger struct {
	plan *roster.Plan
	disk disk.Disk
	ring *keys.Ring
	// bands has the edges of each, which answers share.
	bands [roster.Kinds][]api.Band
	// tagRings are for CheckTags, and checked is what Expect was last given.
	tagRings [tagRings]tagRing
	checked  Checked
	// revoked has every revocation of each revoked sensor.
	revoked map[roster.SensorID][]revision.Revocation
	// revocations counts them.
	revocations int
	// leadsTo may be nil: see TellBranches.
	leadsTo func(*signedlog.Batch, revision.Revocation) bool
	// owned is the subregions that the ledger answers for. homes adds those whose sensors can
	// walk into owned, and has tracks. paged adds everywhere that those sensors can go, and
	// has pages.
	//
	// Invariant: owned ⊆ homes ⊆ paged.
	owned, homes, paged roster.Span

	// mu lets queries read while the one writer changes the fields below. The writer itself
	// may read them without it.
	mu epochLock
	// subregions has one entry for each of paged, in order.
	subregions []subregionState
	// views is in the same order.
	views [][roster.Kinds]views
	// floor is the first period that has not expired. It never falls.
	floor roster.Period
	// recentFrom is the first period whose pages were read at the start, and have stayed in memory.
	recentFrom roster.Period
	// kept has the expired fixes that still bear on a silence.
	kept map[roster.SensorID][]fix
	// recorded has each sensor's places that are on record, in order. The office logs hold them, and no checkpoint.
	recorded map[roster.SensorID][]fix
	// touchesOfAll counts the changes that may bear on any page.
	touchesOfAll uint32
	// dirtyPages counts the pages changed since the last checkpoint.
	dirtyPages int
	// staged are changes that must reach the disk with the next checkpoint.
	staged  []disk.Change
	history *history
	// excerptBytes is the size of all the excerpts on the shelves.
	excerptBytes atomic.Int64
	// heardStale lists the homes with heardStale set. It is empty between calls of Enter,
	// unless an order or a load has changed a sensor's index.
	heardStale []*subregionState
	// changes is the last link of a list, and unlinked what the present change has for it.
	changes   atomic.Pointer[query.Changes]
	unlinked  []query.Heard
	listener  listener
	overrides Overrides
}

// subregionState is what the ledger knows of one subregion: the readings taken there, and the
// sensors whose home it is.
type subregionState struct {
	// pages holds the recent pages. Every dirty page is here too, however old, so a page that
	// is absent is current on the disk or in a segment.
	pages map[roster.Period]*page
	// carried has the recent and the dirty pages of carried digests. Those from period unweighed on may contradict a retirement.
	carried   carriedPages
	unweighed roster.Period
	// shelves is a ring, indexed by block modulo its length.
	shelves *[shelvedBlocks]shelf
	// ratings has the rates that queries have left, by kind.
	ratings *[roster.Kinds]ratings
	// newest has what they have left of the newest readings.
	newest *[roster.Kinds]newest
	// km has Plan.KM for each X. It lies in places.
	km     *[256]float64
	places *excerpt.Places
	// touches are for stamps.
	touches touches
	saved
	expired expiredReadings
	// index has an entry for each home sensor, by kind. It is derived from Tracks and orders,
	// and never saved.
	index [roster.Kinds][]sensorIndex
	// heard is a window in which no home sensor of a kind has a silent slot, so a query inside
	// it need not look at index.
	//
	// Invariant: it lies within the window of every entry of index. It may be narrower than
	// they allow, which costs only time.
	heard [roster.Kinds]heard
	// heardStale is set if heard may be narrower than index allows.
	heardStale bool
	// indexOf maps a member's number to its position in its kind's index.
	indexOf []int32
	orders  map[roster.SensorID]*orderBook
	// lastWords has, for each member, a last reading that had to be fetched from the disk. Readers set it, and reindex clears it.
	lastWords []lastWord
	// reviewed is nil unless this start has upgraded the tracks. It then has the sensors that MarkDisputesOf has been through.
	reviewed map[roster.SensorID]bool
	// dirty is set if saved differs from the last checkpoint.
	dirty bool
	// unsavedChunks are those that may differ from the disk's.
	unsavedChunks map[chunk]bool
	// firstChunk is no later than any on the disk. A refill goes back in time, so it need look for none of those that it has made and merged away.
	firstChunk roster.Period
}

// saved is the part of a subregionState that checkpoints store.
type saved struct {
	// Tracks follow the sensors whose home this is, in the order of Plan.Members.
	Tracks []track
	// Open lists the periods that may have a missing reading to challenge.
	Open []roster.Period
	// Paged is the periods that have a page.
	Paged track
	// Sealed is the periods whose intervals have a segment of readings.
	Sealed track `cbor:",omitempty"`
	// Carried is the periods that have carried digests.
	Carried track `cbor:",omitempty"`
	// Trails has one for each sensor that has a digest among them.
	Trails carriedTrails `cbor:",omitempty"`
	// Dockets are the periods that have yet to be judged for danger.
	Dockets [dockets]track
	// Dropped has the highest count of dropped readings that each home sensor has given. DropRuns has the ends of each run in which its counts rose, oldest first.
	Dropped  map[roster.SensorID]uint32      `cbor:",omitempty"`
	DropRuns map[roster.SensorID][]toldDrops `cbor:",omitempty"`
	// Bound says that bands are bound by their report's date, but for those of the periods before Inherited.
	Bound     bool
	Inherited roster.Period `cbor:",omitempty"`
	// DisputesMarked says that the tracks have every conflict of the pages.
	DisputesMarked bool
}

// Open reads the last checkpoint of a ledger that answers for owned.
func Open(now roster.Time, plan *roster.Plan, d disk.Disk, authority keys.Authority, owned roster.Span) (*Ledger, error) {
	l := &Ledger{plan: plan, disk: d, ring: authority.Ring(), recorded: map[roster.SensorID][]fix{},
		owned: owned, homes: plan.Widen(owned, plan.Reach), paged: plan.Widen(owned, 2*plan.Reach)}
	l.recentFrom = l.firstRecent(now)
	l.changes.Store(new(query.Changes))
	for i := range l.tagRings {
		l.tagRings[i].Ring = authority.Ring()
	}
	for kind := range plan.Scales {
		l.bands[kind] = query.BandsOf(&plan.Scales[kind])
	}
	l.subregions, l.views = make([]subregionState, l.paged.Len()), make([][roster.Kinds]views, l.paged.Len())
	if blob := d.Get(floorKey); blob != nil {
		l.floor = roster.Period(binary.BigEndian.Uint32(blob))
	}
	if err := l.loadKept(); err != nil {
		return nil, err
	}
	l.listener.arrivals = arrivals.Open(plan, d, owned)
	l.history = openHistory(plan, d, l.paged, l.floor)
	for s := range l.paged.All {
		sub := l.subregion(s)
		sub.pages, sub.shelves = map[roster.Period]*page{}, new([shelvedBlocks]shelf)
		sub.places = excerpt.PlacesOf(plan, s)
		sub.km, sub.ratings, sub.newest = &sub.places.KM, new([roster.Kinds]ratings), new([roster.Kinds]newest)
		if blob := d.Get(key(tableSubregion, s)); blob != nil {
			if err := codec.DecodeOwn(blob, &sub.saved); err != nil {
				return nil, fmt.Errorf("the ledger of subregion %d is damaged: %w", s, err)
			}
		}
		if err := l.loadChunks(s); err != nil {
			return nil, err
		}
		if err := l.loadExpired(s); err != nil {
			return nil, err
		}
		sub.dirty = l.history.loadSealed(s, &sub.Sealed) || sub.dirty
		sub.noteInherited()
		sub.unweighed = roster.MaxPeriods
		l.loadCarried(s, l.firstRecent(now))
		if l.homes.Contains(s) {
			l.indexMembers(s)
		}
		recent := run{l.firstRecent(now), plan.PeriodAt(now) + 1}
		d.Scan(pageKey(s, recent.First), pageKey(s, recent.Last+1), func(k, blob []byte) bool {
			period := roster.Period(binary.BigEndian.Uint32(k[3:]))
			sub.pages[period] = decodePage(blob).keepPlaces()
			return true
		})
		l.checkPages(s, recent)
	}
	l.markPagedDisputes()
	return l, nil
}

func key(table byte, s int) []byte {
	return binary.BigEndian.AppendUint16(append(make([]byte, 0, 7), table), uint16(s))
}

func pageKey(s int, p roster.Period) []byte {
	return binary.BigEndian.AppendUint32(key(tablePage, s), uint32(p))
}

func (l *Ledger) subregion(s int) *subregionState { return &l.subregions[s-l.paged.First] }

func (l *Ledger) firstRecent(now roster.Time) roster.Period {
	return max(0, l.plan.PeriodAt(now.Add(-Recent)))
}

// Floor returns the first period that has not expired. It takes no lock, so it must not
// overlap a call that changes the ledger.
func (l *Ledger) Floor() roster.Period { return l.floor }

// SaveToo has the next checkpoint write a change of the caller's.
func (l *Ledger) SaveToo(c disk.Change) { l.staged = append(l.staged, c) }

// Unsaved returns how many pages the next Checkpoint will write.
func (l *Ledger) Unsaved() int { return l.dirtyPages }

// Stage encodes what has changed of a subregion, for the next checkpoint to write. That is then left with only what changes again.
// Only the caller changes the ledger, so this needs no lock.
func (l *Ledger) Stage(s int) (pages int) {
	if !l.paged.Contains(s) {
		return 0
	}
	sub := l.subregion(s)
	if sub.dirty {
		l.staged = append(l.staged, disk.Change{Key: key(tableSubregion, s), Value: codec.Encode(sub.withLastRuns())})
		sub.dirty = false
	}
	first := len(l.staged)
	for period, p := range sub.pages {
		if p.dirty {
			l.staged = append(l.staged, disk.Change{Key: pageKey(s, period), Value: codec.Encode(p)})
			p.dirty = false
		}
	}
	slices.SortFunc(l.staged[first:], func(a, b disk.Change) int { return cmp.Compare(string(a.Key), string(b.Key)) })
	return len(l.staged) - first
}

// Checkpoint saves the ledger in one write with the caller's record of how
// far it has read the logs, and drops all but recent pages from memory.
func (l *Ledger) Checkpoint(now roster.Time, changes ...disk.Change) {
	for s := range l.paged.All {
		l.Stage(s)
		l.staged = l.saveExpired(l.saveChunks(l.saveCarried(l.staged, s), s), s)
	}
	l.listener.arrivals.SaveWith(append(l.staged, changes...))
	l.staged, l.dirtyPages = nil, 0

	l.mu.Lock()
	defer l.mu.Unlock()
	oldest, newest := l.firstRecent(now), l.Ceiling(now)
	l.recentFrom = max(l.recentFrom, oldest)
	for i := range l.subregions {
		maps.DeleteFunc(l.subregions[i].pages, func(p roster.Period, _ *page) bool { return p < oldest || p > newest })
		l.subregions[i].carried.saved(oldest)
		l.history.adopted[i].unsaved = nil
	}
	l.dropUnusedExcerpts()
	l.dropUnusedSheets()
	clear(l.views)
}

// Expire forgets the periods that ended by the horizon.
func (l *Ledger) Expire(horizon roster.Time) {
	floor := l.plan.PeriodAt(horizon)
	if floor <= l.floor {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	intervalEnded := floor/l.plan.IntervalPeriods() > l.floor/l.plan.IntervalPeriods()
	changes := append(l.keepBefore(floor), disk.Change{Key: floorKey, Value: binary.BigEndian.AppendUint32(nil, uint32(floor))})
	l.touchExpiring(floor)
	l.floor = floor
	for s := range l.paged.All {
		sub := l.subregion(s)
		changes = append(changes, disk.Change{Key: pageKey(s, 0), End: pageKey(s, floor)})
		maps.DeleteFunc(sub.pages, func(p roster.Period, _ *page) bool { return p < floor })
		sub.Open = slices.DeleteFunc(sub.Open, func(p roster.Period) bool { return p < floor })
		sub.Paged.expire(floor)
		l.expireCarried(s)
		for d := range sub.Dockets {
			sub.Dockets[d].expire(floor)
		}
		sub.expireTracks(floor)
	}
	l.disk.Write(changes...)
	if intervalEnded {
		l.history.expire(floor)
	}
}
