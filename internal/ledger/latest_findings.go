package ledger

import (
	"sync"

	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/proto/roster"
)

// What a query finds of a sensor depends only on which of its slots is the last that is due, and which the last that is
// owed. Each stays the same for a period, and the sensor reports once in that time. So the first to ask leaves what it has
// found beside the findings for the home's other sensors, and later ones only copy it. See journal/running-summaries.md.
//
// Invariant: a finding is used only while its sensor's track, orders and carried digests, and the lock's epoch, are as they were.

// newest is what queries have left of one subregion and kind.
type newest struct {
	// mu is for readers, who also hold the ledger's read lock. The writer needs none.
	mu sync.Mutex
	// found has an entry for each of the home's index, or is nil. It is of one epoch.
	found []finding
	epoch uint64

	// counted is of the sensors that were last heard here, whatever their homes.
	counted latest.Counted
}

// finding is a sensor's newest reading and its state.
type finding struct {
	latest.Reading
	// The last slots that were due and owed were taken at these times.
	due, owed roster.Time
	state     findingState
}

type findingState uint8

const (
	notLookedFor findingState = iota
	listed
	unlisted
)

// forgetFinding must follow each change to a sensor's track, orders or carried digests. The caller holds the write lock.
func (sub *subregionState) forgetFinding(kind roster.Kind, member int) {
	if found := sub.newest[kind].found; found != nil {
		found[sub.indexOf[member]].state = notLookedFor
	}
}

// appendHome appends the newest readings of one home's sensors.
func (f *lastFinder) appendHome(all []latest.Reading, home int) []latest.Reading {
	f.mu.RLock()
	defer f.mu.RUnlock()
	clear(f.fetched)
	f.carried = trailFinder{Ledger: f.Ledger, to: f.q.To}
	index := f.subregion(home).index[f.q.Kind]
	if !isShared(f.q) {
		for i := range index {
			if r, isListed := f.find(home, &index[i]); isListed {
				all = append(all, r)
			}
		}
		return all
	}
	kept := &f.subregion(home).newest[f.q.Kind]
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if kept.found == nil || kept.epoch != f.mu.epoch {
		kept.found, kept.epoch = append(kept.found[:0], make([]finding, len(index))...), f.mu.epoch
	}
	dueBy, owedBy, period := f.q.To, min(f.q.To, f.q.Watermark), uint64(f.plan.Period)
	for i := range kept.found {
		found := &kept.found[i]
		if found.state == notLookedFor || uint64(dueBy-found.due) >= period || uint64(owedBy-found.owed) >= period {
			*found = f.finding(home, &index[i])
		}
		if found.state == listed {
			all = append(all, found.Reading)
		}
	}
	return all
}

func (f *lastFinder) finding(home int, w *sensorIndex) finding {
	lastBy := func(t roster.Time) roster.Time {
		return f.plan.TimeOf(roster.Slot{Sensor: w.id, Period: f.plan.LastDue(w.id, t)})
	}
	r, isListed := f.find(home, w)
	found := finding{Reading: r, due: lastBy(f.q.To), owed: lastBy(min(f.q.To, f.q.Watermark)), state: unlisted}
	if isListed {
		found.state = listed
	}
	return found
}
