package check

import (
	"testing"
	"time"
)

func TestTheWatermarkIsHeldToLag(t *testing.T) {
	// The world's watermark is 18 s old, and its gaps are over 40 s old.
	for lag, broken := range map[time.Duration]bool{17 * time.Second: true, 18 * time.Second: false, 30 * time.Second: false, time.Minute: true} {
		r := newWorld().check(Options{Network: Network{Lag: lag}})
		if got := r.Broken[watermarkKeepsUp] > 0; got != broken || r.BrokenPromises != r.Broken[watermarkKeepsUp] {
			t.Errorf("with a lag of %v, broken is %v:\n%s", lag, got, r.Details())
		}
	}
}
