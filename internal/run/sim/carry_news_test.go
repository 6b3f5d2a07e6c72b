package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

// The first flood has more alarming readings than the relays can carry. The second begins behind it, when they would have no budget left.
func TestANewFloodIsToldThroughADeepOneInAPowerCut(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 31, sensors: 24, length: 80, width: 40}
mobility: {roam: 15}
protocol: {period: 10s}
deployment: {replicas: 1, backhaul: satellite}
values: {floods: [{subregions: 1-28, at: 30s, share: 0.95}, {subregions: 30, at: 3m10s, share: 0.95}]}
faults: [{what: power-loss, who: storage 1-30, at: 30s}]`)
	danger := w.alarmsAt(270*time.Second, api.Danger)
	if !slices.ContainsFunc(danger, func(a api.Alarm) bool { return slices.Contains(a.Subregions, 30) }) {
		t.Errorf("no alarm has the new flood after 80 s: %+v", danger)
	}
	lacking, all := w.unshown(150*time.Second, 210*time.Second, true, func(e truth.Event) bool { return e.Value > 120 && e.Subregion > 10 })
	if all < 50 || 2*lacking > all {
		t.Errorf("%d of the %d far readings above 120 kPa have not come out", lacking, all)
	}
}
