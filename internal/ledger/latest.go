package ledger

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// deliveredWithin is how many witnessed slots of a sensor are passed over in search of its last value.
const deliveredWithin = 32

// lastWord saves reading the disk again, at every request, for each sensor that has long been silent.
type lastWord = atomic.Pointer[latest.Reading]

// AppendLatest adds to an answer this shard's latest.Share of a query. The ledger must own its subregions. Between is as in AppendLongPart.
func (l *Ledger) AppendLatest(a *api.Answer, q query.Query, between func() error) error {
	var homes []int
	for _, s := range q.Subregions {
		for home := range l.plan.Around(s).All {
			if len(homes) == 0 || home > homes[len(homes)-1] {
				homes = append(homes, home)
			}
		}
	}
	// Going by homes finds each sensor once, even if it crosses a border between two turns at the lock.
	room := readingRooms.Get().(*[]latest.Reading)
	defer readingRooms.Put(room)
	*room = (*room)[:0]
	f := lastFinder{Ledger: l, q: &q, fetched: map[[2]int]*page{}}
	for _, home := range homes {
		*room = f.appendHome(*room, home)
		if err := between(); err != nil {
			return err
		}
	}
	share := latest.NewShare(l.plan, &q, *room, func(s int) *latest.Counted {
		if !isShared(&q) {
			return nil
		}
		return &l.subregion(s).newest[q.Kind].counted
	})
	if q.Latest.ByPlace {
		if err := l.ratePlaces(share, &q, between); err != nil {
			return err
		}
	}
	a.Latest = append(a.Latest, codec.Encode(share))
	return nil
}

var readingRooms = sync.Pool{New: func() any { return new([]latest.Reading) }}

// isShared reports whether others are likely to ask for what a query finds: it is about the present, and has no filter.
func isShared(q *query.Query) bool { return q.To >= q.Watermark && q.Filter.IsZero() }

// lastFinder finds the newest readings of one home's sensors at a time. What it holds is good only for one turn at the lock.
type lastFinder struct {
	*Ledger
	q *query.Query
	// fetched has the pages that are not in memory, by subregion and period.
	fetched map[[2]int]*page
	carried trailFinder
}

// find returns a sensor's newest reading and its state, unless it is not to be listed.
func (f *lastFinder) find(home int, w *sensorIndex) (r latest.Reading, isListed bool) {
	owed := f.plan.LastDue(w.id, min(f.q.To, f.q.Watermark))
	if !f.q.Filter.Wants(w.id) || max(0, owed) < f.floor {
		return r, false
	}
	r = f.newestLogged(home, w, f.plan.LastDue(w.id, f.q.To))
	f.markFirstHeard(&r, f.subregion(home).Tracks[w.member])
	if c, s := f.carried.newest(w.id); c != nil && c.Last >= r.Heard {
		r.Chosen = r.Chosen || c.Last > r.Heard
		f.takeBand(&r, c.Last, s, c.Band)
	}
	switch slot := (roster.Slot{Sensor: w.id, Period: owed}); {
	case f.revokedBy(w.id, f.q.To):
		r.State = latest.Revoked
	case r.Heard >= max(0, owed):
		r.State = latest.Reporting
	case f.Owes(slot):
		r.State = latest.Silent
	case f.Retired(slot):
		r.State = latest.Retired
	default:
		return r, false // a spare, or its first slot is yet to come
	}
	return r, true
}

// revokedBy reports whether a sensor is locked out of its next slot after some time. What it said last is then not to be ranked.
func (l *Ledger) revokedBy(id roster.SensorID, t roster.Time) bool {
	return len(l.revoked) > 0 && l.lockedOut(roster.Slot{Sensor: id, Period: l.plan.LastDue(id, t) + 1})
}

// markFirstHeard marks an alarming reading that has ended a silence. It was sent ahead of those before and after it.
func (f *lastFinder) markFirstHeard(r *latest.Reading, t track) {
	if len(t) > 1 && r.Heard != latest.None && r.Alarming(&f.plan.Scales[f.q.Kind]) {
		i := t.from(r.Heard)
		r.Chosen = i > 0 && t[i].First.Period == r.Heard
	}
}

