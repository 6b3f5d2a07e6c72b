package alarm

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestKnownIssueEveryPastAlarmStaysInMemory(t *testing.T) {
	const days, day = 400, 24 * 3600
	l, f := NewLog(1), down("It is down.")
	for d := range days {
		keep(l.Raise(at(d*day), f), l)
		keep(l.End(at(d*day+60), api.NodeDown, f.Cause, 0), l)
	}
	if open := l.Open(); len(open) > 0 {
		t.Fatalf("%d are open", len(open))
	}
	known.IssueIf(t, len(l.events) == 2*days, "it holds the events of alarms that closed over a year ago")
}
