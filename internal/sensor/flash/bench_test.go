package flash

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

// BenchmarkBacklog keeps three days' readings of 100 sensors, and gives the cost of each.
func BenchmarkBacklog(b *testing.B) {
	const sensors, periods = 100, 3 * day
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	for _, where := range []string{"memory", "file"} {
		b.Run(where, func(b *testing.B) {
			for b.Loop() {
				path := filepath.Join(b.TempDir(), "flash")
				f, before, began := openFile(b, path), heap(), time.Now()
				each := func(sum float64, unit string) { b.ReportMetric(sum/sensors/periods, unit) }
				var all []*Backlog
				for owner := range uint64(sensors) {
					chip := Chip(NewMemory(Size))
					if where == "file" {
						chip = f.Chip(owner+1, Size)
					}
					all = append(all, Open(chip))
				}
				for p := range roster.Period(periods) {
					for _, backlog := range all {
						backlog.Add(Reading{Period: p})
					}
				}
				each(float64(time.Since(began)), "ns/reading")
				each(heap()-before, "heap-B/reading")
				info, _ := os.Stat(path)
				each(float64(info.Size()), "disk-B/reading")
				began = time.Now()
				for _, backlog := range all {
					Open(backlog.chip)
				}
				each(float64(time.Since(began)), "boot-ns/reading")
			}
		})
	}
}
