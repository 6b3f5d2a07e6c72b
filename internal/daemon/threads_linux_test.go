package daemon

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The runtime counts the cores of the thread that asks, so only the test's own is moved.
func TestAProcessThatIsMovedToFewerCoresHasNoMoreThreadsThanThose(t *testing.T) {
	const fewer = 2
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.LockOSThread() // it ends with the test
	var allowed, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; kept.Count() < min(fewer, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			kept.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &kept); err != nil {
		t.Fatal(err)
	}
	for name, had := range map[string]int{"a quiet one that gets work": 1, "a busy one": 8} {
		th := &threads{least: 1, share: 8, most: 8, countedAt: time.Now().Add(-recountEvery)}
		th.count.Store(int32(had))
		runtime.GOMAXPROCS(had)
		if th.widen(); th.now() != kept.Count() || runtime.GOMAXPROCS(0) != kept.Count() {
			t.Errorf("%s counts %d threads and has %d, on %d cores", name, th.now(), runtime.GOMAXPROCS(0), kept.Count())
		}
	}
}
