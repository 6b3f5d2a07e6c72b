package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Go collects once there is as much garbage as live heap. A small network then spends a seventh of
// its time collecting, to save some tens of megabytes. So garbage may always reach the least of
// spareTimes the live heap, sparePerCore and maxSpare.
const (
	spareTimes   = 5
	sparePerCore = 256 << 20
	maxSpare     = 2 << 30
)

// collectLessOften holds for the rest of the process, unless GOGC is set.
var collectLessOften = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		paceCollector(struct{}{})
	}
})

// paceCollector sets when the next collection starts, and runs again after it.
func paceCollector(struct{}) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(garbagePercent(live[0].Value.Uint64(), runtime.GOMAXPROCS(0)))
	runtime.AddCleanup(new(*byte), paceCollector, struct{}{})
}

func garbagePercent(live uint64, cores int) int {
	spare := min(maxSpare, sparePerCore*uint64(cores))
	return int(max(100, min(100*spareTimes, 100*spare/max(1, live))))
}
