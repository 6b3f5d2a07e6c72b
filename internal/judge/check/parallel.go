package check

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// worthSharing is how many readings some work must visit before other cores save more than it costs to wake them.
const worthSharing = 8000

// each calls do for 0 to n-1, which together visit about so many readings. It may use all cores, so no call may
// change what another reads, and none may pass a verdict: the judge does that afterwards, in order.
func (j *judge) each(n, readings int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var helpers sync.WaitGroup
	if j.history.options.AllCores {
		for range min(runtime.GOMAXPROCS(0), n, readings/worthSharing+1) - 1 {
			helpers.Go(work)
		}
	}
	work()
	helpers.Wait()
}
