package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

func (b *bench) revoke(id roster.SensorID) error {
	err := errors.New("the order was never answered")
	b.control(0).RevokeSensor(b.now, id, api.Action{What: "revoke"}, func(_ api.Action, failure error) { err = failure })
	b.run(2 * time.Second)
	return err
}

// Sensor 21 has walked into subregion 3, whose nodes acknowledge it through one replica while the other is cut off from them.
func TestRevokingDropsNoReadingThatIsLoggedOutOfReach(t *testing.T) {
	for name, cut := range map[string][]message.Addr{"all its holders": {store(2), store(3), store(4), center(1)}, "the two that have it": {store(3), store(4), center(1)}} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			b.tamper = func(from, to message.Addr, m *message.Message) *message.Message {
				if slices.Contains(cut, from) != slices.Contains(cut, to) {
					return nil
				}
				return m
			}
			r := b.skip(21)
			r.Subregion = 3
			id := b.hear(3, r)
			b.run(5 * time.Second)
			if !b.acknowledged(id, r) {
				t.Fatal("the reading was not acknowledged")
			}
			if err := b.revoke(21); !errors.Is(err, office.ErrUnread) {
				t.Errorf("during the cut: %v", err)
			}
			b.heal()
			b.run(b.plan.Lag)
			if err := b.revoke(21); err != nil {
				t.Fatal(err)
			}
			b.expect(b.ask(3), api.Complete, 1, 0)
		})
	}
}

func TestOneDeadNodeHoldsUpNoRevocation(t *testing.T) {
	b := running(t)
	b.kill(store(2))
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
}

// A query takes a foreign key among the summaries of sealed history for damage.
func TestARevocationIsMarkedInATableOfItsOwn(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	tables := func() map[byte]bool {
		used := map[byte]bool{}
		b.disks[center(0)].Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
			used[key[0]] = true
			return true
		})
		return used
	}
	before := tables()
	if err := b.revoke(1); err != nil {
		t.Fatal(err)
	}
	if len(tables()) != len(before)+1 {
		t.Errorf("the store had the tables %v, and has %v", before, tables())
	}
}

// The primary is captured, and shows the control center nothing of a reading that its backup has confirmed.
func TestRevokingDropsNoReadingThatOnlyASlowBackupHas(t *testing.T) {
	b := running(t)
	hidden := b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(b.skip(21)))
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(3) && m.Batches != nil {
			return nil
		}
		return m
	}
	b.push(hidden, store(3))
	if err := b.revoke(21); !errors.Is(err, office.ErrUnread) {
		t.Errorf("while the backup is unread: %v", err)
	}
	b.heal()
	b.run(b.plan.Lag)
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	b.expect(b.ask(2), api.Complete, 1, 0)
}

// A query does not wait for the backups of a primary that lags, but a revocation must.
func TestRevokingWaitsForTheBackupsOfAPrimaryThatLags(t *testing.T) {
	b := running(t)
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		if from == store(2) && m.Push != nil || (from == store(2) || from == store(3)) && m.Batches != nil {
			return nil
		}
		return m
	}
	b.hear(2, b.skip(22))
	b.run(8 * time.Second)
	b.push(b.signedBy2(signedlog.Head{Incarnation: 1}, b.seal(b.skip(21))), store(3))
	if err := b.revoke(21); !errors.Is(err, office.ErrUnread) {
		t.Errorf("while the primary and a backup are unread: %v", err)
	}
}

// Its revisions are in a file beside the store, which may be damaged, or older after a move.
func TestAProcessThatHasLostItsRevisionsReplaysNoRevokedClaim(t *testing.T) {
	b := running(t, oneReplica)
	b.run(2 * time.Second) // so that its last reading has been logged
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	b.hear(2, b.skip(21))
	b.run(time.Second)
	known := b.control(0).Revisions.State().Signed()
	b.work = nil
	b.start(center(0), b.disks[center(0)])
	if err := b.control(0).Revisions.Add(known...); err != nil {
		t.Fatal(err)
	}
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Complete, 0, 0)
}

// A captured primary, here or next door, logs the claim on a rival of its first batch.
func TestARivalBatchBringsNoRevokedClaimIntoAnAnswerOrAProof(t *testing.T) {
	for _, cheat := range []int{2, 4} {
		b := running(t, oneReplica)
		b.run(2 * time.Second)
		if err := b.revoke(21); err != nil {
			t.Fatal(err)
		}
		start := signedlog.Head{Incarnation: b.logOn(center(0), cheat).Vector()[0].Incarnation}
		rival := signedlog.Sign(b.authority.Storage(cheat).Signer,
			signedlog.Contents{Log: signedlog.Log{Subregion: cheat}, Parent: start, Entries: [][]byte{b.seal(b.skip(21))}})
		b.control(0).Receive(b.now, store(cheat), &message.Message{Push: rival})
		b.run(2 * b.plan.Lag)
		a, section := b.proven(b.plan.Start, b.now.Add(-b.plan.Lag))
		if len(a.Readings) > 0 || (a.Label == api.Complete) != (cheat != 2) || !slices.Equal(section.Rivals[21], []signedlog.Hash{rival.Head.Hash}) {
			t.Errorf("storage %d cheats: %+v, with the rivals %v", cheat, a, section.Rivals)
		}
	}
}

func TestAWithheldReadingOfARevokedSensorIsStillWithheldAtAnEmptyProcess(t *testing.T) {
	b := running(t, oneReplica)
	b.lie(2, hideAlarming)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	b.tamper = nil
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	known := b.control(0).Revisions.State().Signed()
	b.work = nil
	b.start(center(0), disk.NewMemory())
	if err := b.control(0).Revisions.Add(known...); err != nil {
		t.Fatal(err)
	}
	b.run(b.plan.Lag)
	b.expect(b.ask(2), api.Suspect, 1, 1)
}

// The primary has the only copy, and the backups look as whole as ever.
func TestAProcessThatHasNeverReadAHolderRevokesNothingThere(t *testing.T) {
	b := running(t, oneReplica)
	b.hear(2, b.skip(21))
	b.run(5 * time.Second)
	kept := b.afterPowerCut(store(2))
	b.kill(store(2))
	for _, who := range []message.Addr{store(1), store(3), center(0)} {
		b.start(who, disk.NewMemory())
	}
	b.run(20 * time.Second)
	if err := b.revoke(21); !errors.Is(err, office.ErrUnread) {
		t.Fatalf("got %v", err)
	}
	b.start(store(2), kept)
	b.run(20 * time.Second)
	if err := b.revoke(21); err != nil || len(b.ask(2).Readings) != 1 {
		t.Errorf("after the repair: %v, and %+v", err, b.ask(2).Readings)
	}
}
