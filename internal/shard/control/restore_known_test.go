package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Release 0.2.0 gave the replicas the backup and storage empty disks, and began no era. Sensor 21 was put back
// in service after that backup, and its flood was confirmed. The others' readings were still in their flash.
func TestKnownIssueAWindowThatARestoreBy020HasLostIsComplete(t *testing.T) {
	t.Parallel()
	b := running(t)
	order := func(verb string) {
		if err := b.control(0).ActOnSensor(b.now, 21, api.Action{At: b.now.Stamp(), What: verb}, nil, func() {}); err != nil {
			t.Fatal(err)
		}
		b.run(b.plan.Period)
	}
	for id := range roster.SensorID(b.plan.Enrolled()) {
		b.mute[id] = true
	}
	held := b.now
	order(api.VerbRetire)
	backup, q := b.disks[center(0)].Copy(0), b.above80(2)
	q.From = b.now
	order(api.VerbEnroll)
	flood := b.skip(21)
	id := b.hear(2, flood)
	if b.run(5 * time.Second); !b.acknowledged(id, flood) {
		t.Fatal("the flood was not confirmed")
	}
	q.To, b.mute[21], b.work = b.now, true, nil

	clear(b.nodes)
	for _, who := range b.order {
		if who.Role == message.Control {
			b.start(who, backup.Copy(0))
		} else {
			b.start(who, disk.NewMemory())
		}
	}
	for id := range roster.SensorID(b.plan.Enrolled()) {
		for p := b.plan.LastDue(id, held) + 1; p <= b.plan.LastDue(id, b.now) && id != 21; p++ {
			b.unacknowledged = append(b.unacknowledged, &sending{b.reading(id, p, ordinary), b.now})
		}
		b.mute[id] = id == 21
	}
	b.run(time.Minute)
	a := b.askAt(0, q)
	known.IssueIf(t, a.Label == api.Complete && len(a.Readings) == 0, "the window is complete without the flood")
}

func TestKnownIssueASurvivorThat030LetInWithALostHorizonStaysUnavailable(t *testing.T) {
	t.Parallel()
	lost := running(t)
	plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
	lost.restartUnder(roster.Amendment{Retention: time.Minute})
	lost.run(6 * time.Minute)
	survivor, b := lost.disks[store(2)], lost.beginEra(plan, false)
	b.dateBackup(b.now)
	b.restoreBut(store(2), backup)
	label := func(d *disk.Memory) api.Label {
		b.startInEra(store(2), d)
		b.run(3 * time.Minute)
		q := b.above80(2)
		q.From = b.now.Add(-time.Minute)
		return b.askAt(0, q).Label
	}
	known.IssueIf(t, label(survivor) == api.Unavailable, "its subregion is unavailable after three minutes")
	if wiped := label(disk.NewMemory()); wiped != api.Complete {
		t.Errorf("once it is wiped, its subregion is %s", wiped)
	}
}
