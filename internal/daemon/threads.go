package daemon

import (
	"os"
	"runtime"
	"syscall"
	"time"
)

// Where shards share a machine, each control process would look for work and collect garbage as if it had all the
// cores. So it keeps to a few threads, and takes more only while it uses those that it has. See journal/cheap-shards.md.
const (
	reviewThreadsEvery = 100 * time.Millisecond
	// Threads double once they are busy for a share of the time, and halve once they have been under a quarter as busy for spareFor.
	busyThreads = 0.6
	spareFor    = 3 * time.Second
)

// threads is a state machine. The zero one leaves the number to the runtime.
type threads struct {
	least, most, count int
	// The process had used so much CPU at lookedAt.
	used               time.Duration
	lookedAt, neededAt time.Time
}

// newThreads takes ControlOptions.Sharing. A number that the user has set stays.
func newThreads(sharing int) *threads {
	if sharing == 0 || os.Getenv("GOMAXPROCS") != "" {
		return new(threads)
	}
	cores := runtime.GOMAXPROCS(0)
	return &threads{least: max(1, cores/(2*sharing)), most: cores, count: cores}
}

// review may be called at any rate, by one goroutine at a time.
func (t *threads) review() {
	if t.count == 0 || time.Since(t.lookedAt) < reviewThreadsEvery {
		return
	}
	if before := t.count; t.step(time.Now(), usedCPU()) != before {
		runtime.GOMAXPROCS(t.count)
	}
}

func (t *threads) step(now time.Time, used time.Duration) (count int) {
	busy := (used - t.used).Seconds() / now.Sub(t.lookedAt).Seconds() / float64(t.count)
	switch t.used, t.lookedAt = used, now; {
	case busy >= busyThreads:
		t.count, t.neededAt = min(t.most, 2*t.count), now
	case busy >= busyThreads/4:
		t.neededAt = now
	case now.Sub(t.neededAt) >= spareFor:
		t.count = max(t.least, t.count/2)
	}
	return t.count
}

// usedCPU returns the time of a core that the process has used since it started.
func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
