package control

import (
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A peer leads the primary and one backup, and it is chance under which of their names a fresh batch is fetched from it.
func TestAFreshBatchFetchedFromAPeerGoesOnToTheBackupThatThisProcessLeads(t *testing.T) {
	for _, named := range []int{2, 3} {
		r := newRig(t)
		peer, b := r.peers.all[0], r.child(root, readingOf(20, 59))
		r.primary.leader, r.layout.node(3).leader = peer, peer
		reply := &message.Batches{Fetch: message.Fetch{Log: b.Log, After: root}, Batches: []*signedlog.Batch{b}}
		pushes := r.sends(func(m *message.Message) bool { return m.Push == b }, func() { r.intake.takeBatches(peer, r.layout.node(named), reply) })
		if pushes != 1 || r.sent[0].to != 1 {
			t.Errorf("under storage %d's name it is pushed %d times", named, pushes)
		}
	}
}
