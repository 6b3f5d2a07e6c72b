package control_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// flooding runs with every pressure sensor of subregion 2 reading high.
func (b *bench) flooding(lasts time.Duration) { b.floodingTo(alarming, lasts) }

func (b *bench) floodingTo(value roster.Value, lasts time.Duration) {
	members := b.plan.Members(2)[:b.plan.Sensors[2]]
	for end := b.now.Add(lasts); b.now < end; {
		for _, id := range members {
			b.mute[id] = b.plan.Kind(id) == roster.Pressure
		}
		before := b.now
		b.run(time.Second)
		for _, id := range members {
			if p := b.plan.LastDue(id, b.now); b.mute[id] && p > b.plan.LastDue(id, before) {
				b.unacknowledged = append(b.unacknowledged, &sending{b.reading(id, p, value), b.now})
			}
		}
	}
}

func (b *bench) acknowledgeDanger() {
	b.t.Helper()
	for _, e := range b.control(0).Episodes() {
		if e.Kind == api.Danger {
			b.asOperator(api.VerbAck, func(a api.Action, by *revision.Bearer) error {
				return b.control(0).ActOnAlarm(b.now, e, a, by, func() {})
			})
		}
	}
}

func (b *bench) requireDangerAcknowledged(when string, want bool) {
	b.t.Helper()
	if all := b.alarmsOfKind(api.Danger); len(all) != 1 || all[0].Closed != nil || (all[0].Acknowledged != nil) != want {
		b.t.Fatalf("%s the danger alarms are %+v", when, all)
	}
}

// The backup's flood may have ended, and the receiver have been told so, long before this one began.
func TestADangerThatABackupHadAcknowledgedAsksAgainOnce(t *testing.T) {
	for _, stopped := range []time.Duration{3 * time.Minute, 10 * time.Minute} {
		t.Run(stopped.String(), func(t *testing.T) {
			t.Parallel()
			lost := running(t)
			lost.flooding(2 * time.Minute)
			lost.acknowledgeDanger()
			lost.flooding(30 * time.Second)
			lost.requireDangerAcknowledged("before the backup", true)
			backup := lost.saved()

			b := lost.beginEra(lost.plan, true)
			b.now = b.now.Add(stopped)
			b.restoreBut(message.Addr{}, backup)
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("after the restore", false)

			b.acknowledgeDanger()
			b.requireDangerAcknowledged("once it has been seen", true)
			b.startInEra(center(0), b.disks[center(0)])
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("after a restart", true)
		})
	}
}

// The survivor has records of the lost network's flood that are later than the backup.
func TestASurvivorsAcknowledgementCoversNoFloodAfterTheRestore(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		for _, survivorFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("in the backup %v, survivor first %v", inBackup, survivorFirst), func(t *testing.T) {
				t.Parallel()
				lost := running(t)
				backup := lost.saved()
				lost.flooding(2 * time.Minute)
				lost.acknowledgeDanger()
				if lost.flooding(30 * time.Second); inBackup {
					backup = lost.saved()
				}
				lost.flooding(6 * time.Minute)
				lost.requireDangerAcknowledged("before the loss", true)

				b := lost.beginEra(lost.plan, true)
				b.now = b.now.Add(3 * time.Minute)
				b.restoreBut(store(3), backup)
				if !survivorFirst {
					b.flooding(2 * time.Minute)
				}
				b.startInEra(store(3), b.disks[store(3)])
				b.flooding(2 * time.Minute)
				b.requireDangerAcknowledged("after the restore", false)

				b.acknowledgeDanger()
				b.flooding(2 * time.Minute)
				b.requireDangerAcknowledged("once it has been seen", true)
			})
		}
	}
}

// Only the machine on which `levee restore` ran had a wrong clock.
func TestAFloodAfterARestoreAsksWhateverTheRestoresClockSaid(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, time.Hour, 30 * 365 * 24 * time.Hour} {
		t.Run(wrong.String(), func(t *testing.T) {
			t.Parallel()
			lost := running(t)
			lost.flooding(2 * time.Minute)
			lost.acknowledgeDanger()
			lost.flooding(30 * time.Second)
			backup := lost.saved()
			lost.flooding(6 * time.Minute)

			now := lost.now
			lost.now = now.Add(wrong)
			b := lost.beginEra(lost.plan, true)
			b.now = now.Add(3 * time.Minute)
			b.restoreBut(store(3), backup)
			b.startInEra(store(3), b.disks[store(3)])
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("after the restore", false)

			b.acknowledgeDanger()
			b.flooding(time.Minute)
			b.startInEra(center(0), disk.NewMemory())
			b.flooding(2 * time.Minute)
			b.requireDangerAcknowledged("once it has been seen, and a replica has lost its disk", true)
		})
	}
}
