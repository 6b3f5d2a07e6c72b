package ledger

import (
	"runtime"
	"testing"

	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func TestATrackGivesItsMemoryBackOnceABacklogHasFilledItsHoles(t *testing.T) {
	const week = 7 * 2880
	d := subregionState{saved: saved{Tracks: make([]track, 1)}, unsavedChunks: map[chunk]bool{}}
	for first := range roster.Period(2) {
		for p := first; p < week; p += 2 {
			d.hear(0, fix{Period: p}, false)
		}
	}
	if got := d.Tracks[0]; len(got) != 1 || got[0].Last.Period != week-1 || cap(got) > 2*spareRuns {
		t.Errorf("it has the runs %v, and room for %d", got, cap(got))
	}
}

func BenchmarkOpenWithPastSilences(b *testing.B) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 200))
	if err != nil {
		b.Fatal(err)
	}
	d, err := pebbledisk.Open(b.TempDir(), pebbledisk.Options{Large: true, Fail: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	const month, silences = 30 * 2880, 120 // of each sensor
	now, all := plan.PeriodStart(roster.Period(silences+1)*month), roster.Span{Last: plan.Subregions() - 1}
	l, _ := Open(now, plan, d, keys.Authority{}, all)
	for i := range roster.Period(silences + 1) {
		for s := range all.All {
			for _, id := range plan.Members(s) {
				l.hear(id, fix{Period: i * month, Subregion: uint16(s)})
			}
		}
		l.Checkpoint(now)
	}
	for b.Loop() {
		l, _ = Open(now, plan, d, keys.Authority{}, all)
	}
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	runtime.KeepAlive(l)
	b.ReportMetric(float64(stats.HeapAlloc)/1e6, "MB")
}
