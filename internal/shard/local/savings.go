package local

import (
	"cmp"
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// A primary's ration saves up only while its log goes unread. A process that started with a full
// one would let in days of a cheat's junk at once, so the savings outlast a restart.
// So does a debt: what each restart let in would add to the debt at every other process.

// rationsKey holds, by subregion, the date from which its primary's ration has been filling up.
var rationsKey = []byte("Rations")

// debtsKey holds the debts among them, which that date cannot tell from a slow clock.
var debtsKey = []byte("Debts")

// Savings keeps the primaries' rations on the disk. It needs the process's lock.
type Savings struct {
	plan   *roster.Plan
	disk   disk.Disk
	clock  view.Clock
	layout *view.Layout
	ration func(s int) *catchup.Ration
	// saved is what each ration had at the last save.
	saved           map[int]time.Duration
	lookAt, savedAt steady.Time
}

// NewSavings is given the ration of each followed subregion's primary.
func NewSavings(e view.Env, ration func(s int) *catchup.Ration) *Savings {
	return &Savings{plan: e.Plan, disk: e.Disk, clock: e.Clock, layout: e.Layout, ration: ration, saved: map[int]time.Duration{}}
}

// Tick saves them, now and then, and soon after much has been spent. A process that keeps restarting would otherwise spend the same savings in each life.
// It reports whether the record must be synced for that reason.
func (sv *Savings) Tick() (urgent bool) {
	if sv.clock.Steady() < sv.lookAt {
		return false
	}
	if sv.lookAt, urgent = sv.clock.Steady().Add(steady.Moment), sv.spentMuch(); sv.clock.Steady().Sub(sv.savedAt) < steady.Stall && !urgent {
		return false
	}
	sv.savedAt = sv.clock.Steady()
	since, debts := map[int]roster.Time{}, map[int]time.Duration{}
	for s := range sv.layout.Followed.All {
		saved := sv.ration(s).Savings(sv.clock.Steady())
		if sv.saved[s], since[s] = saved, sv.clock.Date().Add(-saved); saved < 0 {
			debts[s] = -saved
		}
	}
	sv.disk.Write(disk.Change{Key: rationsKey, Value: codec.Encode(since)}, disk.Change{Key: debtsKey, Value: codec.Encode(debts)})
	return urgent
}

// spentMuch goes by a share of large savings, so that reading a backlog takes few syncs.
func (sv *Savings) spentMuch() bool {
	now := sv.clock.Steady()
	for s, before := range sv.saved {
		if before+now.Sub(sv.savedAt)-sv.ration(s).Savings(now) > max(view.Heartbeat, before/4) {
			return true
		}
	}
	return false
}

// Resume gives the rations what was saved, or a minute if that is unknown. It goes by a clock that has not been checked. A wrong one only changes how fast a backlog is read.
func (sv *Savings) Resume(wall roster.Time) error {
	var since map[int]roster.Time
	var debts map[int]time.Duration
	if err := cmp.Or(sv.read(rationsKey, &since), sv.read(debtsKey, &debts)); err != nil {
		return fmt.Errorf("the record of the rations is damaged; empty this directory to rebuild it from storage: %w", err)
	}
	for s := range sv.layout.Followed.All {
		from, known := since[s]
		if !known {
			from = wall // another process may have let the primary spend them
		}
		ration, saved := sv.ration(s), wall.Sub(max(from, sv.plan.StartOf(s)))
		if debt := debts[s]; debt > 0 || known && saved > 0 {
			ration.Restore(sv.clock.Steady(), max(saved, -debt))
		} else {
			ration.Resume(sv.clock.Steady(), saved)
		}
	}
	return nil
}

func (sv *Savings) read(key []byte, into any) error {
	if blob := sv.disk.Get(key); blob != nil {
		return codec.DecodeOwn(blob, into)
	}
	return nil
}