// SilentSince reports whether the last word of a sensor that a query may list in subregion s is from before some time, or lacking.
func (l *Ledger) SilentSince(q *query.Query, s int, since roster.Time) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for home := range l.plan.Around(s).All {
		sub := l.subregion(home)
		for _, w := range sub.index[q.Kind] {
			owed := roster.Slot{Sensor: w.id, Period: l.plan.LastDue(w.id, min(q.To, q.Watermark))}
			heard, _ := sub.Tracks[w.member].newestUpTo(l.plan.LastDue(w.id, q.To))
			if heard < min(owed.Period, l.plan.PeriodAt(min(since, q.To))) && q.Filter.Wants(w.id) && l.Owes(owed) {
				return true
			}
		}
	}
	return false
}

// newestLogged returns the newest that the logs tell of a sensor, up to a slot. It goes by when readings were taken, so no backlog can displace a later one.
func (f *lastFinder) newestLogged(home int, w *sensorIndex, upTo roster.Period) latest.Reading {
	sub := f.subregion(home)
	t := sub.Tracks[w.member]
	r := latest.Reading{Sensor: w.id, Subregion: uint16(home), Heard: latest.None, Delivered: latest.None}
	period, near := t.newestUpTo(upTo)
	if near == nil {
		return r
	}
	if kept := sub.lastWords[w.member].Load(); kept != nil && kept.Heard == period && period >= f.floor && (kept.Delivered == latest.None || kept.Delivered >= f.floor) {
		return *kept
	}
	r.Heard, r.Subregion = period, near.Subregion
	if near.Period == period && near.Exact { // which outlasts the reading
		r.Placed, r.PlacedIn, r.X = true, near.Subregion, near.X
	}
	for tries := 0; tries <= deliveredWithin && near != nil && period >= f.floor; tries++ {
		if likely := int(near.Subregion); !f.readSlot(&r, likely, period) {
			for s := range f.plan.Around(home).All {
				if s != likely && f.readSlot(&r, s, period) {
					break
				}
			}
		}
		if r.Delivered != latest.None {
			break
		}
		period, near = t.newestUpTo(period - 1)
	}
	if len(f.fetched) > 0 && r.Heard < upTo {
		sub.lastWords[w.member].Store(new(r))
	}
	return r
}

// newestUpTo returns the last period heard of, up to some period, and the fix that ends its run. That is nil if there is none.
func (t track) newestUpTo(p roster.Period) (roster.Period, *fix) {
	i := len(t)
	if i > 0 && t[i-1].First.Period > p {
		i = sort.Search(i, func(i int) bool { return t[i].First.Period > p })
	}
	if i == 0 {
		return latest.None, nil
	}
	return min(p, t[i-1].Last.Period), &t[i-1].Last
}

// readSlot adds what one subregion has of a slot, and reports whether that is all there is. Of several versions the highest stands.
func (f *lastFinder) readSlot(r *latest.Reading, s int, period roster.Period) (settled bool) {
	p, at := f.page(s, period), slotKeyOf(f.plan, r.Sensor)
	for _, version := range p.Rows[f.q.Kind].at(at) {
		if settled = true; r.Delivered != latest.None && version.value() <= r.Value {
			continue
		}
		r.Delivered, r.Value, r.Placed, r.PlacedIn, r.X = period, version.value(), true, uint16(s), version.x()
		if period == r.Heard && (!r.Witnessed || r.Band <= f.plan.Scales[f.q.Kind].Band(r.Value)) {
			r.Subregion, r.Witnessed, r.Band = uint16(s), false, 0
		}
	}
	for i, end := p.notesAt(at); i < end; i++ {
		if settled = true; period == r.Heard && p.Notes[i].missing() {
			f.takeBand(r, period, s, p.Notes[i].Band)
		}
	}
	return settled && !slices.Contains(p.Conflicts, r.Sensor)
}

// takeBand makes a digest the newest reading, unless that is another version of the same slot and no lower.
func (f *lastFinder) takeBand(r *latest.Reading, period roster.Period, s int, band roster.Band) {
	if period == r.Heard && (r.Witnessed && band <= r.Band || r.Delivered == period && band <= f.plan.Scales[f.q.Kind].Band(r.Value)) {
		return
	}
	r.Heard, r.Subregion, r.Witnessed, r.Band = period, uint16(s), true, band
}

func (f *lastFinder) page(s int, period roster.Period) *page {
	if p := f.subregion(s).pages[period]; p != nil {
		return p
	}
	key := [2]int{s, int(period)}
	if f.fetched[key] == nil {
		f.fetched[key] = f.readKind(source{s, f.q.Kind}, period)
	}
	return f.fetched[key]
}
