package ledger

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestNewestStandsStillWhenReadingsStop(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	last, postdated := roster.Slot{Sensor: 1, Period: 3}, roster.Slot{Sensor: 2, Period: 21}
	for _, slot := range []roster.Slot{{Sensor: 0, Period: 3}, last, postdated} {
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: slot, HasReading: true}}}})
	}
	now := plan.PeriodStart(postdated.Period)
	if taken, found := l.Newest(0, now); !found || taken != plan.TimeOf(last) {
		t.Errorf("the newest reading is from %v (%v), want %v", taken, found, plan.TimeOf(last))
	}
	if taken, _ := l.Newest(0, plan.TimeOf(postdated)); taken != plan.TimeOf(postdated) {
		t.Errorf("a reading of this instant is passed over for one from %v", taken)
	}
	if taken, found := l.Newest(1, now); found {
		t.Errorf("a subregion with no reading has one from %v", taken)
	}
}

func TestEnteringLeavesNoWorkQueued(t *testing.T) {
	l := smallLedger(t)
	l.Enter([]Verified{{Report: &report.Report{Header: report.Header{HasReading: true}}}})
	if len(l.heardStale) > 0 {
		t.Errorf("%d homes still wait for their windows", len(l.heardStale))
	}
}
