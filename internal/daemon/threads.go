package daemon

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/levee/internal/serve/httpapi"
)

// With threads to spare, each message wakes a second one to look for work, which costs a quiet control process a seventh
// of its CPU. So it keeps to one, and takes more only while it uses them. See journal/cost.md and journal/cheap-shards.md.
const (
	reviewThreadsEvery = 100 * time.Millisecond
	// Threads grow once they are busy for a share of the time, and halve once they have been under a quarter as busy for spareFor.
	busyThreads = 0.6
	spareFor    = 3 * time.Second
	// The last step down gains the most. So a load that would leave the third thread spare leaves the second so too.
	fewThreads = 3
	// Once its threads have been set, the runtime no longer notices that the process was moved to other cores, or got another
	// quota. So they are counted before threads grow, and this often while it has several. See journal/small-answers-again.md.
	recountEvery = 5 * time.Second
)

// threads sets the runtime's number of them. It is safe for concurrent use.
type threads struct {
	// sharing is that of ControlOptions.
	sharing int
	count   atomic.Int32

	mu sync.Mutex
	// share is the process's part of the machine's cores. It takes that at once when it needs more, and then doubles.
	least, share, most int
	// countedAt is when those three were worked out.
	countedAt time.Time
	// ended is set by giveBack.
	ended bool
	// The process had used so much CPU at lookedAt.
	used               time.Duration
	lookedAt, neededAt time.Time
}

// newThreads takes ControlOptions.Sharing. A number that the user has set stays.
func newThreads(ctx context.Context, sharing int) *threads {
	t := &threads{sharing: sharing, neededAt: time.Now()}
	t.fit(runtime.GOMAXPROCS(0))
	context.AfterFunc(ctx, t.giveBack)
	return t
}

// fit takes the cores that the process may use. The runtime must have as many threads.
func (t *threads) fit(cores int) {
	t.least, t.share, t.most, t.countedAt = 1, cores, cores, time.Now()
	if t.sharing > 0 {
		t.least, t.share = max(1, cores/(2*t.sharing)), max(1, cores/t.sharing)
	}
	t.count.Store(int32(cores))
}

func threadsAreFixed() bool { return os.Getenv("GOMAXPROCS") != "" }

func (t *threads) now() int { return int(t.count.Load()) }

// lendTo has a server go by the present number, and raise it for long work.
func (t *threads) lendTo(o *httpapi.Options) {
	if o.Widen = t.widen; o.Limits.Cores == nil {
		o.Limits = httpapi.LimitsFor(t.now)
	}
}

// review may be called at any rate.
func (t *threads) review() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.lookedAt) >= reviewThreadsEvery {
		t.set(t.step(time.Now(), usedCPU()))
	}
}

// widen must come before work is divided among the cores.
func (t *threads) widen() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.neededAt = time.Now()
	t.set(max(t.now(), t.share))
}

// giveBack leaves a program that goes on with the number that it had.
func (t *threads) giveBack() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.set(t.most)
	t.ended = true
}

// set gives the process so many threads, or as many as it has cores.
func (t *threads) set(count int) {
	if t.ended || threadsAreFixed() {
		return
	}
	if count > t.now() || count > 1 && time.Since(t.countedAt) >= recountEvery {
		runtime.SetDefaultGOMAXPROCS() // the only way to ask the runtime how many it would take
		t.fit(runtime.GOMAXPROCS(0))
	}
	if count = min(count, t.most); count != t.now() {
		t.count.Store(int32(count))
		runtime.GOMAXPROCS(count)
	}
}

// step returns how many there should be.
func (t *threads) step(now time.Time, used time.Duration) int {
	count, cores := t.now(), (used-t.used).Seconds()/now.Sub(t.lookedAt).Seconds()
	switch t.used, t.lookedAt = used, now; {
	case cores >= busyThreads*float64(count):
		t.neededAt = now
		return min(t.most, max(t.share, 2*count))
	case cores >= busyThreads/4*float64(max(count, fewThreads)):
		t.neededAt = now
	case now.Sub(t.neededAt) >= spareFor:
		return max(t.least, count/2)
	}
	return count
}

// usedCPU returns the time of a core that the process has used since it started.
func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
