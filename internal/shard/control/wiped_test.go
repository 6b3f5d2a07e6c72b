package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// giveOrder gives an order at a control process, and returns whether it has been confirmed.
func (b *bench) giveOrder(c int, id roster.SensorID, what string) *bool {
	confirmed := new(bool)
	if err := b.control(c).ActOnSensor(b.now, id, api.Action{At: b.now.Stamp(), What: what}, nil, func() { *confirmed = true }); err != nil {
		b.t.Fatal(err)
	}
	return confirmed
}

// enrolledWithout has control 1 enrol the dead sensor 21 again, while one holder of subregion 2 is down.
// It then stops every process. It returns a query about the time since, and the disks from just before the order.
func enrolledWithout(t *testing.T, missed int) (*bench, query.Query, map[message.Addr]*disk.Memory) {
	b := running(t)
	b.mute[21] = true
	b.confirmedOrder(21, api.VerbRetire)
	b.kill(store(missed))
	b.run(5 * time.Second)
	before := map[message.Addr]*disk.Memory{}
	for _, who := range b.order {
		before[who] = b.afterPowerCut(who)
	}
	since := b.above80(2)
	since.From, since.To = b.now, b.now.Add(time.Minute)
	confirmed := b.giveOrder(1, 21, api.VerbEnroll)
	if b.run(2 * time.Second); !*confirmed {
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

func TestAnEnrolmentNeedsEveryHolderOrEveryReplica(t *testing.T) {
	for _, back := range []message.Addr{store(3), center(0)} {
		b := running(t)
		b.kill(store(3))
		b.kill(center(0))
		b.run(5 * time.Second)
		confirmed := b.giveOrder(1, 21, api.VerbEnroll)
		if b.run(5 * time.Second); *confirmed {
			t.Fatal("it is confirmed while a holder and a replica lack it")
		}
		b.start(back, b.afterPowerCut(back))
		b.run(5 * time.Second)
		again := b.giveOrder(1, 21, api.VerbEnroll)
		if b.run(2 * time.Second); !*again {
			t.Errorf("it is not confirmed with %v back", back)
		}
	}
}

func TestAReplicasWordThatItHasAnEnrolmentEndsWithItsDisk(t *testing.T) {
	b := running(t)
	b.kill(store(2))
	b.kill(store(3))
	b.run(5 * time.Second)
	confirmed := b.giveOrder(1, 21, api.VerbEnroll)
	b.run(time.Second)
	b.start(center(0), disk.NewMemory())
	b.kill(center(0))
	b.start(store(2), b.afterPowerCut(store(2)))
	if b.run(10 * time.Second); *confirmed {
		t.Fatal("it is confirmed on the word of a disk that has been replaced")
	}
	b.start(center(0), disk.NewMemory())
	if b.run(5 * time.Second); !*confirmed {
		t.Error("it is not confirmed once the replica has it again")
	}
}
