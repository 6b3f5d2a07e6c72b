package ledger

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestReportedTakesMostOfTheRoster(t *testing.T) {
	config := roster.DefaultConfig(1e15, 2)
	config.Sensors = []int{2, 2}
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	at := func(id roster.SensorID, p roster.Period) roster.Time {
		return plan.TimeOf(roster.Slot{Sensor: id, Period: p})
	}
	for _, step := range []struct {
		slot roster.Slot
		want roster.Time
	}{
		{roster.Slot{Sensor: 0, Period: 90_000}, 0},
		{roster.Slot{Sensor: 1, Period: 80_000}, 0}, // half is not most
		{roster.Slot{Sensor: 2, Period: 7}, at(2, 7)},
		{roster.Slot{Sensor: 3, Period: 9}, at(3, 9)},
		{roster.Slot{Sensor: 2, Period: 70_000}, at(2, 70_000)}, // whatever the ledger's own clock says
	} {
		home, _ := plan.Home(step.slot.Sensor)
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: step.slot, Subregion: home, HasReading: true}}}})
		if got := l.Reported(); got != step.want || l.Roster() != 4 {
			t.Fatalf("after %+v, %d sensors have reported up to %v, want 4 and %v", step.slot, l.Roster(), got, step.want)
		}
	}
}

func TestAddedSensorsVoteOnceTheyAreHeard(t *testing.T) {
	config := roster.DefaultConfig(1e15, 2)
	config.Sensors = []int{1, 1}
	first, _ := roster.NewPlan(config)
	plan, err := first.Amended(roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 5, Sensors: 1, From: 9}})
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 6})
	if err != nil {
		t.Fatal(err)
	}
	for i, slot := range []roster.Slot{{Sensor: 0, Period: 3}, {Sensor: 1, Period: 3}, {Sensor: plan.Members(6)[0], Period: 90_000}} {
		home, _ := plan.Home(slot.Sensor)
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: slot, Subregion: home, HasReading: true}}}})
		if i > 0 && (plan.PeriodAt(l.Reported()) != 3 || l.Roster() != i+1) {
			t.Fatalf("after %+v, %d sensors have reported up to %v", slot, l.Roster(), l.Reported())
		}
	}
}
