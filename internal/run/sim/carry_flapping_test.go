package sim_test

import (
	"fmt"
	"testing"
	"time"
)

// The only link out is down for 12 s in every 25, so about half of the trains come to a node that cannot pass them on at once.
func TestAlarmingReadingsComeOutThroughALinkThatKeepsBreaking(t *testing.T) {
	t.Parallel()
	faults := "- {what: cut, who: storage 1-5, from: backhaul, at: 25s}\n"
	for at := 60; at < 220; at += 25 {
		faults += fmt.Sprintf("- {what: cut, who: storage 0, from: backhaul, at: %ds, for: 12s}\n", at)
	}
	w := watch(t, `seed: 5
layout: {subregions: 6, sensors: 100}
radio: {loss: 0}
values: {floods: [], boils: [{km: 2.2, width: 100, lift: 50, at: 40s}]}
faults:
`+faults)
	w.runUntil(260 * time.Second)
	if lacking, all := w.unshown(time.Minute, 220*time.Second, true, alarming); all < 50 || lacking > 0 {
		t.Errorf("%d of %d alarming readings are not shown, 40 s after the last", lacking, all)
	}
}
