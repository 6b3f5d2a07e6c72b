package ledger_test

import (
	"testing"

	"example.com/levee/internal/platform/disk"
)

// The danger rules keep a count for some seconds, so one from just before the start judges the first readings.
func TestAllSensorsCountAsInServiceBeforeTheNetworkStarts(t *testing.T) {
	plan, l := openAhead(t, disk.NewMemory())
	if before, first := l.InService(0, plan.PeriodAt(plan.Start-1)), l.InService(0, 0); before != first || first.All() == 0 {
		t.Errorf("it counts %+v, and then %+v", before, first)
	}
}
