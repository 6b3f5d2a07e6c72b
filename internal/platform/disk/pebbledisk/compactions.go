package pebbledisk

import (
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactInParallel is for a store that may take gigabytes at once. It changes nothing while one compaction keeps up.
// Beyond that it runs more, if there are cores, and lets more tables wait, so that each rewrite takes in more.
func compactInParallel(options *pebble.Options) {
	most := min(1+runtime.GOMAXPROCS(0)/4, 4)
	options.CompactionConcurrencyRange = func() (int, int) { return 1, most }
	options.Experimental.CompactionScheduler, options.Experimental.L0CompactionConcurrency = nil, 4
	options.L0StopWritesThreshold = 48
}

// oneAtATime is a pebble.CompactionScheduler that runs one compaction at a time.
// So does Pebble's own, but it wakes ten times a second to see whether it may run
// more, which was nearly all that an idle store cost. It serves one Open.
type oneAtATime struct {
	db pebble.DBForCompaction
	// asking counts the calls into db, which must end before Unregister returns.
	asking sync.WaitGroup

	mu sync.Mutex
	// busy is set while a compaction runs or the next is looked for, and refused if one was turned away meanwhile.
	busy, refused, closed bool
}

func (s *oneAtATime) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *oneAtATime) Unregister() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.asking.Wait()
}

func (s *oneAtATime) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy || s.closed {
		s.refused = true
		return false, nil
	}
	s.busy = true
	return true, s
}

// Done starts the compaction that is waiting, if any. It must not hold mu while it asks, since db calls TrySchedule under its own lock.
func (s *oneAtATime) Done() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ask := true; ask && !s.closed; ask = s.refused {
		s.refused = false
		s.asking.Add(1)
		s.mu.Unlock()
		waiting, _ := s.db.GetWaitingCompaction()
		started := waiting && s.db.Schedule(s)
		s.asking.Done()
		s.mu.Lock()
		if started {
			return
		}
	}
	s.busy = false
}

func (*oneAtATime) UpdateGetAllowedWithoutPermission()                {}
func (*oneAtATime) Started()                                          {}
func (*oneAtATime) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*oneAtATime) CumulativeStats(pebble.CompactionGrantHandleStats) {}
