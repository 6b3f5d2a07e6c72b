package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/control"
)

func TestAPendingActionIsStillPendingAfterAPowerCut(t *testing.T) {
	b := running(t)
	b.tamper = func(_, _ message.Addr, _ *message.Message) *message.Message { return nil }
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.run(time.Second)
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(10 * time.Second)
	if log := b.control(0).Actions(); len(log) != 1 || !log[0].Pending {
		t.Fatalf("with nobody in reach, the log is %+v", log)
	}
	b.heal()
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role == message.Storage || to.Role == message.Storage {
			return nil
		}
		return m
	}
	b.run(10 * time.Second)
	for c := range 2 {
		if log := b.control(c).Actions(); len(log) != 1 || log[0].Pending {
			t.Errorf("with both replicas in reach, control %d has %+v", c, log)
		}
	}
}

func TestAnActionWhoseConfirmationsWereLostIsNotPendingOnceStorageHasIt(t *testing.T) {
	b := running(t)
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		without := *m
		without.Stored = nil
		return &without
	}
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	b.run(10 * time.Second)
	if log := b.control(0).Actions(); len(log) != 1 || log[0].Pending {
		t.Errorf("the log is %+v", log)
	}
}

func TestAnActionIsPendingWhileOnlyAFrozenDisksProcessHasItToo(t *testing.T) {
	for _, other := range []message.Addr{center(1), store(2)} {
		b := running(t)
		b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
			if from == center(0) && to == other || from == other && to == center(0) {
				return m
			}
			return nil
		}
		b.run(10 * time.Second)
		frozen, asked := b.disks[other], []uint64(nil)
		sync := frozen.OnSync
		frozen.OnSync = func(ticket uint64) { asked = append(asked, ticket) }
		if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
			t.Fatal(err)
		}
		for range 40 { // beyond the wait for a confirmation
			b.run(time.Second)
			if log := b.control(0).Actions(); len(log) != 1 || !log[0].Pending {
				t.Fatalf("while the disk of %v is frozen, the log is %+v", other, log)
			}
			if log := b.control(1).Actions(); other == center(1) && (len(log) != 1 || !log[0].Pending) {
				t.Fatalf("the frozen replica's log is %+v", log)
			}
		}
		frozen.OnSync = sync
		for _, ticket := range asked {
			sync(ticket)
		}
		b.run(5 * time.Second)
		if log := b.control(0).Actions(); len(log) != 1 || log[0].Pending {
			t.Errorf("once %v has synced, the log is %+v", other, log)
		}
		if log := b.control(1).Actions(); other == center(1) && (len(log) != 1 || log[0].Pending) {
			t.Errorf("once the replica has synced, its log is %+v", log)
		}
	}
}

func TestAReplicaMarksAnActionThatItsTakerHasYetToSync(t *testing.T) {
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role == message.Control && to.Role == message.Control {
			return m
		}
		return nil
	}
	b.run(10 * time.Second)
	frozen, asked := b.disks[center(0)], []uint64(nil)
	sync := frozen.OnSync
	frozen.OnSync = func(ticket uint64) { asked = append(asked, ticket) }
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() {}); err != nil {
		t.Fatal(err)
	}
	for range 40 {
		b.run(time.Second)
		if log := b.control(1).Actions(); len(log) != 1 || !log[0].Pending {
			t.Fatalf("while the taker's disk is frozen, its replica's log is %+v", log)
		}
	}
	frozen.OnSync = sync
	for _, ticket := range asked {
		sync(ticket)
	}
	b.run(5 * time.Second)
	if log := b.control(1).Actions(); len(log) != 1 || log[0].Pending {
		t.Errorf("once the taker has synced, its replica's log is %+v", log)
	}
}

func TestAReplicaHearsOfAConfirmationBeforeALaterLookSettles(t *testing.T) {
	for _, storageOut := range []bool{false, true} {
		b := running(t)
		b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
			if storageOut && (from.Role == message.Storage || to.Role == message.Storage) {
				return nil
			}
			return m
		}
		b.run(10 * time.Second)
		var look *control.Look
		confirmed := false
		if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() { confirmed = true }); err != nil {
			t.Fatal(err)
		}
		for giveUp := b.now.Add(time.Minute); look == nil || !look.Settled(b.now); b.run(time.Millisecond) {
			if b.now > giveUp {
				t.Fatalf("storage out: %v, confirmed: %v, and no look has settled", storageOut, confirmed)
			} else if confirmed && look == nil {
				look = b.control(1).BeginLook(b.now)
			}
		}
		if log := b.control(1).Actions(); len(log) != 1 || log[0].Pending {
			t.Errorf("storage out: %v, and the replica's log is %+v", storageOut, log)
		}
	}
}

func TestKnownIssueAReplicaDoesNotMarkAnActionThatItHasFetched(t *testing.T) {
	b := running(t)
	b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
		if from.Role == message.Control && to.Role == message.Control && m.Push == nil {
			return m
		}
		return nil
	}
	b.run(10 * time.Second)
	b.disks[center(0)].OnSync = func(uint64) {}
	if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: api.VerbRetire}, nil, func() { t.Error("it is confirmed") }); err != nil {
		t.Fatal(err)
	}
	b.connect(center(1))
	b.run(5 * time.Second)
	log := b.control(1).Actions()
	if len(log) != 1 {
		t.Fatalf("the replica's log is %+v", log)
	}
	known.IssueIf(t, !log[0].Pending, "the taker's disk is frozen, so only the replica's has the action, and it is not marked there")
}
