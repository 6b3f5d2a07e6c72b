package control_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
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
