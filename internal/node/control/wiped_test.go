package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

// enrolledWithout has control 1 enrol the dead sensor 21 again, while control 0 and one holder of subregion 2 are down.
// It then stops every process. It returns a query about the time since, and the disks from just before the order.
func enrolledWithout(t *testing.T, missed int) (*bench, query.Query, map[message.Addr]*disk.Memory) {
	b := running(t)
	b.mute[21] = true
	b.confirmedOrder(21, api.VerbRetire)
	b.kill(store(missed))
	b.kill(center(0))
	b.run(5 * time.Second)
	before := map[message.Addr]*disk.Memory{}
	for _, who := range b.order {
		before[who] = b.afterPowerCut(who)
	}
	confirmed, since := false, b.above80(2)
	since.From, since.To = b.now, b.now.Add(time.Minute)
	if err := b.control(1).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbEnroll}, nil, func() { confirmed = true }); err != nil {
		t.Fatal(err)
	}
	if b.run(2 * time.Second); !confirmed {
		t.Fatal("the enrolment was not confirmed")
	}
	for _, who := range b.order {
		b.kill(who)
	}
	return b, since, before
}

func TestAnEmptyReplicaTellsAWipedHolderFromOneThatWasAway(t *testing.T) {
	for name, tc := range map[string]struct{ missed, wiped int }{"a backup": {2, 1}, "the primary": {1, 2}} {
		b, since, before := enrolledWithout(t, tc.missed)
		b.start(store(tc.missed), before[store(tc.missed)])
		b.start(store(tc.wiped), disk.NewMemory())
		b.start(center(0), disk.NewMemory())
		b.run(90 * time.Second)
		if a := b.askAt(0, since); a.Label != api.Unavailable {
			t.Errorf("%s is wiped, and the enrolment unread: %s", name, a.Label)
		}
		b.start(store(3), b.afterPowerCut(store(3)))
		b.run(30 * time.Second)
		if a := b.askAt(0, since); a.Label != api.GapsExplained {
			t.Errorf("%s is wiped, and the third holder back: %s", name, a.Label)
		}
	}
}

func TestAnEmptyReplicaAnswersWhileItsTwinAndABackupAreDown(t *testing.T) {
	b, since, _ := enrolledWithout(t, 3)
	b.start(store(1), b.afterPowerCut(store(1)))
	b.start(store(2), b.afterPowerCut(store(2)))
	b.start(center(0), disk.NewMemory())
	b.run(90 * time.Second)
	if a := b.askAt(0, since); a.Label != api.GapsExplained {
		t.Errorf("it answers %s", a.Label)
	}
}
