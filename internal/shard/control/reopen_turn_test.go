package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func TestTheLastReplicaKeepsItsPlanUntilTheFirstIsBack(t *testing.T) {
	b := restoredBench{bench: running(t)}
	b.era = b.emptyBook()
	for _, who := range b.order {
		b.startInEra(who, b.disks[who])
	}
	b.run(time.Minute)
	amendment := roster.Amendment{Edition: 1, Replicas: b.plan.Replicas}
	if err := b.era.Revise(eraRoot, nil, revision.Change{Amend: &amendment}); err != nil {
		t.Fatal(err)
	}
	if err := b.control(1).Revisions.Adopt(b.era.State().Signed()...); err != nil {
		t.Fatal(err)
	}
	goesWithin := func(d time.Duration) bool {
		for limit := b.now.Add(d); b.now < limit; b.run(time.Second) {
			if b.control(1).MustReopen(b.now) {
				return true
			}
		}
		return false
	}
	if b.kill(center(0)); goesWithin(5 * time.Minute) {
		t.Fatal("it stops, and leaves no replica")
	}
	b.plan = b.plan.Under([]roster.Amendment{amendment})
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == center(0) && m.Leading != nil {
			m.Leading.Ready = false
		}
		return m
	}
	if b.startInEra(center(0), b.disks[center(0)]); goesWithin(time.Minute) {
		t.Fatal("it stops while the first has yet to catch up, and leaves no replica that answers")
	}
	if b.tamper = nil; !goesWithin(time.Minute) {
		t.Error("it never takes up the plan")
	}
}
