package daemon

import (
	"testing"
	"time"
)

func TestAShardThatSharesItsMachineHasThreadsOnlyWhileItUsesThem(t *testing.T) {
	th, now, used := &threads{least: 1, most: 6, count: 6}, time.Now(), time.Duration(0)
	for _, load := range []struct {
		cores float64
		lasts time.Duration
		want  int
	}{{0.02, time.Second, 1}, {0.4, time.Minute, 1}, {20, time.Second, 6}, {0.02, spareFor / 2, 6}, {1, time.Minute, 6}, {0.02, 2 * spareFor, 1}} {
		for range load.lasts / reviewThreadsEvery {
			now, used = now.Add(reviewThreadsEvery), used+time.Duration(min(load.cores, float64(th.count))*float64(reviewThreadsEvery))
			th.step(now, used)
		}
		if th.count != load.want {
			t.Errorf("after %+v it has %d", load, th.count)
		}
	}
}
