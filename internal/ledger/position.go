package ledger

import (
	"slices"
	"sort"
	"sync/atomic"

	"example.com/levee/internal/proto/roster"
)

// lookBack is how many periods known only by their digests are searched for a reading.
const lookBack = 8

// locator finds where sensors were. It keeps the pages that it has read, since an old one must be decoded, and
// an outage leaves hundreds of slots that need the same few. So it is good only while its caller holds a lock.
type locator struct {
	*Ledger
	pages map[[2]int]*page
	// searches has each sensor's latest, since in an outage one is needed for each of its slots in turn.
	searches map[roster.SensorID]search
	slots    slotReader
	hint     hint
}

// hint is the sealed note that is being read, and its subregion. It mostly saves a search.
type hint struct {
	sealedNote
	subregion int
}

// search is a sensor's newest reading in some periods, if km is not nil.
type search struct {
	run
	found roster.Period
	km    *float64
}

// newestRow returns the km of a sensor's newest reading in some periods, or nil.
func (l *locator) newestRow(id roster.SensorID, periods run) *float64 {
	if h := &l.hint; h.Key.sensor() == id && h.period == periods.Last && h.before.periods > 0 {
		return l.kmBefore(h, periods)
	}
	now, unseen := search{run: periods}, periods.First
	if last, made := l.searches[id]; made && last.First <= periods.First && periods.First <= last.Last && last.Last <= periods.Last {
		if unseen = last.Last + 1; last.found >= periods.First {
			now.found, now.km = last.found, last.km
		}
	}
	home, member := l.plan.Home(id)
	at, kind, heard := slotKeyOf(l.plan, id), l.plan.Kind(id), l.subregion(home).Tracks[member]
	likely := home
scan:
	for period := periods.Last; period >= unseen; period-- {
		slot := roster.Slot{Sensor: id, Period: period}
		if !heard.heardIn(run{period, period}) {
			continue
		}
		if int64(period) <= l.history.newest.Load() { // so that its pages may be dear
			for s := range l.plan.Around(home).All {
				if n, found := l.slots.note(l.Ledger, s, slot); found && n.before.periods > 0 {
					return l.kmBefore(&hint{n, s}, periods)
				} else if found {
					continue scan
				}
			}
		}
		// A slot with no conflict has one version, which is mostly where the last one was.
		if p := l.subregion(likely).pages[period]; p != nil && !slices.Contains(p.Conflicts, id) {
			if first, end := p.notesAt(at); first < end && p.Notes[first].missing() {
				continue
			}
		}
		for s := range l.plan.Around(home).All {
			p := l.pageWith(s, slot)
			if found := p.Rows[kind].at(at); len(found) > 0 {
				now.found, now.km = period, &l.subregion(s).km[found[0].x()]
				break scan
			}
			if first, end := p.notesAt(at); first < end {
				likely = s
			}
		}
	}
	if unseen <= periods.Last && now.found >= periods.Last-1 && now.km != nil {
		return now.km // which took less time than it would to remember it
	}
	if l.searches == nil {
		l.searches = map[roster.SensorID]search{}
	}
	l.searches[id] = now
	return now.km
}

// kmBefore returns the km of the reading before a note, or nil if that is not in some periods.
func (l *locator) kmBefore(h *hint, periods run) *float64 {
	if h.period-roster.Period(h.before.periods) < periods.First {
		return nil
	}
	return new(l.subregion(h.subregion).km[h.before.x])
}

// pageWith returns a page that has all there is of a slot, and perhaps no more.
func (l *locator) pageWith(s int, slot roster.Slot) *page {
	if p := l.slots.pageWith(l.Ledger, s, slot); p != nil {
		return p
	}
	return l.page(s, slot.Period)
}

func (l *locator) page(s int, period roster.Period) *page {
	if p := l.subregion(s).pages[period]; p != nil {
		return p
	}
	if l.neverPaged(s, period) {
		return &emptyPage
	}
	key := [2]int{s, int(period)}
	if l.pages == nil {
		l.pages = map[[2]int]*page{}
	}
	if l.pages[key] == nil {
		l.pages[key] = l.read(s, period)
	}
	return l.pages[key]
}

// runBefore returns a sensor's latest run that begins at or before a slot, or nil.
func (l *locator) runBefore(slot roster.Slot) *heardRun {
	home, member := l.plan.Home(slot.Sensor)
	t := l.subregion(home).Tracks[member]
	i := sort.Search(len(t), func(i int) bool { return t[i].First.Period > slot.Period }) - 1
	if i < 0 {
		return nil
	}
	return &t[i]
}

// stillNear is lastKnown for a slot that no log tells of, unless the sensor can have gone half a radio range since.
func (l *locator) stillNear(slot roster.Slot) *float64 {
	before := l.runBefore(slot)
	if before == nil {
		return nil
	}
	periods := slot.Period - before.Last.Period
	if !before.Last.Exact {
		periods += lookBack
	}
	if l.plan.TopSpeed*float64(periods)*l.plan.Period.Seconds() > l.plan.Range/2 {
		return nil
	}
	return l.lastKnown(slot)
}

// keptPlace has where a note's sensor was last known to be, once a reader has looked. That takes a search of
// several pages, so it is kept for as long as its beat would be in a view.
type keptPlace = atomic.Pointer[foundPlace]

// foundPlace is the result of that search, and the counts of the ledger's changes by then.
type foundPlace struct {
	km    *float64
	epoch uint64
	news  uint32
}

// placeOf is lastKnown for a note of subregion s.
func (l *locator) placeOf(n *note, s int, slot roster.Slot) *float64 {
	if n.place == nil {
		return l.lastKnown(slot)
	}
	all, found := &l.viewsOf(s, l.plan.Kind(slot.Sensor)).gaps, n.place.Load()
	if found == nil || found.epoch != l.mu.epoch || found.news != all.news && found.news < all.newsAt[l.beatOf(slot.Sensor)] {
		found = &foundPlace{l.lastKnown(slot), l.mu.epoch, all.news}
		n.place.Store(found)
	}
	return found.km
}

// lastKnown returns the km of the sensor's newest delivered reading at or
// before a slot, or nil if none is near.
func (l *locator) lastKnown(slot roster.Slot) *float64 {
	before := l.runBefore(slot)
	if before == nil {
		return nil
	}
	if last := before.Last; last.Exact && last.Period <= slot.Period {
		return new(l.plan.KM(int(last.Subregion), last.X))
	}
	newest := min(slot.Period, before.Last.Period)
	if km := l.newestRow(slot.Sensor, run{max(l.floor, newest-lookBack), newest}); km != nil {
		return km
	}
	for _, f := range slices.Backward(l.kept[slot.Sensor]) {
		if f.Exact && f.Period <= newest && f.Period >= newest-lookBack {
			return new(l.plan.KM(int(f.Subregion), f.X))
		}
	}
	return nil
}
