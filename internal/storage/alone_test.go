package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
)

// With its link cut on the way out, the node is still probed. A note would then keep the reading from a backup that works.
func TestANodeWithNoBackupGivesNotesOnlyWhileTheControlCenterHearsIt(t *testing.T) {
	for _, heard := range []bool{true, false} {
		r := newRig(t)
		version := r.status().Version
		var own, neighbours *report.Report
		for i := range 8 {
			own, neighbours = r.reading(self, i), r.reading(2, i)
			r.receipts = nil
			if r.log(own, neighbours) == nil {
				t.Fatal("the readings were left for a later sync")
			}
			// Notes for the earlier readings, which are synced, may come at any time.
			if slices.ContainsFunc(r.receipts, func(x report.Receipt) bool { return x.Slot == own.Slot || x.Slot == neighbours.Slot }) {
				t.Fatal("a note came before the sync")
			}
			r.sync()
			if told := r.since(version); heard {
				version = told.Version
			}
			r.wait(time.Second)
		}
		note := func(x *report.Report, lone bool) report.Receipt {
			id, pair := report.IDOf(r.seal(x)), authority.Storage(self).Ring().For(x.Sensor)
			return report.Receipt{Report: id, Slot: x.Slot, Custody: true, Tag: map[bool]keys.Tag{false: id.CustodyTag(pair), true: id.LoneTag(pair)}[lone]}
		}
		if want := map[bool][]report.Receipt{true: {note(own, true), note(neighbours, false)}}[heard]; !slices.Equal(r.receipts, want) {
			t.Errorf("heard: %v; got %v, want %v", heard, r.receipts, want)
		}
	}
}
