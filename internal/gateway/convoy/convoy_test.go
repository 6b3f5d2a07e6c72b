package convoy

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNobodyGetsTheResultOfWorkThatHadBegun(t *testing.T) {
	var clock, runs atomic.Int64
	lanes := Lanes[int, int64, [2]int64]{Run: func(_ context.Context, _ int, ins []int64) (outs [][2]int64) {
		runs.Add(1)
		began := clock.Add(1)
		for _, in := range ins {
			outs = append(outs, [2]int64{in, began})
		}
		time.Sleep(50 * time.Microsecond)
		return outs
	}}
	const callers, calls = 32, 100
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			for range calls {
				came := clock.Add(1)
				if outs, err := lanes.Join(t.Context(), i%2, time.Duration(i)*10*time.Microsecond, came); err != nil || outs[0][0] != came || outs[0][1] < came {
					t.Errorf("one who came at %d got %v, %v", came, outs, err)
				}
			}
		})
	}
	if all.Wait(); runs.Load() == callers*calls {
		t.Error("no work was shared")
	}
}

func TestWhenAConvoyLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, mostWait = 100, 30
		began := time.Now()
		lanes := Lanes[string, int, time.Duration]{Run: func(_ context.Context, _ string, ins []int) []time.Duration {
			defer time.Sleep(work)
			return slices.Repeat([]time.Duration{time.Since(began)}, len(ins))
		}}
		var all sync.WaitGroup
		for why, c := range map[string]struct {
			key           string
			comes, leaves time.Duration
		}{
			"the lane is free":         {"a", 0, 0},
			"the one before is slow":   {"a", 10, 40},
			"it goes with an earlier":  {"a", 35, 40},
			"its own lane is free":     {"b", 20, 20},
			"the one before has ended": {"b", 110, 120},
		} {
			all.Go(func() {
				time.Sleep(c.comes)
				if left, _ := lanes.Join(t.Context(), c.key, mostWait, 0); left[0] != c.leaves {
					t.Errorf("%s, but it left at %v", why, left[0])
				}
			})
		}
		all.Wait()
		if time.Sleep(time.Second); lanes.Waiting() > 0 || len(lanes.lanes) > 0 {
			t.Error("a lane is left over")
		}
	})
}

func TestACrowdThatComesBackGoesAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		lanes := Lanes[int, int, int]{Run: func(_ context.Context, _ int, ins []int) []int {
			sizes = append(sizes, len(ins))
			time.Sleep(100 * time.Millisecond)
			return ins
		}}
		var all sync.WaitGroup
		for i := range 8 {
			all.Go(func() {
				for range 3 {
					time.Sleep(time.Duration(i+1) * time.Millisecond)
					_, _ = lanes.Join(t.Context(), 0, time.Hour, 0)
				}
			})
		}
		if all.Wait(); !slices.Equal(sizes, []int{1, 8, 8, 7}) {
			t.Errorf("the convoys had %v callers", sizes)
		}
	})
}

func TestWorkEndsOnlyWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, ended := time.Now(), make(chan time.Duration, 3)
		lanes := Lanes[int, int, int]{Run: func(ctx context.Context, _ int, ins []int) []int {
			<-ctx.Done()
			ended <- time.Since(began)
			return ins
		}}
		for _, stays := range []time.Duration{10, 0, 20, 30} {
			ctx, cancel := context.WithTimeout(t.Context(), stays)
			defer cancel()
			go func() { _, _ = lanes.Join(ctx, 0, time.Hour, 0) }()
			synctest.Wait()
		}
		if first, second := <-ended, <-ended; first != 10 || second != 30 {
			t.Errorf("the work ended at %v and %v", first, second)
		}
	})
}
