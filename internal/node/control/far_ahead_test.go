package control

import (
	"fmt"
	"testing"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// An honest node would refuse these reports, so the sensor's storage node is captured too.
func TestKnownIssueReportsLoggedYearsAheadSwellEveryCheckpoint(t *testing.T) {
	const count = 1000
	r := newRig(t)
	for first := 0; first < count; first += 50 {
		var batch []*report.Report
		for i := range 50 {
			batch = append(batch, readingOf(21, roster.Period(1<<23+2*(first+i))))
		}
		r.log(batch...)
	}
	r.reader.checkpoint()
	found := ""
	if size := len(r.Disk.Get([]byte{'D', 0, 2})); size > 16*count {
		found = fmt.Sprintf("after %d such reports each checkpoint of the subregion is %d bytes", count, size)
	}
	known.Issue(t, found)
}
