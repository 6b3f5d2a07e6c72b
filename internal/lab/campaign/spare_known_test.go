package campaign

import (
	"strings"
	"testing"

	"example.com/levee/internal/platform/known"
)

// An enrolment is kept in the stores, and not in the plan. With every store lost, nothing says that the spare owed those slots.
func TestKnownIssueASparesSlotsAreNoGapsOnceEveryDiskIsLost(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 77500059
layout: {subregions: 2, sensors: 20, spares: 2, length: 100}
values: {pressure: {mean: 70}}
deployment: {replicas: 1}
queries: {rate: 2, watch: 1, census: 2}
faults:
- {what: enroll, who: sensor 41, at: 30s}
- {what: wipe, who: control 0, at: 2m, for: 61s}
- {what: wipe, who: storage 1, at: 2m45s, for: 1s}
- {what: wipe, who: storage 0, at: 2m59s, for: 1s}`)
	var found string
	for _, v := range o.Violations {
		if strings.Contains(v.Detail, "sensor 41's") && strings.Contains(v.Detail, "neither a row nor a gap") {
			found = v.Detail
		} else {
			t.Error(v)
		}
	}
	known.Issue(t, found)
}
