package fresh

import (
	"math/rand/v2"
	"sync"
	"testing"
)

func TestNoArrivalIsLeftWithNobodyToTakeIt(t *testing.T) {
	for range 2000 {
		var (
			arrivals Arrivals[int]
			process  sync.Mutex
			taken    int
			sweeping bool
			clients  sync.WaitGroup
		)
		serve := func(maySweep bool) {
			process.Lock()
			defer process.Unlock()
			for more := true; more; more = !arrivals.Attend(sweeping) {
				taken, sweeping = taken+len(arrivals.Take()), maySweep && rand.IntN(8) == 0
			}
		}
		for range 4 {
			clients.Go(func() {
				for q := range 5 {
					if !arrivals.Add(q) {
						serve(true)
					}
				}
			})
		}
		if clients.Wait(); sweeping {
			serve(false)
		}
		if taken != 20 {
			t.Fatalf("%d of 20 were taken", taken)
		}
	}
}
