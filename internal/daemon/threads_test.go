package daemon

import (
	"runtime"
	"testing"
	"time"
)

type threadLoad struct {
	cores float64
	lasts time.Duration
	want  int
}

func playThreads(t *testing.T, th *threads, loads []threadLoad) {
	now, used := time.Now(), time.Duration(0)
	th.count.Store(int32(th.most))
	for _, load := range loads {
		for range load.lasts / reviewThreadsEvery {
			now, used = now.Add(reviewThreadsEvery), used+time.Duration(min(load.cores, float64(th.now()))*float64(reviewThreadsEvery))
			th.count.Store(int32(th.step(now, used)))
		}
		if th.now() != load.want {
			t.Errorf("after %+v it has %d", load, th.now())
		}
	}
}

func TestAShardThatSharesItsMachineHasThreadsOnlyWhileItUsesThem(t *testing.T) {
	playThreads(t, &threads{least: 1, share: 1, most: 6}, []threadLoad{
		{0.02, time.Second, 1}, {0.4, time.Minute, 1}, {20, time.Second, 6}, {0.02, spareFor / 2, 6}, {1, time.Minute, 6}, {0.02, 2 * spareFor, 1},
	})
}

func TestAShardAloneOnItsMachineTakesEveryCoreAtOnce(t *testing.T) {
	playThreads(t, &threads{least: 1, share: 32, most: 32}, []threadLoad{{0.35, 2 * spareFor, 1}, {20, reviewThreadsEvery, 32}, {0.35, 2 * spareFor, 1}})
}

// The test leaves the runtime's own number as it found it.
func TestLongWorkGetsTheProcessesShareBeforeItBegins(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	th := &threads{least: 1, share: cores, most: cores}
	th.count.Store(1)
	if th.widen(); th.now() != cores || th.step(time.Now(), 0) != cores {
		t.Errorf("it has %d of %d, or gives them up at once", th.now(), cores)
	}
}
