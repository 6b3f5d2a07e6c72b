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

func TestASilenceCountsFromTheLastWordAndNotFromWhenItIsNoticed(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.control(0).SawControl(b.now, 1, true)
	b.run(900 * time.Millisecond)
	b.kill(center(1))
	b.run(2 * time.Second)
	for silent := 2 * time.Second; silent < 6*time.Second; silent += 100 * time.Millisecond {
		b.control(0).SawControl(b.now, 1, false)
		if all := b.alarmsOfKind(api.ControlDown); (len(all) > 0) != (silent >= 5*time.Second) {
			t.Fatalf("after %v: %+v", silent, all)
		}
		b.run(100 * time.Millisecond)
	}
}
