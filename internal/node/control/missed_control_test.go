package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestASilenceCountsFromItsStartThoughAnotherWasToTellOfIt(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.run(time.Minute)
	b.control(0).MissedControl(b.now, 1)
	b.run(6 * time.Second)
	b.control(0).MissedControl(b.now, 1)
	if all := b.alarmsOfKind(api.ControlDown); len(all) > 0 {
		t.Fatalf("it was not this process's to tell: %+v", all)
	}
	b.control(0).SawControl(b.now, 1, false)
	b.run(time.Second)
	if all := b.alarmsOfKind(api.ControlDown); len(all) != 1 {
		t.Errorf("alarms: %+v", all)
	}
}
