package daemon

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestRingsDoNotPileUpBehindASlowOne(t *testing.T) {
	var rings atomic.Int32
	rung, release := make(chan struct{}, 100), make(chan struct{})
	timer := NewTimer(steadyNow, func() {
		rings.Add(1)
		rung <- struct{}{}
		<-release
	})
	timer.Set(steadyNow())
	<-rung
	for range 20 {
		timer.Set(steadyNow())
		time.Sleep(time.Millisecond)
	}
	if rings.Load() != 1 {
		t.Errorf("%d rings overlap", rings.Load())
	}
	close(release)
	<-rung // the time that was set meanwhile is not lost
}
