package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
)

func TestTheWaitForNodesToCallDoesNotShortenTheWaitForRecords(t *testing.T) {
	b := running(t, oneReplica)
	b.order21(0, "retire")
	b.run(time.Second)
	called := b.now.Add(8 * time.Second)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == center(0) && (b.now < called || m.Batches != nil && m.Batches.Fetch.Log.Office) {
			return nil
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	if b.run(17 * time.Second); b.control(0).Ready() {
		t.Fatal("it is ready without the records that its nodes have")
	}
	b.heal()
	for limit := b.now.Add(2 * time.Minute); !b.control(0).Ready() && b.now < limit; {
		b.run(step)
	}
	if actions := len(b.control(0).Actions()); !b.control(0).Ready() || actions != 1 {
		t.Errorf("ready: %v, with %d actions", b.control(0).Ready(), actions)
	}
}

func TestAnEmptyProcessIsNotReadyWhileRecordsAreStillComing(t *testing.T) {
	b := running(t)
	const orders = 12
	for i := range orders {
		b.order21(1, []string{"retire", "enroll"}[i%2])
		b.run(time.Second)
	}
	// The link lets one record through every few seconds.
	next := b.now
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == center(0) && m.Batches != nil && m.Batches.Fetch.Log.Office && len(m.Batches.Batches) > 0 {
			if b.now < next {
				return nil
			}
			next, m.Batches.Batches = b.now.Add(3*time.Second), m.Batches.Batches[:1]
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	for limit := b.now.Add(2 * time.Minute); !b.control(0).Ready() && b.now < limit; {
		b.run(step)
	}
	if actions := len(b.control(0).Actions()); !b.control(0).Ready() || actions != orders {
		t.Errorf("ready: %v, with %d actions", b.control(0).Ready(), actions)
	}
}

// The copy is repaired at once, so no other process would ever find out.
func TestAProcessThatHasJustStartedReportsAnAlteredCopyAtOnce(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.run(sealedWithin)
	copies, id := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0]
	copies.Put(id, []byte("altered"))
	b.start(center(0), b.afterPowerCut(center(0)))
	for limit := b.now.Add(time.Minute); !id.Names(copies.Get(id)) && b.now < limit; {
		b.run(step)
	}
	b.run(2 * time.Second)
	if alarms := b.alarms(0); len(alarms) != 1 || alarms[0].Kind != api.Disk {
		t.Errorf("alarms: %+v", alarms)
	}
}
