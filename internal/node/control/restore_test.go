package control_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/node/storage"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// restoredBench is a bench whose processes start in a later era, each with a book of its own.
type restoredBench struct {
	*bench
	era *revision.Book
	// firstEras has the nodes that an earlier release has run in this era.
	firstEras map[message.Addr]revision.Era
}

var eraRoot, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)

func (b *bench) emptyBook() *revision.Book {
	return revision.NewBook(revision.Signers{Root: &eraRoot.PublicKey, Authority: b.authority.Key()})
}

// beginEra stops every process. An era that is not marked is one that an earlier release began.
func (b *bench) beginEra(plan *roster.Plan, marked bool, lacking ...int) restoredBench {
	era := b.emptyBook()
	change := revision.NewRestore(era.State(), b.now.Stamp())
	change.Restore.Marked, change.Restore.Lacking = marked, lacking
	if err := era.Revise(eraRoot, nil, change); err != nil {
		b.t.Fatal(err)
	}
	clear(b.nodes)
	b.plan, b.work, b.unacknowledged = plan, nil, nil
	return restoredBench{b, era, map[message.Addr]revision.Era{}}
}

// asEarlierRelease returns a disk without the keys that earlier releases did not write.
func asEarlierRelease(d *disk.Memory) *disk.Memory {
	d.Write(disk.Delete([]byte("Joined")), disk.Delete([]byte("Fitted")))
	return d.Copy(0)
}

// upgrade starts a process that an earlier release has run in this era.
func (b restoredBench) upgrade(who message.Addr) {
	b.firstEras[who] = b.era.State().Era
	b.startInEra(who, asEarlierRelease(b.disks[who]))
}

// startInEra starts a process with what has been synced of a disk.
func (b restoredBench) startInEra(who message.Addr, d *disk.Memory) {
	d = d.Copy(d.Unflushed())
	book := revision.NewBook(b.era.Signers)
	err := book.Adopt(b.era.State().Signed()...)
	var node message.Node
	d.OnSync = func(ticket uint64) {
		b.work = append(b.work, func() {
			if b.nodes[who] == node {
				d.Flush(ticket)
				node.Synced(b.now, ticket)
			}
		})
	}
	switch b.starts += 1 << 40; {
	case err != nil:
	case who.Role == message.Control:
		node, err = control.Open(b.now, control.Options{Plan: b.plan, Index: who.Index, Authority: b.authority, Public: b.firstKeys, Revisions: book,
			Incarnation: b.starts, Disk: d, Out: outlet{b.bench, who}})
	default:
		own := b.authority.Storage(who.Index)
		if signer := b.signers[who]; signer != nil {
			own.Signer = signer
		}
		node, err = storage.Open(b.now, storage.Options{Plan: b.plan.Copy(), Index: who.Index, Keys: own, Public: b.public(), Revisions: book,
			FirstEra: b.firstEras[who], Reopen: func() { b.work = append(b.work, func() { b.startInEra(who, d) }) },
			Incarnation: b.starts, Disk: d, Out: outlet{b.bench, who}, Air: func(_ roster.Time, receipts []report.Receipt) {
				for _, r := range receipts {
					b.receipts[r.Report] = r
				}
			}})
	}
	if err != nil {
		b.t.Fatal(err)
	}
	b.nodes[who], b.disks[who] = node, d
	b.connect(who)
}

// restoreBut starts both replicas from a backup, and all the storage nodes but one on empty disks.
func (b restoredBench) restoreBut(survivor message.Addr, backup *disk.Memory) {
	for _, who := range b.order {
		if who.Role == message.Control {
			b.startInEra(who, backup.Copy(0))
		} else if who != survivor {
			b.startInEra(who, disk.NewMemory())
		}
	}
	b.run(30 * time.Second)
}

