package control

import (
	"crypto/ed25519"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/office"
)

// replaceRoot restarts the process on a disk with a new signer, and no revision but the replacement. It returns the former signer.
func (r *rig) replaceRoot(d disk.Disk) (former ed25519.PrivateKey) {
	o := r.Options
	first := keys.Authority{Secret: o.Authority.Secret}
	o.Authority, o.Disk = first.Replaced(keys.Secret{2}, []ed25519.PublicKey{first.Key()}), d
	signers := revision.Signers{Root: &rootKey.PublicKey, Authority: o.Authority.Key(), RootNumber: 1}
	o.Revisions = revision.NewBook(signers)
	change, err := revision.NewReplacement(o.Revisions.State(), signers, keys.Root{}, o.Plan.Subregions(), nil)
	if err != nil || o.Revisions.Revise(rootKey, nil, change) != nil {
		r.t.Fatal("no replacement", err)
	}
	r.open(o)
	r.agree(0, 1, 2, 3, 4)
	return first.Signer()
}

func (r *rig) recordBy(key ed25519.PrivateKey, parent signedlog.Head, records ...office.Record) *signedlog.Batch {
	c := signedlog.Contents{Log: r.sub.office.Log, Parent: parent}
	for _, record := range records {
		c.Entries = append(c.Entries, codec.Encode(record))
	}
	return signedlog.Sign(key, c)
}

// cut lets the process record a cut, and returns the batches that it has written.
func (r *rig) cut() (written []*signedlog.Batch) {
	before := r.sub.office.Vector()
	r.cutter.tend(r.sub)
	for b := range r.sub.office.Since(before) {
		written = append(written, b)
	}
	return written
}

func TestAStorageNodeBringsNoRecordOfAFormerSignerBeyondTheCut(t *testing.T) {
	r := newRig(t)
	if r.cut() != nil {
		t.Error("a network with its first root records a cut")
	}
	former := r.replaceRoot(r.Disk)
	past := r.recordBy(former, root)
	r.claims(0, past)
	if r.claims(1, past); r.cut() != nil {
		t.Error("it records a cut before it has read most holders")
	}
	r.brings(1, past)
	cuts := r.cut()
	if !r.sub.office.Has(past.Head) || len(cuts) != 1 || r.cut() != nil {
		t.Fatalf("the past is not read, or there are %d cuts, or more follow", len(cuts))
	}
	elsewhere := signedlog.Head{Incarnation: 77}
	next, other := r.recordBy(former, past.Head), r.recordBy(former, elsewhere)
	forged := r.recordBy(former, signedlog.Head{Incarnation: 78}, office.Record{Cut: &office.Cut{Heads: signedlog.Vector{other.Head}}})
	for range 2 {
		if r.brings(1, next, forged, other); r.sub.office.Has(next.Head) || r.sub.office.Has(other.Head) || !r.sub.holders[1].office.Matched() {
			t.Error("it takes a thief's record, or waits for one")
		}
		r.replaceRoot(r.Disk)
	}

	// A replica that was away brings what it had confirmed, and an empty disk then gets all of it, whichever comes first.
	r.peerBrings(next)
	if cuts = append(cuts, r.cut()...); !r.sub.office.Has(next.Head) || len(cuts) != 2 {
		t.Fatalf("a replica's record is not taken, or there are %d cuts", len(cuts))
	}
	r.replaceRoot(disk.NewMemory())
	r.brings(1, cuts[0], past, next, cuts[1], next, other)
	if !r.sub.office.Has(next.Head) || r.sub.office.Has(other.Head) {
		t.Error("an empty disk lacks a confirmed record, or takes a thief's")
	}
}

func TestLeaveToDeleteFromAFormerSignerNeedsTwoHoldersThatHaveObeyedIt(t *testing.T) {
	for _, ofOffice := range []bool{false, true} {
		r := newRig(t)
		former := r.replaceRoot(r.Disk)
		log := map[bool]*signedlog.Archive{false: r.sub.data, true: r.sub.office}[ofOffice]
		h := signedlog.Horizon{Log: log.Log, Time: r.now().Add(-time.Minute), Floor: signedlog.Vector{{Incarnation: 77, Seq: 3}}}
		obeyedAfter := func(holder *holder) bool {
			s, _ := holder.node.source(log.Log)
			s.reminders.claimed = catchup.ExpiredBy(h)
			r.tell(holder.node.addr.Index, message.Message{Horizon: h.Sign(former)})
			now, _ := log.Horizon()
			return now.Time == h.Time
		}
		if obeyedAfter(r.sub.holders[0]) {
			t.Errorf("%+v: one node's word deletes the past", log.Log)
		}
		if obeyedAfter(r.sub.holders[1]); !obeyedAfter(r.sub.holders[2]) {
			t.Errorf("%+v: an empty replica cannot learn where the log begins", log.Log)
		}
	}
}

func TestANewRootForgetsTheRevocationsThatItHasLeftOut(t *testing.T) {
	r := newRevisedRig(t)
	r.revise(revision.Change{RevokeSensor: &revision.Revocation{Sensor: 21}})
	r.Tick(r.now())
	if r.replaceRoot(r.Disk); r.ledger.Revoked(21) {
		t.Error("a thief's revocation outlasts the new root")
	}
	r.revise(revision.Change{RevokeSensor: &revision.Revocation{Sensor: 22}})
	r.Tick(r.now())
	if r.replaceRoot(r.Disk); !r.ledger.Revoked(22) {
		t.Error("one under the new root is lost with the file of revisions")
	}
}

func TestANewRootPinsNoLogAndUndoesNoRekey(t *testing.T) {
	r := newRig(t)
	r.replaceRoot(r.Disk)
	b, fromPeer := r.child(root), r.pinner.guardPeer(r.sub)
	if r.push(b); !r.sub.data.Has(b.Head) || !fromPeer(b) || !b.Superseded(r.public) || r.pins(time.Hour) != 0 {
		t.Error("a batch from before the new root is refused, can still accuse its node, or is pinned")
	}
	if r.rekey(); fromPeer(r.child(b.Head)) {
		t.Error("a rekey under the new root does not lock out the keys before it")
	}
}
