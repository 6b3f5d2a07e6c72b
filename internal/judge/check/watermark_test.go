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

func TestAnAnswerThatWasAskedForAgainIsHeldToEveryOtherRule(t *testing.T) {
	w := newWorld()
	c := New(Options{Subregions: subregions, Network: Network{Lag: time.Minute}})
	for _, e := range w.events {
		c.Record(e)
	}
	if c.Hasty(&w.Exchange); c.Result().BrokenPromises > 0 {
		t.Error(c.Result().Details())
	}
	w.Answer.Readings[0].Value++
	if c.Hasty(&w.Exchange); c.Result().BrokenPromises == 0 {
		t.Error("a wrong row passes")
	}
}
