package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

// The newest batch that the order names has reached no backup, and is lost with the two disks that had it.
func TestARevokedSensorsRowsOutliveTheLastBatchThatItsRevocationNames(t *testing.T) {
	t.Parallel()
	b := running(t, oneReplica)
	r := b.skip(21)
	id := b.hear(2, r)
	if b.run(b.plan.Lag); !b.acknowledged(id, r) {
		t.Fatal("the reading was not acknowledged")
	}
	q := b.above80(2)
	q.To = b.plan.TimeOf(r.Slot)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if log, ok := logIn(m); ok && to.Role == message.Storage && log.Subregion == 2 && !log.Office {
			return nil
		}
		return m
	}
	b.hear(2, b.skip(22))
	b.run(time.Second)
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	known := b.control(0).Revisions.State().Signed()
	b.work, b.tamper = nil, nil
	b.start(store(2), disk.NewMemory())
	b.start(center(0), disk.NewMemory())
	if err := b.control(0).Revisions.Add(known...); err != nil {
		t.Fatal(err)
	}
	b.run(time.Minute)
	b.expect(b.askAt(0, q), api.Complete, 1, 0)
	if a, _ := b.proven(b.plan.Start, q.To); len(a.Readings) != 1 {
		t.Errorf("the proof has %+v", a.Readings)
	}
}

// The order is from after the backup, so all that it names has been lost.
func TestARevokedSensorsRowsInABackupReachAnEmptyProcess(t *testing.T) {
	t.Parallel()
	lost := running(t)
	r := lost.skip(21)
	lost.hear(2, r)
	lost.run(lost.plan.Lag)
	q := lost.above80(2)
	q.To = lost.plan.TimeOf(r.Slot)
	backup := lost.saved()
	lost.run(30 * time.Second)
	if err := lost.revoke(21); err != nil {
		t.Fatal(err)
	}
	revisions := lost.control(0).Revisions.State().Signed()

	b := lost.beginEra(lost.plan, true)
	if err := b.era.Adopt(revisions...); err != nil {
		t.Fatal(err)
	}
	b.restoreBut(message.Addr{}, backup)
	b.run(2 * time.Minute)
	b.expect(b.askAt(1, q), api.Complete, 1, 0)
	b.expect(b.fromStorageAlone(q), api.Complete, 1, 0)
}
