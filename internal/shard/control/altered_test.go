package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
)

// Once the copy is whole again, nothing can show that it was not.
func TestAnAlteredCopyIsReportedThoughItsFinderRestartsAtOnce(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	copies, id := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0]
	copies.Put(id, append([]byte{0}, copies.Get(id)[1:]...))
	for began := b.now; !id.Names(copies.Get(id)); b.run(step) {
		if b.now.Sub(began) > 10*time.Minute {
			t.Fatal("the copy is never repaired")
		}
	}
	for c := range 2 {
		b.start(center(c), b.afterPowerCut(center(c)))
	}
	if b.run(10 * time.Second); len(b.alarmsOfKind(api.Disk)) != 1 {
		t.Errorf("the alarms are %+v", b.alarms(0))
	}
}

func TestAnAlteredCopyIsNotRepairedUntilItsAlarmIsOnTheDisk(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.run(sealedWithin)
	copies, id := segment.Store{Disk: b.disks[store(3)]}, b.segments(store(3), 2, 0)[0]
	copies.Put(id, append([]byte{0}, copies.Get(id)[1:]...))
	// The power goes during the sync of the alarm, and the alarm's record reaches no holder.
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if m.Push != nil && m.Push.Log.Office && len(b.alarmsOfKind(api.Disk)) > 0 {
			return nil
		}
		return m
	}
	sync := b.disks[center(0)].OnSync
	b.disks[center(0)].OnSync = func(ticket uint64) {
		b.work = append(b.work, func() {
			if len(b.alarmsOfKind(api.Disk)) == 0 {
				sync(ticket)
			}
		})
	}
	for began := b.now; len(b.alarmsOfKind(api.Disk)) == 0; b.run(step) {
		if b.now.Sub(began) > 10*time.Minute {
			t.Fatal("the fault is never found")
		}
	}
	b.tamper = nil
	b.start(center(0), b.afterPowerCut(center(0)))
	if b.run(10 * time.Minute); len(b.alarmsOfKind(api.Disk)) != 1 || !id.Names(copies.Get(id)) {
		t.Errorf("the copy is whole: %v, and the alarms are %+v", id.Names(copies.Get(id)), b.alarms(0))
	}
}
