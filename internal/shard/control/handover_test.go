package control

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
)

func TestReplicasThatAreBeingRemovedConfirmNothingBetweenThem(t *testing.T) {
	for _, tc := range []struct {
		replicas, peer int
		confirms       bool
	}{{3, 2, true}, {2, 2, true}, {1, 0, true}, {1, 2, false}} {
		r := newRig(t, func(c *roster.Config) { c.Replicas = 3 })
		o := r.Options
		o.Index, o.Revisions = 1, revision.NewBook(revision.Signers{Root: &rootKey.PublicKey})
		r.open(o)
		r.revise(revision.Change{Claim: &revision.Claim{Edition: 1, Replicas: tc.replicas}})
		for _, node := range r.layout.nodes {
			node.down = true
		}
		confirmed := false
		r.office.Record(r.sub.view, office.Record{Action: &api.Action{What: api.VerbNote}}, func() { confirmed = true })
		r.Synced(r.now(), r.office.Sync())
		r.Receive(r.now(), message.ControlAddr(tc.peer), &message.Message{Stored: &message.Stored{Log: r.sub.office.Log, Head: r.office.Written(r.sub.view)[0]}})
		if confirmed != tc.confirms {
			t.Errorf("%+v: confirmed is %v", tc, confirmed)
		}
		if !slices.Contains(r.Unshared(r.now()), r.sub.index) {
			t.Errorf("%+v: the record passes for shared", tc)
		}
	}
}
