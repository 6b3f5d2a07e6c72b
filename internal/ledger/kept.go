package ledger

import (
	"fmt"
	"maps"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// A sensor can stay silent for longer than the retention. If its last word was a digest, the fixes
// before that still say where its silence is charged, so they are kept when their pages expire.

// keptKey holds Ledger.kept. It is written with the floor, since nothing could rebuild it afterwards.
var keptKey = []byte("Last fixes")

func (l *Ledger) loadKept() error {
	l.kept = map[roster.SensorID][]fix{}
	blob := l.disk.Get(keptKey)
	if blob == nil {
		return nil
	}
	var all []Sighting
	if err := codec.DecodeOwn(blob, &all); err != nil {
		return fmt.Errorf("the ledger's last places of silent sensors are damaged: %w", err)
	}
	l.keep(all)
	return nil
}

// keepBefore must be called just before the floor rises. It returns the change that saves what is kept, if any.
func (l *Ledger) keepBefore(floor roster.Period) []disk.Change {
	var all []Sighting
	unpaged, before := beyondFloor(floor), l.kept
	for home := range l.homes.All {
		for member, id := range l.plan.Members(home) {
			t := l.subregion(home).Tracks[member]
			t.expire(floor)
			// A search from the end of any later run passes through the last of these.
			t = t[:min(len(t), t.from(unpaged+beyondPeriods)+1)]
			for i := range t {
				if last := t[i].Last; last.Exact || !l.canReachBack(t[i], unpaged) {
					continue
				}
				for _, f := range l.appendPast(nil, id, &t[i].Last, -1) {
					if f.Period < unpaged {
						all = append(all, Sighting{id, f})
					}
				}
			}
		}
	}
	l.kept = map[roster.SensorID][]fix{}
	if l.keep(all); maps.EqualFunc(before, l.kept, slices.Equal) {
		return nil
	}
	return []disk.Change{{Key: keptKey, Value: codec.Encode(all)}}
}

// canReachBack reports whether a search from the end of a run can get to the periods before p.
func (l *Ledger) canReachBack(r heardRun, p roster.Period) bool {
	distance := r.Last.Period - p
	return distance < beyondPeriods || l.tooFewToCross(distance) && min(distance, r.Last.Period-r.First.Period) < beyondPeriods+farPeriods
}

func (l *Ledger) keep(all []Sighting) {
	for _, s := range all {
		if !slices.Contains(l.kept[s.Sensor], s.Fix) {
			l.kept[s.Sensor] = append(l.kept[s.Sensor], s.Fix)
		}
	}
}

// KeptFor returns the kept fixes of the sensors of a kind that can be in some subregions, for a proof.
func (l *Ledger) KeptFor(kind roster.Kind, span roster.Span) (all []Sighting) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(l.kept)) {
		if home, _ := l.plan.Home(id); l.plan.Kind(id) == kind && l.plan.Widen(span, l.plan.Reach).Contains(home) {
			for _, f := range l.kept[id] {
				all = append(all, Sighting{id, f})
			}
		}
	}
	return all
}

// RecallKept gives a verifier's ledger what KeptFor returned. Kept fixes account for no slot.
func (l *Ledger) RecallKept(all []Sighting) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep(all)
}
