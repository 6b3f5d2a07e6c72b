package control

import (
	"testing"
)

func TestNoSilenceIsJudgedByADateThatNothingVouchesFor(t *testing.T) {
	r := newRig(t)
	later := r.now().Add(10 * r.Plan.Period)
	r.doubtClock(later)
	if !r.watcher.AheadOfSensors() {
		t.Error("an unchecked clock makes every sensor silent")
	}
	if r.at(later); r.watcher.AheadOfSensors() {
		t.Error("with a clock that is in step, sensors that have all drowned go unjudged")
	}
}
