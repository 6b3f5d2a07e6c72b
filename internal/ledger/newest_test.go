package ledger

import (
	"testing"

	"example.com/levee/internal/disk"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

func TestNewestStandsStillWhenReadingsStop(t *testing.T) {
	plan, err := network.NewPlan(network.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, network.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	last, postdated := network.Slot{Sensor: 1, Period: 3}, network.Slot{Sensor: 2, Period: 21}
	for _, slot := range []network.Slot{{Sensor: 0, Period: 3}, last, postdated} {
		l.Enter(plan.Start, []Testimony{{Report: &report.Report{Header: report.Header{Slot: slot, HasReading: true}}}})
	}
	now := plan.PeriodStart(postdated.Period)
	if taken, found := l.Newest(0, now); !found || taken != plan.TimeOf(last) {
		t.Errorf("the newest reading is from %v (%v), want %v", taken, found, plan.TimeOf(last))
	}
	if taken, found := l.Newest(1, now); found {
		t.Errorf("a subregion with no reading has one from %v", taken)
	}
}
