package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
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

// The row has been shown, and reaches a backup only after the order. The newest batch never does, and is lost as above.
func TestARowThatReachesABackupAfterItsSensorsRevocationOutlivesTheNewestBatch(t *testing.T) {
	t.Parallel()
	b := running(t, oneReplica)
	r := b.skip(21)
	var batches []*signedlog.Batch
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		log, ok := logIn(m)
		switch {
		case !ok || log.Subregion != 2 || log.Office:
		case to.Role == message.Storage:
			return nil
		case from == store(2) && m.Push != nil:
			batches = append(batches, m.Push)
		}
		return m
	}
	b.hear(2, r)
	b.run(time.Second)
	late := slices.Clone(batches)
	b.hear(2, b.skip(22))
	b.run(time.Second)
	q := b.above80(2)
	q.To = b.plan.TimeOf(r.Slot)
	if err := b.revoke(21); err != nil || !slices.Equal(b.holding(r), []int{2}) {
		t.Fatalf("the order: %v, and the row is on %v", err, b.holding(r))
	}
	for _, batch := range late {
		b.push(batch, store(1), store(3))
	}
	if b.run(time.Second); len(b.holding(r)) != 3 {
		t.Fatalf("the row is on %v", b.holding(r))
	}
	known := b.control(0).Revisions.State().Signed()
	b.work, b.tamper = nil, nil
	b.start(store(2), disk.NewMemory())
	b.start(center(0), disk.NewMemory())
	if err := b.control(0).Revisions.Add(known...); err != nil {
		t.Fatal(err)
	}
	b.run(time.Minute)
	if a := b.askAt(0, q); len(a.Readings) != 1 {
		t.Errorf("the answer is %s, with the rows %v and the gaps %v", a.Label, a.Readings, a.Gaps)
	}
	if a, _ := b.proven(b.plan.Start, q.To); len(a.Readings) != 1 {
		t.Errorf("the proof has %+v", a.Readings)
	}
}
