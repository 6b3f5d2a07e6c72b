package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

func oneReplica(c *roster.Config) { c.Replicas = 1 }

// keepsOneMinute has readings expire before they are sealed.
func keepsOneMinute(c *roster.Config) { c.Retention = time.Minute }

func (b *bench) logOn(who message.Addr, s int) *signedlog.Archive {
	log, err := signedlog.Open(b.plan, b.public(), b.disks[who], signedlog.Log{Subregion: s})
	if err != nil {
		b.t.Fatal(err)
	}
	return log
}

// runUntilSealed stops when the first segment of subregion 2 has just been filed, some seconds before its originals go.
func (b *bench) runUntilSealed() {
	for len(b.segments(store(3), 2, 0)) == 0 {
		b.run(step)
	}
	b.run(3 * time.Second)
}

func (b *bench) pushToAll(batch *signedlog.Batch) {
	b.push(batch, store(1), store(2), store(3), center(0))
}

func TestOriginalsStayIfAHolderLosesTheSegmentJustBeforeTheyGo(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.runUntilSealed()
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if m.SegmentRequest != nil && to == store(3) {
			return nil
		}
		return m
	}
	b.start(store(3), disk.NewMemory())
	b.run(20 * time.Second)
	if !b.original(store(2), 2, 0) {
		t.Fatal("they are gone")
	}
	b.tamper = nil
	b.run(30 * time.Second)
	if b.original(store(2), 2, 0) {
		t.Error("they stay for good")
	}
}

// Storage 2 has logged a reading of subregion 3, of which storage 4 is a holder too.
func TestOriginalsStayUntilEveryHolderKnowsOfTheSegment(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	stray := b.skip(31)
	b.hear(2, stray)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		office := signedlog.Log{Subregion: 3, Office: true}
		record := m.Push != nil && m.Push.Log == office || m.Batches != nil && m.Batches.Fetch.Log == office
		if record && to == store(4) && len(b.segments(to, 3, stray.Period)) > 0 {
			return nil
		}
		return m
	}
	b.run(sealedWithin)
	if !b.original(store(2), 2, stray.Period) || len(b.segments(store(4), 3, stray.Period)) == 0 {
		t.Fatalf("the original is gone, or storage 4 has no segment: %v", b.segments(store(4), 3, stray.Period))
	}
}

func TestARivalThatComesDuringADeletionIsNotDeletedWithIt(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.mute[21] = true
	start := signedlog.Head{Incarnation: 7}
	b.pushToAll(b.signedBy2(start, []byte("junk")))
	b.runUntilSealed()
	r := b.reading(21, b.plan.LastDue(21, b.now), alarming)
	b.pushToAll(b.signedBy2(start, b.seal(r)))
	b.run(30 * time.Second)
	if b.original(store(2), 2, 1) || len(b.holding(r)) != 3 {
		t.Errorf("the reading is on storage %v, or nothing was deleted", b.holding(r))
	}
}

func TestNeitherAForgeryNorAnAbsurdDateHoldsUpAChain(t *testing.T) {
	for name, config := range map[string]func(*roster.Config){"sealing": sealsSoon, "expiry": keepsOneMinute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, config, oneReplica)
			in := func(d time.Duration) roster.Period { return b.plan.PeriodAt(b.now.Add(d)) }
			forged := b.reading(21, in(time.Hour), ordinary).Encode(b.plan, b.ring.For(22))
			spent := b.signedBy2(signedlog.Head{Incarnation: 7}, forged, b.seal(b.reading(21, in(day), ordinary)))
			early := b.signedBy2(signedlog.Head{Incarnation: 8}, b.seal(b.reading(21, in(time.Hour), ordinary)))
			b.pushToAll(spent)
			b.pushToAll(early)
			b.run(3 * time.Minute)
			if log := b.logOn(store(1), 2); !log.Expired(spent.Head) || log.Expired(early.Head) {
				t.Errorf("deleted: the absurd %v, the merely early %v", log.Expired(spent.Head), log.Expired(early.Head))
			}
		})
	}
}

func TestNoBatchIsDeletedBeforeItsLastReadingHasExpired(t *testing.T) {
	b := running(t, keepsOneMinute, oneReplica)
	r := b.skip(21)
	b.hear(2, r)
	b.run(time.Second)
	batches := slices.Collect(b.logOn(store(1), 2).Touching(b.plan.TimeOf(r.Slot)-1, b.plan.TimeOf(r.Slot)))
	for deleted := false; !deleted; b.run(time.Second) {
		log := b.logOn(store(1), 2)
		horizon, _ := log.Horizon()
		deleted = slices.ContainsFunc(batches, func(batch *signedlog.Batch) bool { return log.Expired(batch.Head) })
		if age := b.now.Sub(b.plan.TimeOf(r.Slot)); deleted && horizon.Time < b.plan.TimeOf(r.Slot) || age > 2*b.plan.Retention {
			t.Fatalf("at the age of %v, deleted: %v, by a horizon at %v", age, deleted, horizon.Time)
		}
	}
}

