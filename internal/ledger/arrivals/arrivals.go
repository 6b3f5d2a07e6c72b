// Package arrivals records when one control process came to know of each late reading, so that it can tell
// what has come since any moment. A reading that came within lag of being taken needs no record.
//
// The record is saved in the same write as the ledger's pages, so it tells of all that they have.
package arrivals

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

const (
	// Kept is how long a record stays, and up to a day more.
	Kept = 7 * day
	day  = 24 * time.Hour
	// Prefix begins every key. A copy of another process's disk must have none of them.
	Prefix = "Arrived/"
	// mostRuns bounds what Since reads of one subregion.
	mostRuns = 100_000
	// From manyRuns on, those that wait for a checkpoint are joined. An empty replica reads years in minutes, so runs from
	// segments are then joined across holes of up to bridged periods too. That only widens what a stream says it has missed.
	manyRuns, bridged = 1024, 256
)

// beganKey holds Log.began. The other keys are a subregion and the latest date of its runs.
var beganKey = []byte(Prefix)

func key(subregion int, at roster.Time) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte(Prefix), uint16(subregion)), uint64(at))
}

// Run is readings or bands of one sensor in consecutive periods. It is a stored format.
type Run struct {
	_           struct{} `cbor:",toarray"`
	Sensor      roster.SensorID
	First, Last roster.Period
	// Min and Max hold all their bands.
	Min, Max roster.Value
	// Sealed says that they came in a segment.
	Sealed bool
	// At is a time by which all had come, or Never until a clock that is in step has dated them.
	At roster.Time
}

// absorb takes in another run, if the two make one. Sealed ones may have a hole between them.
func (r *Run) absorb(o Run, hole roster.Period) bool {
	if !r.Sealed {
		hole = 0
	}
	if r.Sensor != o.Sensor || r.Sealed != o.Sealed || o.First > r.Last+1+hole || r.First > o.Last+1+hole {
		return false
	}
	r.First, r.Last, r.Min, r.Max, r.At = min(r.First, o.First), max(r.Last, o.Last), min(r.Min, o.Min), max(r.Max, o.Max), max(r.At, o.At)
	return true
}

// extend adds a run. If there are many, as from a backlog or a clock that stays wrong, it joins them now and then.
func extend(runs []Run, r Run) []Run {
	if len(runs) > 0 && runs[len(runs)-1].absorb(r, 0) {
		return runs
	}
	if len(runs) == cap(runs) && len(runs) >= manyRuns {
		runs = joined(runs, bridged)
		runs = slices.Grow(runs, len(runs))
	}
	return append(runs, r)
}

// joined makes the runs as few as they can be, in place.
func joined(runs []Run, hole roster.Period) []Run {
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Or(cmp.Compare(a.Sensor, b.Sensor), cmp.Compare(a.First, b.First)) })
	few := runs[:0]
	for _, r := range runs {
		if len(few) == 0 || !few[len(few)-1].absorb(r, hole) {
			few = append(few, r)
		}
	}
	return few
}

// Log is the record of a process's own subregions. Only Since may overlap another call.
type Log struct {
	plan  *roster.Plan
	disk  disk.Disk
	owned roster.Span

	mu sync.Mutex
	// began is the time after which every arrival is recorded, or 0 before the store's first Date.
	began roster.Time
	// dated is the latest date that it has given.
	dated      roster.Time
	subregions []unsaved
	// lastRun has where each sensor's latest run was put among the undated. It may be out of date, and only spares sorting.
	lastRun roster.Table[int32]
}

type unsaved struct {
	dated, undated []Run
	// savedUndated says that the disk has undated runs.
	savedUndated bool
}

// Open reads what was saved. A record that cannot be read begins anew.
func Open(plan *roster.Plan, d disk.Disk, owned roster.Span) *Log {
	l := &Log{plan: plan, disk: d, owned: owned, subregions: make([]unsaved, owned.Len())}
	blob := d.Get(beganKey)
	if len(blob) != 8 {
		return l
	}
	l.began = roster.Time(binary.BigEndian.Uint64(blob))
	for s := range owned.All {
		sub, blob := &l.subregions[s-owned.First], d.Get(key(s, roster.Never))
		if sub.savedUndated = blob != nil; blob != nil && codec.DecodeOwn(blob, &sub.undated) != nil {
			l.began = 0
		}
	}
	return l
}

