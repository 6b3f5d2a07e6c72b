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

func (r *rig) agree(peers ...message.Addr) {
	for _, from := range peers {
		r.tell(from, message.Message{Revisions: &revision.Note{Digest: r.revisions.State().Digest}})
	}
}

func (r *rig) rekey(node int) {
	if err := r.revisions.Revise(rootKey, nil, revision.NewRekey(keys.Root{}, store(node).Process(), 1)); err != nil {
		r.Fatal(err)
	}
}

func TestANodeAsksEachPartnerAndFollowerOnceForRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.plan.Sensors, r.plan.ShardSize, r.plan.Replicas = slices.Repeat([]int{200}, 12), 4, 1
	r.restart()
	r.wait(0, center)
	asked := map[message.Addr]int{}
	for _, s := range r.sent {
		if s.Revisions != nil {
			asked[s.to]++
		}
	}
	if !maps.Equal(asked, map[message.Addr]int{store(2): 1, store(4): 1, center: 1, {Role: message.Control, Index: 1}: 1}) {
		t.Errorf("it asks %v", asked)
	}
}

func TestUntilTwoPeersHaveToldAllANodeGivesOnlySignsOfLife(t *testing.T) {
	r := newRevisedRig(t)
	r.node.Hear(r.now, nil)
	r.wait(0, center)
	if replies := r.tell(store(2), message.Message{Ping: 1}); len(replies) != 2 || replies[0].Revisions == nil || replies[1].Pong != 1 {
		t.Errorf("a peer's first word brings %+v", replies)
	}
	r.tell(store(2), message.Message{Pong: r.now})
	if replies := r.probe(center, 0, 0); replies[len(replies)-1].Status.Trouble != message.Well {
		t.Error("a pong does not count")
	}
	b := r.batchOf(2)
	for i, peer := range []message.Addr{store(2), store(2), store(4)} {
		r.agree(peer)
		r.tell(store(2), message.Message{Push: b})
		if confirms(r.sync()) != (i == 2) {
			t.Errorf("after %d notes, it is wrong about a push", i+1)
		}
	}
}

func TestABatchUnderAReplacedKeyIsTakenOnlyFromTheControlCenter(t *testing.T) {
	r := newRevisedRig(t)
	r.rekey(2)
	r.agree(center, store(4))
	old := r.batchOf(2)
	renewed := signedlog.Sign(keys.Root{}.Signer(2, 1), signedlog.Contents{Log: old.Log, Parent: signedlog.Head{Incarnation: 2}})
	for i, step := range []struct {
		from  message.Addr
		batch *signedlog.Batch
		taken bool
	}{{store(2), old, false}, {store(2), renewed, true}, {center, old, true}} {
		r.tell(step.from, message.Message{Push: step.batch})
		if confirms(r.sync()) != step.taken {
			t.Errorf("step %d: taken is not %v", i, step.taken)
		}
	}
}

// That is how sensors learn to refuse its old keys.
func TestReceiptsTurnToABackupThatHasBeenRekeyed(t *testing.T) {
	r := newRevisedRig(t)
	for i, want := range []int{2, 4} {
		r.agree(center, store(2), store(4))
		x := r.reading(self, i)
		r.confirm(r.log(x))
		if r.wait(time.Second, center); r.backupOf(x) != want {
			t.Errorf("receipt %d has the share of %d", i, r.backupOf(x))
		}
		r.rekey(4)
	}
}

func TestANodeJoinsARestoredNetworkOnlyAtAControlProcesssWord(t *testing.T) {
	r := newRevisedRig(t)
	restored := revision.NewBook(r.revisions.Signers)
	if err := restored.Revise(rootKey, nil, revision.NewRestore(restored.State(), 0)); err != nil {
		t.Fatal(err)
	}
	for _, from := range []message.Addr{store(1), center} {
		r.tell(from, message.Message{Revisions: &revision.Note{Revisions: restored.State().Signed()}})
		if joined := r.revisions.State().Era != 0; joined != (from == center) {
			t.Errorf("told by %v, it has joined: %v", from, joined)
		}
	}
}
