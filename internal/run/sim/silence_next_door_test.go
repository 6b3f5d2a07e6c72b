package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestASmallClusterBesideAnOutageAlarmsWithinFiveMinutes(t *testing.T) {
	t.Parallel()
	const due = 55*time.Second + 5*time.Minute + 3*time.Second
	s := outage(t, "{what: cut, who: storage 0-1, from: backhaul, at: 35s}, {what: kill, who: storage 2, at: 35s, for: 20s}, "+
		"{what: kill, who: subregion 2, share: 0.2, at: 45s}")
	if len(s.asking(due, api.Silence)) == 0 {
		t.Error("no alarm five minutes after their node's return")
	}
}