func TestAReplicaWithAWrongClockNeitherVouchesNorDeletes(t *testing.T) {
	b := running(t, keepsOneMinute)
	b.run(time.Minute)
	b.kill(center(0))
	s := b.restartSkewed(b.disks[center(1)].Copy(0), 0)
	b.run(15 * time.Second)
	s.by = 5 * time.Second
	b.run(2 * time.Second)
	before, _ := b.logOn(store(2), 2).Horizon()
	b.run(time.Minute)
	if after, _ := b.logOn(store(2), 2).Horizon(); after.Time != before.Time {
		t.Errorf("the horizon has moved by %v", after.Time.Sub(before.Time))
	}
	q := b.above80(2)
	q.From, q.Watermark = b.now.Add(-b.plan.Lag-b.plan.Period), s.Watermark(b.now)
	ticket := s.Begin(b.now.Add(s.by), q, func() {})
	b.run(time.Second)
	if p := b.expect(ticket.Answer(), api.Unavailable, 0, 0).Subregions[0]; !strings.Contains(p.Reason, "clock") {
		t.Errorf("the reason is %q", p.Reason)
	}
}

func TestAForgedOrForeignHorizonChangesNothing(t *testing.T) {
	b := running(t, oneReplica)
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	forged := signedlog.Horizon{Log: signedlog.Log{Subregion: 2}, Time: b.now}.Sign(b.authority.Storage(2).Signer)
	foreign := signedlog.Horizon{Log: signedlog.Log{Subregion: 99}, Time: b.now}.Sign(b.authority.Signer())
	b.control(0).Receive(b.now, store(2), &message.Message{Horizon: forged})
	b.control(0).Receive(b.now, store(2), &message.Message{Horizon: foreign})
	b.expect(b.ask(2), api.Complete, 1, 0)
}

func TestABackupIsSureOnceItsProcessHasReadEverySegment(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon)
	b.runUntilSealed()
	ticket := b.control(1).Begin(b.now, b.above80(2), func() {})
	if b.run(time.Second); len(b.segments(center(1), 2, 0)) == 0 || ticket.Unsure() != nil {
		t.Errorf("it is unsure of %v", ticket.Unsure())
	}
}

// The sensors keep the clock in step, but it alone must not call a date absurd.
func TestNoDateIsAbsurdUnlessMostStorageNodesAgree(t *testing.T) {
	for name, config := range map[string]func(*roster.Config){"sealing": sealsSoon, "expiry": keepsOneMinute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, config, oneReplica)
			b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
				if m.Status != nil && from.Index > 1 {
					m.Status.Now = m.Status.Now.Add(day)
				}
				return m
			}
			ahead := b.signedBy2(signedlog.Head{Incarnation: 7}, b.seal(b.reading(21, b.plan.PeriodAt(b.now.Add(day)), ordinary)))
			b.pushToAll(ahead)
			b.run(3 * time.Minute)
			if b.logOn(store(1), 2).Expired(ahead.Head) || b.original(store(1), 2, 0) {
				t.Error("it is deleted, or nothing is")
			}
		})
	}
}

// A backup has stored a rival, and needs a few seconds to show it.
func TestABatchRipensForLongEnoughThatItsRivalIsKnown(t *testing.T) {
	b := running(t, keepsOneMinute, oneReplica)
	b.run(time.Minute)
	r := b.skip(21)
	b.run(b.plan.PeriodStart(b.plan.PeriodAt(b.now)+1).Sub(b.now) - 4*time.Second)
	start := signedlog.Head{Incarnation: 7}
	b.withoutFetchesFrom(1)
	b.push(b.signedBy2(start, b.seal(r)), store(1))
	b.push(b.signedBy2(start), center(0))
	b.run(8 * time.Second)
	b.heal()
	b.run(12 * time.Second)
	if len(b.holding(r)) != 3 {
		t.Errorf("the reading is on storage %v", b.holding(r))
	}
}

func TestAWitnessesOwnReportStaysUntilEveryHolderHasItInASegment(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	missing := b.skip(23)
	b.witness(missing, 22, 24)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if q := m.SegmentRequest; q != nil && q.Put != nil && to == store(3) {
			if seg, err := segment.Decode(q.Put.Bytes); err == nil && len(seg.Batches) > 0 {
				q.Put = nil
			}
		}
		return m
	}
	b.run(sealedWithin)
	if b.original(store(2), 2, 0) || !b.original(store(2), 2, missing.Period) {
		t.Error("it is gone, or nothing was deleted")
	}
}

// It may hold a rival of them, on which a receipt rests.
func TestOriginalsStayWhileABackupCannotBeRead(t *testing.T) {
	for name, fail := range map[string]func(*bench){
		"it is down": func(b *bench) { b.kill(store(1)) },
		"it shows nothing": func(b *bench) {
			b.withoutFetchesFrom(1)
			b.push(b.signedBy2(signedlog.Head{Incarnation: 1}), store(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t, sealsSoon, oneReplica)
			b.runUntilSealed()
			fail(b)
			b.run(30 * time.Second)
			if !b.original(store(2), 2, 0) {
				t.Error("they are gone")
			}
		})
	}
}

func TestSealedHistoryAndARevokedSensorCanBeProven(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.hear(2, b.skip(21))
	b.run(3 * time.Minute)
	if err := b.revoke(21); err != nil {
		t.Fatal(err)
	}
	b.hear(2, b.skip(21))
	b.run(b.plan.Lag)
	if a, section := b.proven(b.plan.Start, b.now); len(a.Readings) != 1 || len(section.Segments) == 0 {
		t.Errorf("%d segments prove %+v", len(section.Segments), a)
	}
}
