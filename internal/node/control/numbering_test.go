package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

func TestAReplicaThatCannotReadTheRecordsReusesNoID(t *testing.T) {
	b := running(t)
	open := func() (ids []string) {
		for _, e := range b.control(0).Episodes() {
			if e.Open() {
				ids = append(ids, e.ID())
			}
		}
		slices.Sort(ids)
		return ids
	}
	// outage has the first replica start on a disk while its twin and storage 0 to 2 are down, and returns the ids that it shows.
	outage := func(d *disk.Memory) []string {
		disks := map[int]*disk.Memory{}
		for s := range 3 {
			disks[s] = b.afterPowerCut(store(s))
			b.kill(store(s))
		}
		twin := b.afterPowerCut(center(1))
		b.kill(center(1))
		if d != nil {
			b.start(center(0), d)
		}
		b.run(time.Minute)
		ids := open()
		for s := range 3 {
			b.start(store(s), disks[s])
		}
		b.start(center(1), twin)
		if b.run(2 * time.Minute); len(ids) == 0 || len(open()) > 0 {
			t.Fatalf("%v were open, and %v are", ids, open())
		}
		return ids
	}
	first, second := outage(nil), outage(disk.NewMemory())
	var kept []string
	for _, e := range b.control(1).Episodes() {
		kept = append(kept, e.IDs()...)
	}
	for _, id := range second {
		if slices.Contains(first, id) || !slices.Contains(kept, id) {
			t.Errorf("the first outage was %v and the second %v; in the end there are %v", first, second, kept)
		}
	}
}