// Begun reports whether arrivals are being recorded.
func (l *Log) Begun() bool { return l.began != 0 }

// Note takes news of the owned subregions.
func (l *Log) Note(news []query.News) {
	if !l.Begun() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range news {
		sub, period := &l.subregions[n.Subregion-l.owned.First], l.plan.PeriodAt(n.Taken)
		r := Run{Sensor: n.Sensor, First: period, Last: period, Min: n.Band.Min, Max: n.Band.Max, Sealed: n.Sealed, At: roster.Never}
		if last := l.lastRun.At(n.Sensor); int(*last) >= len(sub.undated) || !sub.undated[*last].absorb(r, 0) {
			sub.undated = extend(sub.undated, r)
			*last = int32(len(sub.undated) - 1)
		}
	}
}

// Date dates all that has come. The clock must be in step. It returns the date, which never goes back.
func (l *Log) Date(now roster.Time) roster.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dated = max(l.dated, now)
	switch {
	case l.began == 0:
		l.beginAt(l.dated)
	case now.Sub(l.began) > Kept+day:
		var expired []disk.Change
		for s := range l.owned.All {
			expired = append(expired, disk.Change{Key: key(s, 0), End: key(s, now.Add(-Kept))})
		}
		l.beginAt(now.Add(-Kept), expired...)
	}
	for i := range l.subregions {
		sub := &l.subregions[i]
		for _, r := range sub.undated {
			if r.At = l.dated; l.dated.Sub(l.plan.TimeOf(roster.Slot{Sensor: r.Sensor, Period: r.First})) >= l.plan.Lag {
				sub.dated = extend(sub.dated, r)
			}
		}
		sub.undated = sub.undated[:0]
	}
	return l.dated
}

func (l *Log) beginAt(at roster.Time, changes ...disk.Change) {
	l.began = at
	l.disk.Write(append(changes, disk.Change{Key: beganKey, Value: binary.BigEndian.AppendUint64(nil, uint64(at))})...)
}

// SaveWith writes the record together with the ledger's changes.
func (l *Log) SaveWith(changes []disk.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for s := range l.owned.All {
		sub := &l.subregions[s-l.owned.First]
		if len(sub.dated) > 0 {
			at := l.dated
			for l.disk.Get(key(s, at)) != nil { // a clock that was set back has come to the same date
				at++
			}
			changes = append(changes, disk.Change{Key: key(s, at), Value: codec.Encode(joined(sub.dated, 0))})
		}
		if len(sub.undated) > 0 || sub.savedUndated {
			changes = append(changes, disk.Change{Key: key(s, roster.Never), Value: codec.Encode(sub.undated)})
		}
		sub.dated, sub.savedUndated = nil, len(sub.undated) > 0
	}
	l.disk.Write(changes...)
}

// Since returns the wanted runs of a subregion that may have come at or after a time, and whether those are all.
func (l *Log) Since(subregion int, since roster.Time, wanted func(Run) bool) (runs []Run, all bool) {
	read := 0
	take := func(some []Run) {
		read += len(some)
		for _, r := range some {
			if r.At >= since && wanted(r) {
				runs = append(runs, r)
			}
		}
	}
	// Memory goes first, since runs move from there to the disk.
	l.mu.Lock()
	sub := &l.subregions[subregion-l.owned.First]
	take(sub.dated)
	take(sub.undated)
	all = l.Begun() && l.began < since
	l.mu.Unlock()
	if all {
		l.disk.Scan(key(subregion, since), key(subregion, roster.Never), func(_, blob []byte) bool {
			var saved []Run
			all = codec.DecodeOwn(blob, &saved) == nil && read < mostRuns
			take(saved)
			return all
		})
	}
	if !all {
		return nil, false
	}
	return joined(runs, 0), true
}
