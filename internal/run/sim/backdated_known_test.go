package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
)

// Until another server vouches for its clock, a new disk knows only that the network has started.
func TestKnownIssueANewDiskThatReachesNobodyBackdatesItsAlarm(t *testing.T) {
	t.Parallel()
	w := watch(t, `layout: {subregions: 5, sensors: 40, length: 100}
faults: [{what: kill, who: control 0, at: 5m, for: 1m}, {what: kill, who: storage 0-3, at: 5m, for: 1m}, {what: wipe, who: control 1, at: 5m, for: 1s}]`)
	var found string
	for _, a := range w.alarmsAt(7*time.Minute, api.NodeDown) {
		if a.Opened < sim.Start.Add(5*time.Minute).Stamp() {
			found = fmt.Sprintf("%s opened at %v, before any fault", a.ID, a.Opened)
		}
	}
	known.Issue(t, found)
}
