package ledger

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// A replica that has reopened can enrol an added spare while this one waits for its turn.
func TestAnOrderAboutALaterPlansSensorIsPassedOver(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	l.Obey(Order{Sensor: roster.SensorID(plan.IDs()), Verb: Enroll})
	if l.Roster() != plan.Enrolled() {
		t.Errorf("%d sensors owe readings, not %d", l.Roster(), plan.Enrolled())
	}
}
