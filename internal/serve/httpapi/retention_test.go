package httpapi

import (
	"testing"
	"time"
)

// A disk in memory panics if it is called damaged.
func TestLengtheningTheRetentionAsASegmentExpiresCondemnsNoDisk(t *testing.T) {
	t.Parallel()
	config := worldConfig(2)
	config.SealAfter = time.Minute
	w := newWorldWith(t, config, 0)
	runUntil := func(age time.Duration) {
		for w.now().Sub(start) < age {
			w.step(200 * time.Millisecond)
		}
	}
	for i := range 24 {
		expires := 6*time.Minute + time.Duration(i)*w.plan.Period
		runUntil(expires)
		w.setRetention(2*i+1, 4*time.Minute)
		runUntil(expires + 24*time.Second + time.Duration(i%5)*200*time.Millisecond) // when the ledger lets the next period go
		w.setRetention(2*i+2, time.Hour)
	}
	if j := w.controls[0].JudgedIn(w.now(), []int{0}, start, w.now())[0]; j.Expired < start.Add(10*time.Minute) {
		t.Errorf("readings have expired only up to %v", j.Expired)
	}
}
