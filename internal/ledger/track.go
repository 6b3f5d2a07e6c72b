package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"example.com/levee/internal/proto/roster"
)

// fix is where a sensor vouches that it was in one period.
type fix struct {
	Period    roster.Period
	Subregion uint16
	// X and Y are as in the report. A digest gives only the subregion, and is not Exact.
	X, Y  uint8
	Exact bool
	// Disputed is set if the slot has two versions. The place is then one of them, and rules out nothing.
	Disputed bool `cbor:",omitempty"`
}

// heardRun is consecutive periods in each of which a reading or digest of the sensor is known.
// First.Period <= Last.Period.
type heardRun struct {
	First, Last fix
}

// track is all the periods in which one sensor was heard. Its runs are sorted, and at least
// one silent period lies between any two. A sensor that never misses a slot has one run,
// however long the network lives.
type track []heardRun

// A fix is packed in one word, since every checkpoint saves every track. In the wide form, the period's fourth byte follows.
const (
	fixSize                        = 8
	exactFix, wideFix, disputedFix = 1, 2, 4
)

// MarshalBinary packs a track.
func (t track) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, len(t)*2*fixSize)
	for _, s := range t {
		b = s.Last.append(s.First.append(b))
	}
	return b, nil
}

func (f fix) append(b []byte) []byte {
	word := uint64(f.Period)<<40 | uint64(f.Subregion)<<24 | uint64(f.X)<<16 | uint64(f.Y)<<8
	if f.Exact {
		word |= exactFix
	}
	if f.Disputed {
		word |= disputedFix
	}
	if f.Period < roster.NarrowPeriods {
		return binary.BigEndian.AppendUint64(b, word)
	}
	return append(binary.BigEndian.AppendUint64(b, word|wideFix), byte(f.Period/roster.NarrowPeriods))
}

// UnmarshalBinary unpacks a track.
func (t *track) UnmarshalBinary(b []byte) error {
	next := func() fix {
		word := binary.BigEndian.Uint64(b)
		f := fix{roster.Period(word >> 40), uint16(word >> 24), uint8(word >> 16), uint8(word >> 8), word&exactFix != 0, word&disputedFix != 0}
		if b = b[fixSize:]; word&wideFix != 0 && len(b) > 0 {
			f.Period, b = f.Period+roster.Period(b[0])*roster.NarrowPeriods, b[1:]
		}
		return f
	}
	for *t = nil; len(b) >= fixSize; {
		if first := next(); len(b) >= fixSize {
			*t = append(*t, heardRun{first, next()})
		}
	}
	return nil
}

// hear adds a fix, and reports whether its period had been heard of already.
func (t *track) hear(f fix) (before bool) { return t.hearBy(f, false) }

// precedes chooses between two fixes of one slot, so that their order of arrival does not.
func (f fix) precedes(o fix) bool {
	if f.Exact != o.Exact {
		return f.Exact
	}
	return cmp.Or(cmp.Compare(f.Subregion, o.Subregion), cmp.Compare(f.X, o.X)) < 0
}

// hearBy is hear, with firstStands as in Overrides.
func (t *track) hearBy(f fix, firstStands bool) (before bool) {
	all := *t
	i := all.from(f.Period - 1)
	switch {
	case i == len(all) || all[i].First.Period > f.Period+1:
		*t = slices.Insert(all, i, heardRun{First: f, Last: f})
	case all[i].First.Period == f.Period+1:
		all[i].First = f
	case all[i].Last.Period < f.Period:
		all[i].Last = f
		if i+1 < len(all) && all[i+1].First.Period == f.Period+1 {
			all[i].Last = all[i+1].Last
			*t = slices.Delete(all, i+1, i+2)
		}
	default:
		for _, end := range []*fix{&all[i].First, &all[i].Last} {
			if end.Period != f.Period {
				continue
			}
			disputed := end.Disputed || f.Disputed
			if f.precedes(*end) && !firstStands || !end.Exact && firstStands {
				*end = f
			}
			end.Disputed = disputed
		}
		return true
	}
	return false
}

// hearRun adds the periods from one fix to another, of which none has been heard. hear must add one fix to t.
func (t *track) hearRun(first, last fix, hear func(fix)) {
	if hear(first); last.Period > first.Period {
		(*t)[t.from(first.Period)].Last = fix{Period: last.Period - 1}
		hear(last)
	}
}