// fromStorageAlone asks once both replicas have been given empty disks.
func (b restoredBench) fromStorageAlone(q query.Query) *api.Answer {
	b.work = nil
	b.startInEra(center(0), disk.NewMemory())
	b.startInEra(center(1), disk.NewMemory())
	b.run(30 * time.Second)
	return b.askAt(0, q)
}

// restartUnder restarts every process under another plan.
func (b *bench) restartUnder(a roster.Amendment) {
	a.Edition = 1
	b.plan, b.work = b.plan.Under([]roster.Amendment{a}), nil
	clear(b.nodes)
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
}

func TestASurvivorBringsItsReadingsAndNotItsHorizons(t *testing.T) {
	for name, tc := range map[string]struct {
		change roster.Amendment
		lasts  time.Duration
	}{
		"it expired part of the backup":      {roster.Amendment{Retention: 7 * time.Minute}, 2 * time.Minute},
		"it expired more than the backup":    {roster.Amendment{Retention: time.Minute}, 3 * time.Minute},
		"it sealed more than the backup has": {roster.Amendment{}, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, sealsSoon)
			lost.run(6 * time.Minute)
			saved, plan := lost.everything(), lost.plan
			want, backup := lost.askAt(0, saved), lost.disks[center(0)].Copy(0)
			lost.restartUnder(tc.change)
			lost.run(tc.lasts)
			late := lost.skip(21)
			lost.hear(2, late)
			lost.run(30 * time.Second)
			since := lost.above80(2)
			if tc.change.Retention == 0 {
				since.Values = roster.AllValues
			}
			since.From, since.To = saved.To, lost.plan.TimeOf(late.Slot)
			if tc.change.Retention != 0 {
				since.From = since.To - 1
			}
			rows := len(lost.askAt(0, since).Readings)

			b := lost.beginEra(plan, true)
			b.restoreBut(store(2), backup)
			b.startInEra(store(2), b.disks[store(2)])
			b.run(2 * time.Minute)
			for _, ask := range []func(query.Query) *api.Answer{func(q query.Query) *api.Answer { return b.askAt(0, q) }, b.fromStorageAlone} {
				if got := ask(saved); got.Label != api.Complete || len(got.Readings) != len(want.Readings) {
					t.Errorf("of the backup's %d rows it has %d, and is %s: %+v", len(want.Readings), len(got.Readings), got.Label, got.Subregions)
				}
				if got := b.askAt(0, since); rows == 0 || len(got.Readings) != rows {
					t.Errorf("of the survivor's %d later rows it has %d, and is %s", rows, len(got.Readings), got.Label)
				}
			}
			b.expectNoMisbehaviour()
			b.run(sealedWithin)
			b.requireSealed(2, late.Period)
		})
	}
}

func TestHorizonsThatNameNoEraStillBindInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	q := earlier.everything()
	want := earlier.askAt(0, q)
	b := earlier.beginEra(earlier.plan, false)
	for _, who := range b.order {
		b.upgrade(who)
	}
	b.startInEra(store(2), disk.NewMemory())
	b.run(30 * time.Second)
	b.requireSame(want, b.fromStorageAlone(q))
	b.requireSealed(2, 0)
	if copies := b.control(0).Nodes(b.now)[2].Copies; copies != 3 {
		t.Errorf("there are %d copies", copies)
	}
}

func TestNoNodeObeysAHorizonOfTheLostNetwork(t *testing.T) {
	lost := running(t)
	b := lost.beginEra(lost.plan, true)
	b.restoreBut(message.Addr{}, lost.disks[center(0)])
	log, err := signedlog.Open(b.plan, b.public(), b.disks[store(2)], signedlog.Log{Subregion: 2})
	if err != nil {
		t.Fatal(err)
	}
	era := int(b.era.State().Era)
	for _, signedIn := range []int{0, era - 1, era + 1, era} {
		m := &message.Message{Horizon: signedlog.Horizon{Log: log.Log, Floor: log.Vector(), Era: signedIn}.Sign(b.authority.Signer())}
		b.nodes[center(0)].Receive(b.now, store(2), m)
		b.nodes[store(1)].Receive(b.now, center(0), m)
		for _, who := range []message.Addr{center(0), store(1)} {
			if kept := b.original(who, 2, 0); kept == (signedIn == era) {
				t.Errorf("given a horizon of era %d in era %d, %v keeps the batch: %v", signedIn, era, who, kept)
			}
		}
	}
}

