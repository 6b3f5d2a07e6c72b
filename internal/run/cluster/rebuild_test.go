package cluster

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARebuildThatMustWaitIsNotForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rebuilds
		var called atomic.Int32
		for i := range rebuildsAtOnce + 1 {
			if granted := r.grant(func() { called.Add(1) }); granted != (i < rebuildsAtOnce) {
				t.Errorf("rebuild %d: granted is %v", i, granted)
			}
		}
		time.Sleep(rebuildEvery - time.Second)
		early := called.Load()
		if time.Sleep(2 * time.Second); early != 0 || called.Load() != 1 {
			t.Errorf("it is begun %d times too early, and %d in all", early, called.Load())
		}
	})
}
