package control

import (
	"cmp"
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A primary's ration saves up only while its log goes unread. A process that started with a full
// one would let in days of a cheat's junk at once, so the savings outlast a restart.
// So does a debt: what each restart let in would add to the debt at every other process.

// outageSaved is the most that it saves up. An honest node logs under an eighth of its ration, so the backlog of three weeks is read as fast as the link allows.
const outageSaved = 3 * 24 * time.Hour

// rationsKey holds, by subregion, the date from which its primary's ration has been filling up.
var rationsKey = []byte("Rations")

// debtsKey holds the debts among them, which that date cannot tell from a slow clock.
var debtsKey = []byte("Debts")

// savings keeps the primaries' rations on the disk.
type savings struct {
	plan   *roster.Plan
	disk   disk.Disk
	clock  *timekeeping
	layout *layout
	saveAt steady.Time
}

func (sv *savings) tick() {
	if sv.clock.Steady() < sv.saveAt {
		return
	}
	sv.saveAt = sv.clock.Steady().Add(steady.Stall)
	since, debts := map[int]roster.Time{}, map[int]time.Duration{}
	for _, sub := range sv.layout.subregions {
		saved := sub.holders[0].data.Ration.Savings(sv.clock.Steady())
		if since[sub.index] = sv.clock.Date().Add(-saved); saved < 0 {
			debts[sub.index] = -saved
		}
	}
	sv.disk.Write(disk.Change{Key: rationsKey, Value: codec.Encode(since)}, disk.Change{Key: debtsKey, Value: codec.Encode(debts)})
}

// resume goes by a clock that has not been checked. A wrong one only changes how fast a backlog is read.
func (sv *savings) resume(wall roster.Time) error {
	var since map[int]roster.Time
	var debts map[int]time.Duration
	if err := cmp.Or(sv.read(rationsKey, &since), sv.read(debtsKey, &debts)); err != nil {
		return fmt.Errorf("the record of the rations is damaged; empty this directory to rebuild it from storage: %w", err)
	}
	for _, sub := range sv.layout.subregions {
		from, known := since[sub.index]
		if !known {
			from = wall // another process may have let the primary spend them
		}
		ration, saved := sub.holders[0].data.Ration, wall.Sub(max(from, sv.plan.StartOf(sub.index)))
		if debt := debts[sub.index]; debt > 0 {
			ration.Restore(sv.clock.Steady(), max(saved, -debt))
		} else {
			ration.Resume(sv.clock.Steady(), saved)
		}
	}
	return nil
}

func (sv *savings) read(key []byte, into any) error {
	if blob := sv.disk.Get(key); blob != nil {
		return codec.DecodeOwn(blob, into)
	}
	return nil
}