func TestNobodyIsAccusedOfTheSensorsThatASurvivorKnewAndTheBackupLacks(t *testing.T) {
	lost := running(t)
	plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
	lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}})
	lost.run(30 * time.Second)
	members := lost.plan.Members(2)
	added := members[slices.IndexFunc(members, func(id roster.SensorID) bool { return !plan.Exists(id) })]
	for range 12 {
		theirs := lost.reading(added, lost.plan.LastDue(added, lost.now), ordinary)
		lost.hear(2, theirs)
		lost.witness(theirs, 22, 23, 24)
		lost.run(plan.Period)
	}
	flood := lost.skip(21)
	lost.hear(2, flood)
	lost.run(5 * time.Second)

	b := lost.beginEra(plan, true)
	b.restoreBut(store(2), backup)
	b.startInEra(store(2), b.disks[store(2)])
	b.run(time.Minute)
	b.expectNoMisbehaviour()
	if a := b.ask(2); len(a.Readings) != 1 || a.Label == api.Unavailable {
		t.Errorf("it is %s, with %d rows", a.Label, len(a.Readings))
	}
}

func TestASurvivorsSegmentsCountThoughTheyTellOfSensorsThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	lost := running(t, sealsSoon)
	plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
	lost.restartUnder(roster.Amendment{Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}})
	lost.run(30 * time.Second)
	flood := lost.skip(21)
	lost.hear(2, flood)
	members := lost.plan.Members(2)
	for _, id := range members[len(members)-2:] {
		lost.hear(2, lost.reading(id, flood.Period, alarming))
		lost.witness(lost.reading(id, flood.Period-1, alarming), 22, 23)
	}
	lost.run(sealedWithin)
	lost.requireSealed(2, flood.Period)

	b := lost.beginEra(plan, true)
	b.restoreBut(store(2), backup)
	b.startInEra(store(2), b.disks[store(2)])
	b.run(time.Minute)
	b.expectNoMisbehaviour()
	if a, _ := b.proven(b.plan.Start, b.plan.TimeOf(flood.Slot)); len(a.Readings) != 1 || a.Readings[0].Sensor != 21 || !readButForLostSensors(a) {
		t.Errorf("it is %s, with the rows %+v and gaps %+v", a.Label, a.Readings, a.Gaps)
	}
}

func TestASurvivorsSegmentsCountThoughTheLostNetworkExpiredTheEntriesBeforeTheirs(t *testing.T) {
	t.Parallel()
	lost := running(t, sealsSoon)
	plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
	lost.restartUnder(roster.Amendment{Retention: 6 * time.Minute})
	lost.run(6 * time.Minute)
	flood := lost.skip(21)
	lost.hear(2, flood)
	lost.run(sealedWithin)
	lost.requireSealed(2, flood.Period)

	b := lost.beginEra(plan, true)
	b.restoreBut(store(2), backup)
	b.startInEra(store(2), b.disks[store(2)])
	b.run(2 * time.Minute)
	if a := b.fromStorageAlone(b.above80(2)); len(a.Readings) != 1 {
		t.Errorf("it is %s, with %d rows", a.Label, len(a.Readings))
	}
	for _, office := range []bool{false, true} {
		log, err := signedlog.Open(b.plan, b.public(), b.disks[store(2)], signedlog.Log{Subregion: 2, Office: office})
		if err != nil {
			t.Fatal(err)
		}
		for stray := range log.Strays() {
			t.Fatalf("the survivor still keeps %v of %v aside", stray.Head, stray.Log)
		}
	}
}

