package control

import (
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A primary's ration saves up only while its log goes unread. A process that started with a full
// one would let in half an hour of a cheat's junk at once, so the savings outlast a restart.

// rationsKey holds, by subregion, the date from which its primary's ration has been filling up.
var rationsKey = []byte("Rations")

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
	since := map[int]roster.Time{}
	for _, sub := range sv.layout.subregions {
		since[sub.index] = sv.clock.Date().Add(-sub.holders[0].data.Ration.Savings(sv.clock.Steady()))
	}
	sv.disk.Write(disk.Change{Key: rationsKey, Value: codec.Encode(since)})
}

// resume goes by a clock that has not been checked. A wrong one only changes how fast a backlog is read.
func (sv *savings) resume(wall roster.Time) error {
	var since map[int]roster.Time
	if blob := sv.disk.Get(rationsKey); blob != nil {
		if err := codec.DecodeOwn(blob, &since); err != nil {
			return fmt.Errorf("the record of the rations is damaged; empty this directory to rebuild it from storage: %w", err)
		}
	}
	for _, sub := range sv.layout.subregions {
		from, known := since[sub.index]
		if !known {
			from = wall // another process may have let the primary spend them
		}
		sub.holders[0].data.Ration.Resume(sv.clock.Steady(), wall.Sub(max(from, sv.plan.StartOf(sub.index))))
	}
	return nil
}
