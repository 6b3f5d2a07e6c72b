package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

func TestOnlyAPrimaryThatContradictsItselfIsAccusedOfKeepingABatchBack(t *testing.T) {
	names := func(r *rig, node int, b *signedlog.Batch) {
		r.status(node, message.Status{Version: 1, Holdings: holding(b)})
	}
	// reply answers the latest fetch.
	reply := func(r *rig, with message.Batches) {
		for _, m := range slices.Backward(r.sent) {
			if m.Fetch != nil {
				with.Fetch = *m.Fetch
				r.tell(m.to, message.Message{Batches: &with})
				return
			}
		}
		r.t.Fatal("nothing has been fetched")
	}
	for name, tc := range map[string]struct {
		story   func(*rig, *signedlog.Batch)
		accused bool
	}{
		"it has none, again and again": {func(r *rig, b *signedlog.Batch) {
			for range 3 {
				names(r, 2, b)
				reply(r, message.Batches{})
				r.after(time.Second)
			}
		}, true},
		"it sends it an hour late": {story: func(r *rig, b *signedlog.Batch) {
			for range 60 {
				names(r, 2, b)
				r.after(time.Minute)
			}
			reply(r, message.Batches{Batches: []*signedlog.Batch{b}})
		}},
		"it is not ready to say": {story: func(r *rig, b *signedlog.Batch) {
			names(r, 2, b)
			reply(r, message.Batches{Declined: message.NotYet})
		}},
		"it has expired": {story: func(r *rig, b *signedlog.Batch) {
			names(r, 2, b)
			reply(r, message.Batches{Horizon: signedlog.Horizon{Log: b.Log, Floor: signedlog.Vector{b.Head}}.Sign(r.Authority.Signer())})
		}},
		"it has started again": {story: func(r *rig, b *signedlog.Batch) {
			names(r, 2, b)
			r.Connected(r.now(), r.primary.addr)
			r.intake.catchUp(r.sub.holders[0])
			reply(r, message.Batches{})
		}},
		"an earlier start wrote it": {story: func(r *rig, _ *signedlog.Batch) {
			names(r, 2, r.child(signedlog.Head{Incarnation: live - 1}))
			reply(r, message.Batches{})
		}},
		"only a peer had named it when it was asked": {story: func(r *rig, b *signedlog.Batch) {
			r.probes.probe(r.primary)
			passed := r.statusFor(r.sent[0].Probe, message.Status{Whole: true, Holdings: holding(b)}).Status
			r.fromPeer(&message.Message{Replies: []message.Reply{{Node: 2, Status: *passed}}})
			names(r, 2, b)
			reply(r, message.Batches{})
		}},
		"a backup has none": {story: func(r *rig, b *signedlog.Batch) {
			names(r, 1, b)
			reply(r, message.Batches{})
		}},
	} {
		r := newRig(t)
		tc.story(r, r.child(root))
		filed := r.records()
		if tc.accused && (len(filed) != 1 || !slices.Equal(filed[0].Event.Suspects, []message.Name{"storage 2"}) || filed[0].Event.Proven != nil) || !tc.accused && filed != nil {
			t.Errorf("%s: %d records are filed", name, len(filed))
		}
	}
}