// afterEarlierRestore returns a network that an earlier release restored, and a horizon of the lost one.
func afterEarlierRestore(t *testing.T) (restoredBench, *message.Message) {
	lost := running(t)
	b := lost.beginEra(lost.plan, false)
	b.restoreBut(message.Addr{}, lost.disks[center(0)])
	log := b.logOn(center(0), 2)
	return b, &message.Message{Horizon: signedlog.Horizon{Log: log.Log, Floor: log.Vector()}.Sign(b.authority.Signer())}
}

func TestALostNetworksHorizonDoesNotBindAfterAnEarlierReleasesRestore(t *testing.T) {
	b, horizon := afterEarlierRestore(t)
	b.startInEra(center(1), disk.NewMemory())
	b.run(30 * time.Second)
	for c := range 2 {
		b.nodes[center(c)].Receive(b.now, store(2), horizon)
		if b.run(time.Second); !b.original(center(c), 2, 0) || !b.original(store(1), 2, 0) {
			t.Errorf("control %d has the restored batch deleted", c)
		}
	}
}

func TestASurvivorBringsNoHorizonIntoANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	expectNoHorizonFromSurvivor(t, func(b restoredBench) {
		b.startInEra(store(2), asEarlierRelease(b.disks[store(2)]))
		b.startInEra(store(2), b.disks[store(2)]) // it ends before its first sync
		if b.logOn(store(2), 2).Reminder(0) != nil {
			t.Error("it has opened with the lost network's horizon, which an empty replica would take")
		}
	})
}

func TestASurvivorThatAnEarlierReleaseLetInIsRidOfTheLostNetworksHorizons(t *testing.T) {
	t.Parallel()
	expectNoHorizonFromSurvivor(t, func(b restoredBench) { b.upgrade(store(2)) })
}

func expectNoHorizonFromSurvivor(t *testing.T, start func(restoredBench)) {
	lost := running(t)
	kept := lost.skip(21)
	lost.hear(2, kept)
	lost.run(5 * time.Second)
	plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
	lost.restartUnder(roster.Amendment{Retention: 6 * time.Minute})
	lost.run(9 * time.Minute)
	flood := lost.skip(21)
	lost.hear(2, flood)
	lost.run(5 * time.Second)
	if lost.original(store(2), 2, kept.Period) {
		t.Fatal("the lost network has deleted nothing")
	}

	b := lost.beginEra(plan, false)
	b.restoreBut(store(2), backup)
	start(b)
	b.run(5 * time.Minute)
	b.expectNoMisbehaviour()
	if a := b.fromStorageAlone(b.above80(2)); len(a.Readings) != 2 || a.Label == api.Unavailable {
		t.Errorf("it is %s, with %d rows", a.Label, len(a.Readings))
	}
}

// To a process that has nothing, such a horizon is just like those of the restored network, which it needs.
func TestAnEmptyReplicaPassesOnNoHorizonThatTheHoldersDoNotBearOut(t *testing.T) {
	b, horizon := afterEarlierRestore(t)
	b.kill(center(0))
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.Batches != nil {
			return nil
		}
		return m
	}
	b.startInEra(center(1), disk.NewMemory())
	b.run(3 * time.Second)
	b.nodes[center(1)].Receive(b.now, store(2), horizon)
	if b.logOn(center(1), 2).Reminder(0) == nil {
		t.Fatal("it has not taken the horizon")
	}
	b.heal()
	b.run(30 * time.Second)
	b.startInEra(center(1), b.afterPowerCut(center(1)))
	b.startInEra(center(0), b.afterPowerCut(center(0)))
	b.run(time.Minute)
	for _, who := range []message.Addr{center(0), store(1), store(2), store(3)} {
		if !b.original(who, 2, 0) {
			t.Errorf("%v has deleted the restored batch", who)
		}
	}
}

func TestOneHolderRefillsANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	b := earlier.beginEra(earlier.plan, false)
	for _, who := range b.order {
		if who.Role == message.Storage && who != store(1) && who != store(3) {
			b.upgrade(who)
		} else {
			b.startInEra(who, disk.NewMemory())
		}
	}
	b.run(2 * time.Minute)
	for _, node := range b.control(0).Nodes(b.now) {
		if node.Copies != 3 {
			t.Errorf("there are %d copies of subregion %d", node.Copies, node.Subregion)
		}
	}
}

// No replica has the logs to tell a survivor's horizon from the network's own, and none can undo one that it has taken.
func TestEmptyReplicasObeyNoSurvivorThatAnEarlierReleaseLetIn(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		change    roster.Amendment
		survivors []message.Addr
	}{
		"it expired the backup":        {roster.Amendment{Retention: time.Minute}, []message.Addr{store(2)}},
		"it sealed the backup":         {roster.Amendment{SealAfter: time.Minute}, []message.Addr{store(2)}},
		"it is most of the holders":    {roster.Amendment{Retention: time.Minute}, []message.Addr{store(2), store(3)}},
		"it is a backup, and is alone": {roster.Amendment{Retention: time.Minute}, []message.Addr{store(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := running(t, func(c *roster.Config) { c.Interval = 2 })
			kept := lost.skip(21)
			lost.hear(2, kept)
			lost.run(5 * time.Second)
			plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
			lost.restartUnder(tc.change)
			lost.run(6 * time.Minute)
			outlived := map[message.Addr]*disk.Memory{}
			for _, who := range tc.survivors {
				if outlived[who] = lost.disks[who]; lost.original(who, 2, kept.Period) {
					t.Fatal("the lost network has deleted nothing")
				}
			}
			b := lost.beginEra(plan, false)
			b.restoreBut(message.Addr{}, backup)
			holders := []message.Addr{store(1), store(2), store(3)}
			for _, who := range holders {
				b.kill(who)
			}
			b.startInEra(center(0), disk.NewMemory())
			b.startInEra(center(1), disk.NewMemory())
			for _, who := range tc.survivors {
				b.disks[who] = outlived[who]
				b.upgrade(who)
			}
			b.run(30 * time.Second)
			for _, who := range holders {
				if outlived[who] == nil {
					b.startInEra(who, b.disks[who])
				}
			}
			b.run(3 * time.Minute)
			b.expectNoMisbehaviour()
			for c := range 2 {
				if a := b.askAt(c, b.above80(2)); len(a.Readings) != 1 || a.Label == api.Unavailable {
					t.Errorf("at control %d it is %s, with %d rows", c, a.Label, len(a.Readings))
				}
			}
			for _, who := range append(holders, center(0), center(1)) {
				if !b.original(who, 2, kept.Period) {
					t.Errorf("%v lacks the restored batch", who)
				}
			}
			for _, node := range b.control(0).Nodes(b.now) {
				if node.Copies != 3 {
					t.Errorf("there are %d copies of subregion %d", node.Copies, node.Subregion)
				}
			}
		})
	}
}

func TestEmptyReplicasFillWithOneHolderDeadInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	q := earlier.everything()
	q.Subregions = []int{2}
	want := earlier.askAt(0, q)
	b := earlier.beginEra(earlier.plan, false)
	for _, who := range b.order {
		if who.Role == message.Control {
			b.startInEra(who, disk.NewMemory())
		} else if who != store(3) {
			b.upgrade(who)
		}
	}
	b.run(time.Minute)
	if got := b.askAt(0, q); len(want.Readings) == 0 || len(got.Readings) != len(want.Readings) || got.Label == api.Unavailable {
		t.Errorf("of %d rows it has %d, and is %s", len(want.Readings), len(got.Readings), got.Label)
	}
}