// forget takes a period out of a track whose fixes have no positions.
func (t *track) forget(p roster.Period) {
	i := t.from(p)
	if i == len(*t) || (*t)[i].First.Period > p {
		return
	}
	halves := []heardRun{{(*t)[i].First, fix{Period: p - 1}}, {fix{Period: p + 1}, (*t)[i].Last}}
	*t = slices.Replace(*t, i, i+1, slices.DeleteFunc(halves, func(s heardRun) bool { return s.First.Period > s.Last.Period })...)
}

// expire drops what ended before floor, but for the last known position.
func (t *track) expire(floor roster.Period) {
	for len(*t) > 1 && (*t)[1].First.Period <= floor {
		*t = (*t)[1:]
	}
}

// from returns the index of the first run that ends in or after a period.
func (t track) from(p roster.Period) int {
	if len(t) == 0 || t[len(t)-1].Last.Period < p { // as for nearly every new report
		return len(t)
	}
	return sort.Search(len(t), func(i int) bool { return t[i].Last.Period >= p })
}

// heardIn reports whether any period of a run was heard of.
func (t track) heardIn(r run) bool {
	i := t.from(r.First)
	return i < len(t) && t[i].First.Period <= r.Last
}

// last returns the newest fix, if any.
func (t track) last() *fix {
	if len(t) == 0 {
		return nil
	}
	return &t[len(t)-1].Last
}

// heard is a time with no silence: no silent slot is owed later than
// lastSilent and earlier than nextDue.
type heard struct{ lastSilent, nextDue roster.Time }

func (h heard) covers(from, to roster.Time) bool { return h.lastSilent <= from && to < h.nextDue }

func (h heard) within(o heard) heard {
	return heard{max(h.lastSilent, o.lastSilent), min(h.nextDue, o.nextDue)}
}

// sensorIndex holds the window around a sensor's latest run in which it has no silent slot. A
// query inside that window skips the sensor without reading its track.
type sensorIndex struct {
	heard
	id     roster.SensorID
	member int32
}

// recomputeHeard sets heard to the widest window that every entry of index allows.
func (d *subregionState) recomputeHeard() {
	for kind, entries := range d.index {
		all := heard{math.MinInt64, roster.Never}
		for i := range entries {
			all = all.within(entries[i].heard)
		}
		d.heard[kind] = all
	}
	d.heardStale = false
}

func (l *Ledger) indexMembers(home int) {
	sub, members := l.subregion(home), l.plan.Members(home)
	sub.Tracks = append(sub.Tracks, make([]track, max(0, len(members)-len(sub.Tracks)))...)
	sub.orders, sub.lastWords = map[roster.SensorID]*orderBook{}, make([]lastWord, len(members))
	for member, id := range members {
		list := &sub.index[l.plan.Kind(id)]
		sub.indexOf = append(sub.indexOf, int32(len(*list)))
		*list = append(*list, sensorIndex{id: id, member: int32(member)})
		l.reindex(sub, id, member)
	}
}

// reindex brings a sensor's index entry up to date with its track and orders. It narrows the
// subregion's heard at once, which keeps it sound, and leaves widening it to recomputeHeard.
func (l *Ledger) reindex(sub *subregionState, id roster.SensorID, member int) {
	w, t := &sub.index[l.plan.Kind(id)][sub.indexOf[member]], sub.Tracks[member]
	l.endViews(id)
	sub.lastWords[member] = lastWord{}
	sub.forgetFinding(l.plan.Kind(id), member)
	open := run{First: 0, Last: roster.MaxPeriods - 1}
	w.lastSilent = math.MinInt64
	if len(t) > 0 {
		open.First = t.last().Period + 1
		if first := t[len(t)-1].First.Period; first > 0 {
			w.lastSilent = l.plan.TimeOf(roster.Slot{Sensor: id, Period: first - 1})
		}
	}
	w.nextDue = roster.Never
	book := sub.orders[id]
	if book != nil {
		book.review(t)
	}
	book.owed(l.inService(book, id, open), func(owed run) {
		if owed.Last == open.Last {
			w.nextDue = l.plan.TimeOf(roster.Slot{Sensor: id, Period: owed.First})
		} else {
			w.lastSilent = l.plan.TimeOf(roster.Slot{Sensor: id, Period: owed.Last})
		}
	})
	sub.heard[l.plan.Kind(id)] = sub.heard[l.plan.Kind(id)].within(w.heard)
	if !sub.heardStale {
		sub.heardStale, l.heardStale = true, append(l.heardStale, sub)
	}
}

// hear records a fix, and reports whether the slot had been heard of already.
func (l *Ledger) hear(id roster.SensorID, f fix) (before bool) {
	home, member := l.plan.Home(id)
	sub := l.subregion(home)
	before = sub.hear(member, f, l.overrides.FirstStands)
	l.reindex(sub, id, member)
	return before
}
