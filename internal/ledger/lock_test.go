package ledger

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/proto/steady"
)

func TestAWritersWaitForReadersIsMeasured(t *testing.T) {
	var l Ledger
	var now atomic.Int64
	l.TimeBy(func() steady.Time { return steady.Time(now.Load()) })
	l.mu.RLock()
	var writer sync.WaitGroup
	writer.Go(l.mu.Lock)
	for !l.mu.wanted.Load() {
		runtime.Gosched()
	}
	now.Add(int64(time.Second))
	l.mu.RUnlock()
	if writer.Wait(); l.HeldUp() != time.Second || l.mu.wanted.Load() {
		t.Errorf("held up for %v, and still wanted: %v", l.HeldUp(), l.mu.wanted.Load())
	}
}
