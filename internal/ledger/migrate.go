package ledger

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Discard returns the changes that delete a saved ledger, but for its floor.
// Reading the logs again then rebuilds it.
func Discard() (changes []disk.Change) {
	for _, table := range []byte{tablePage, tableSubregion, tableRuns} {
		changes = append(changes, disk.Change{Key: []byte{table}, End: []byte{table + 1}})
	}
	return changes
}

// unindexedKey holds a period up to which a subregion's sealed history may have no index.
func unindexedKey(s int) []byte { return append(key(tableIndex, s), 0xff) }

func unindexedUpTo(s int, last roster.Period) disk.Change {
	return disk.Change{Key: unindexedKey(s), Value: binary.AppendUvarint(nil, uint64(last))}
}

// dropOldIndex deletes the summaries and totals that releases up to 0.4.0 kept.
func (h *history) dropOldIndex(s int, last roster.Period) {
	changes := []disk.Change{unindexedUpTo(s, last)}
	for _, table := range []byte("UVWX") {
		changes = append(changes, disk.Change{Key: key(table, s), End: disk.End(key(table, s))})
	}
	h.disk.Write(changes...)
}

// IndexOldHistory indexes each subregion's newest interval that an earlier release has left without a whole index. It reports
// whether there was any. A query would index what it needs, so this only saves it a wait. It may overlap any call but itself.
func (l *Ledger) IndexOldHistory() (more bool) {
	for s := range l.paged.All {
		last, size := binary.Uvarint(l.disk.Get(unindexedKey(s)))
		if size <= 0 {
			continue
		}
		interval, progress := l.history.intervalAt(s, roster.Period(last)), disk.Delete(unindexedKey(s))
		l.reindexInterval(interval)
		l.mu.RLock()
		if interval.First > l.floor && l.subregion(s).Sealed.heardIn(run{l.floor, interval.First - 1}) {
			progress = unindexedUpTo(s, interval.First-1)
		}
		l.mu.RUnlock()
		l.disk.Write(progress)
		more = true
	}
	return more
}

// Releases up to 0.4.0 listed a slot with two versions in its pages and segments, but not in its sensor's track.

// markPagedDisputes reads, once, each page in which a run of such a track begins or ends.
func (l *Ledger) markPagedDisputes() {
	read, upgraded := map[fix]bool{}, false
	for home := range l.homes.All {
		sub := l.subregion(home)
		if sub.DisputesMarked {
			continue
		}
		for _, t := range sub.Tracks {
			for _, r := range t {
				for _, end := range [...]fix{r.First, r.Last} {
					s, at := int(end.Subregion), fix{Period: end.Period, Subregion: end.Subregion}
					if !read[at] && l.paged.Contains(s) && l.subregion(s).hasPage(end.Period) {
						read[at] = true
						for _, id := range l.read(s, end.Period).Conflicts {
							l.markDisputed(s, roster.Slot{Sensor: id, Period: end.Period})
						}
					}
				}
				sub.dirty = true
			}
		}
		l.doubtExpired(home)
		sub.DisputesMarked, sub.reviewed, upgraded = true, map[roster.SensorID]bool{}, true
	}
	if upgraded && len(l.kept) > 0 {
		var all []Sighting
		for kind := range roster.Kind(roster.Kinds) {
			all = append(all, l.KeptFor(kind, l.owned)...)
		}
		l.disk.Write(disk.Change{Key: keptKey, Value: codec.Encode(all)})
	}
}

// doubtExpired takes the fixes whose pages have expired for disputed, since nothing says any more whether they were.
// A sensor that cannot move is sought in the right place if the fix is in its home.
func (l *Ledger) doubtExpired(home int) {
	doubtful := func(f fix) bool { return l.plan.TopSpeed > 0 || int(f.Subregion) != home }
	for member, id := range l.plan.Members(home) {
		for _, r := range l.subregion(home).Tracks[member] {
			if r.Last.Period < l.floor && doubtful(r.Last) {
				l.markDisputed(int(r.Last.Subregion), roster.Slot{Sensor: id, Period: r.Last.Period})
			}
		}
		for i, f := range l.kept[id] {
			l.kept[id][i].Disputed = f.Disputed || doubtful(f)
		}
	}
}

// MarkDisputesOf is for a sensor that stands or stood accused, since the entries of 0.2.0 do not say which segments have conflicts.
// At the first start after an upgrade, it reads each slot in which a run of the sensor's track begins or ends.
func (l *Ledger) MarkDisputesOf(id roster.SensorID) {
	if !l.plan.Exists(id) {
		return
	}
	home, member := l.plan.Home(id)
	if !l.homes.Contains(home) || l.subregion(home).reviewed == nil || l.subregion(home).reviewed[id] {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.subregion(home).reviewed[id] = true
	for _, r := range l.subregion(home).Tracks[member] {
		for _, end := range [...]fix{r.First, r.Last} {
			if s := int(end.Subregion); end.Period >= l.floor && !end.Disputed && l.paged.Contains(s) && slices.Contains(l.read(s, end.Period).Conflicts, id) {
				l.markDisputed(s, roster.Slot{Sensor: id, Period: end.Period})
			}
		}
	}
}

// MarkSealedDisputes gives the tracks the conflicts of an adopted segment, in case such a release adopted it.
func (l *Ledger) MarkSealedDisputes(id segment.ID) {
	seg, _ := l.history.load(id)
	l.history.dropStrangers(seg)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, slot := range seg.Conflicts {
		l.markDisputed(id.Subregion, slot)
	}
}

// markDisputed is for a slot that has a version in subregion s. It never makes a silent slot heard.
func (l *Ledger) markDisputed(s int, slot roster.Slot) {
	if home, member := l.plan.Home(slot.Sensor); l.homes.Contains(home) && l.subregion(home).Tracks[member].heardIn(run{slot.Period, slot.Period}) {
		l.hear(slot.Sensor, fix{Period: slot.Period, Subregion: uint16(s), Disputed: true})
	}
}

// OrderV1 is an order as office logs of format 1 and proofs of version 1 hold it.
type OrderV1 struct {
	Sensor roster.SensorID
	At     roster.Time
	Retire bool
	// Heard is the sensor's newest period when it was retired, or -1.
	Heard roster.Period
}

// Upgrade returns what a stored order means now. A retirement no longer excuses
// the silence before it. An enrolment that no operator gave stood for a sign of life.
func (o OrderV1) Upgrade(plan *roster.Plan, byOperator bool) Order {
	upgraded, next := Order{Sensor: o.Sensor, Verb: Void, At: o.At}, plan.LastDue(o.Sensor, o.At)+1
	switch {
	case o.Retire:
		upgraded.Verb, upgraded.First = Retire, max(next, o.Heard+1)
	case byOperator:
		upgraded.Verb, upgraded.First = Enroll, next
	}
	return upgraded
}
