package campaign

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// The neighbours have logged 1.4 MB for it, and it takes 1.7 kB a second from each, since they may have forged that. The readings are in answers meanwhile.
func TestKnownIssueAPrimaryAdoptsLateAfterHoursWithoutPower(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 66500640
layout: {subregions: 3, sensors: 50, uneven: 0.2, spares: 2, length: 200}
mobility: {roam: 160}
protocol: {retention: 4h43m, seal_after: 4h}
deployment: {replicas: 1}
queries: {rate: 0, watch: 0, census: 0, max_window: 4h49m}
faults:
- {what: power-loss, who: storage 0-2, at: 4h40m35s, for: 4m10s}
- {what: power-loss, who: storage 1, at: 2m, for: 4h38m}`)
	var found string
	for _, v := range o.Violations {
		if v.Rule == PrimaryAdopts {
			found = v.Detail
		} else {
			t.Error(v)
		}
	}
	known.Issue(t, found)
}
