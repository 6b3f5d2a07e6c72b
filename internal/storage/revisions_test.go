package storage_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

var rootKey, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)

// newRevisedRig returns a node that has yet to hear of revisions from any peer.
func newRevisedRig(t *testing.T) *rig {
	r := newRig(t)
	r.revisions = revision.NewBook(revision.Signers{Root: &rootKey.PublicKey})
	r.restart()
	return r
}

// agree has the leader say that it has the node's revisions, and whether it is current itself.
func (r *rig) agree(current bool) {
	r.tell(message.Message{Revisions: &revision.Note{Digest: r.revisions.State().Digest, Current: current}})
}

func (r *rig) rekey(node int) {
	if err := r.revisions.Revise(rootKey, nil, revision.NewRekey(keys.Root{}, message.StorageAddr(node).Process(), 1)); err != nil {
		r.Fatal(err)
	}
}

func TestANodeAsksEachOfItsControlProcessesOnceForRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.plan.Sensors, r.plan.ShardSize, r.plan.Replicas = slices.Repeat([]int{200}, 12), 4, 1
	r.sent, r.cut = nil, true
	r.restart()
	r.wait(0)
	asked := map[message.Addr]int{}
	for _, s := range r.sent {
		if s.Revisions != nil {
			asked[s.to]++
		}
	}
	if !maps.Equal(asked, map[message.Addr]int{center: 1, otherCenter: 1}) {
		t.Errorf("it asks %v", asked)
	}
}

func TestUntilACurrentControlProcessHasToldAllANodeGivesOnlySignsOfLife(t *testing.T) {
	r := newRevisedRig(t)
	b := r.batchOf(2)
	for _, current := range []bool{false, true} {
		r.agree(current)
		r.tell(message.Message{Push: b})
		if confirms(r.sync()) != current || r.status() == nil {
			t.Errorf("current %v: it is wrong about a push", current)
		}
		replies := r.tell(message.Message{Fetch: &message.Fetch{Log: b.Log}})
		if reply := replies[len(replies)-1].Batches; (reply.Declined == message.NotYet) == current {
			t.Errorf("current %v: a fetch brings %+v", current, reply)
		}
	}
}

// The control process that brings it may not have heard of the rekey, and may have met a thief.
func TestABatchUnderAReplacedKeyIsKeptButGetsNoShares(t *testing.T) {
	r := newRevisedRig(t)
	r.rekey(2)
	r.agree(true)
	old := r.batchOf(2)
	renewed := signedlog.Sign(keys.Root{}.Signer(2, 1), signedlog.Contents{Log: old.Log, Parent: signedlog.Head{Incarnation: 2}})
	for _, b := range []*signedlog.Batch{old, renewed} {
		r.tell(message.Message{Push: b})
		if confirms(r.sync()) != (b == renewed) || !r.status().Holdings[0].Vector.Contains(b.Head) {
			t.Errorf("it is wrong about chain %d", b.Head.Incarnation)
		}
	}
}

// That is how sensors learn to refuse its old keys.
func TestReceiptsTurnToABackupThatHasBeenRekeyed(t *testing.T) {
	r := newRevisedRig(t)
	for i, want := range []int{2, 4} {
		r.agree(true)
		x := r.reading(self, i)
		r.confirm(r.log(x))
		if r.wait(time.Second); r.backupOf(x) != want {
			t.Errorf("receipt %d has the share of %d", i, r.backupOf(x))
		}
		r.rekey(4)
	}
}

func TestANodeJoinsNoRestoredNetwork(t *testing.T) {
	r := newRevisedRig(t)
	restored := revision.NewBook(r.revisions.Signers)
	if err := restored.Revise(rootKey, nil, revision.NewRestore(restored.State(), 0)); err != nil {
		t.Fatal(err)
	}
	for _, from := range []message.Addr{message.StorageAddr(1), center} {
		r.tellFrom(from, message.Message{Revisions: &revision.Note{Revisions: restored.State().Signed()}})
		if r.revisions.State().Era != 0 {
			t.Errorf("told by %v, it has joined", from)
		}
	}
}
