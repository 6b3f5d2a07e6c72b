package control_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/storage"
)

// restoredBench is a bench whose processes start in a later era, each with a book of its own.
type restoredBench struct {
	*bench
	era *revision.Book
}

var eraRoot, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)

func (b *bench) emptyBook() *revision.Book {
	return revision.NewBook(revision.Signers{Root: &eraRoot.PublicKey, Authority: b.authority.Key()})
}

// dateBackup gives the era an operator's word on when its backup was made.
func (b restoredBench) dateBackup(at roster.Time) {
	if err := b.era.Revise(eraRoot, nil, revision.Change{BackupDate: &revision.BackupDate{Era: b.era.State().Era, At: at}}); err != nil {
		b.t.Fatal(err)
	}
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
	return restoredBench{b, era}
}

// startInEra starts a process with what has been synced of a disk. Nothing checks that disk's stamp, so one of
// the lost network stands for a captured node that has kept it, or for a survivor that an earlier release let in.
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
			Incarnation: b.starts, Disk: d, Out: outlet{b.bench, who}, DialStandbys: func([]int) {}, Air: func(_ roster.Time, receipts []report.Receipt) {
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

func TestHorizonsThatNameNoEraStillBindInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	q := earlier.everything()
	want := earlier.askAt(0, q)
	b := earlier.beginEra(earlier.plan, false)
	b.dateBackup(b.now)
	for _, who := range b.order {
		b.startInEra(who, b.disks[who])
	}
	b.startInEra(store(2), disk.NewMemory())
	b.run(30 * time.Second)
	b.requireSame(want, b.fromStorageAlone(q))
	b.requireSealed(2, 0)
	if copies := b.control(0).Nodes(b.now)[2].Copies; copies != 3 {
		t.Errorf("there are %d copies", copies)
	}
}

func TestAStandbyThatEmptiesItsStoreDoesNotTakeThatForTheBackup(t *testing.T) {
	lost := running(t, func(c *roster.Config) { c.Standby = true })
	q := lost.everything()
	want := lost.askAt(0, q)
	b := lost.beginEra(lost.plan, true)
	b.restoreBut(message.Addr{}, lost.disks[center(0)])
	standby, _ := b.plan.StandbyOf(0)
	b.startInEra(center(standby), disk.NewMemory())

	relieved := b.disks[center(standby)]
	relieved.Write(disk.Change{Key: []byte("Relieved"), Value: []byte{1}})
	relieved.FlushAll()
	b.startInEra(center(standby), relieved)
	if !b.control(standby).Asleep() {
		t.Error("it is awake again")
	}
	b.run(30 * time.Second)
	b.requireSame(want, b.askAt(0, q))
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

func TestOneHolderRefillsANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	b := earlier.beginEra(earlier.plan, false)
	b.dateBackup(b.now)
	for _, who := range b.order {
		if who.Role == message.Storage && who != store(1) && who != store(3) {
			b.startInEra(who, b.disks[who])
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

func TestEmptyReplicasFillWithOneHolderDeadInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	earlier := running(t, sealsSoon)
	earlier.run(6 * time.Minute)
	q := earlier.everything()
	q.Subregions = []int{2}
	want := earlier.askAt(0, q)
	b := earlier.beginEra(earlier.plan, false)
	b.dateBackup(b.now)
	for _, who := range b.order {
		if who.Role == message.Control {
			b.startInEra(who, disk.NewMemory())
		} else if who != store(3) {
			b.startInEra(who, b.disks[who])
		}
	}
	b.run(time.Minute)
	if got := b.askAt(0, q); len(want.Readings) == 0 || len(got.Readings) != len(want.Readings) || got.Label == api.Unavailable {
		t.Errorf("of %d rows it has %d, and is %s", len(want.Readings), len(got.Readings), got.Label)
	}
}

// A captured node can have kept any horizon of the lost network, and in such a network that looks like one of its own.
func TestNoLostHorizonIsObeyedInANetworkThatAnEarlierReleaseRestored(t *testing.T) {
	t.Parallel()
	expired, sealed := roster.Amendment{Retention: time.Minute}, roster.Amendment{SealAfter: time.Minute}
	for name, tc := range map[string]struct {
		change roster.Amendment
		kept   []message.Addr
	}{
		"the primary expired the backup": {expired, []message.Addr{store(2)}},
		"the primary sealed the backup":  {sealed, []message.Addr{store(2)}},
		"a backup expired it":            {expired, []message.Addr{store(1)}},
		"both backups expired it":        {expired, []message.Addr{store(1), store(3)}},
		"both backups sealed it":         {sealed, []message.Addr{store(1), store(3)}},
		"most holders expired it":        {expired, []message.Addr{store(2), store(3)}},
	} {
		for _, empty := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with empty replicas: ", empty), func(t *testing.T) {
				t.Parallel()
				lost := running(t, func(c *roster.Config) { c.Interval = 2 })
				flood := lost.skip(21)
				lost.hear(2, flood)
				lost.run(5 * time.Second)
				plan, backup := lost.plan, lost.disks[center(0)].Copy(0)
				lost.restartUnder(tc.change)
				lost.run(6 * time.Minute)
				if lost.original(tc.kept[0], 2, flood.Period) {
					t.Fatal("the lost network has deleted nothing")
				}
				survivors, b := maps.Clone(lost.disks), lost.beginEra(plan, false)
				b.restoreBut(message.Addr{}, backup)
				honest := slices.DeleteFunc([]message.Addr{store(1), store(2), store(3)}, func(who message.Addr) bool { return slices.Contains(tc.kept, who) })
				for _, who := range honest {
					b.kill(who)
				}
				if empty {
					b.startInEra(center(0), disk.NewMemory())
					b.startInEra(center(1), disk.NewMemory())
				}
				for _, who := range tc.kept {
					b.startInEra(who, survivors[who])
				}
				if len(tc.kept) == 1 { // or else too many are out at once
					b.run(30 * time.Second)
				}
				for _, who := range honest {
					b.startInEra(who, b.disks[who])
				}
				b.run(time.Minute)
				for c := range 2 {
					b.nodes[center(c)].Receive(b.now, tc.kept[0], &message.Message{Horizon: b.logOn(tc.kept[0], 2).Reminder(0)})
				}
				b.run(time.Minute)
				for _, who := range append(honest, center(0), center(1)) {
					if !b.original(who, 2, flood.Period) {
						t.Errorf("%v lacks the restored batch", who)
					}
				}
				for c := range 2 {
					if a := b.askAt(c, b.above80(2)); len(a.Readings) != 1 {
						t.Errorf("at control %d it is %s, with %d rows", c, a.Label, len(a.Readings))
					}
				}
				b.expectNoMisbehaviour()
			})
		}
	}
}
