package control

import (
	"slices"
	"testing"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// peerBrings has a peer offer a batch, and deliver it if it is asked to.
func (r *rig) peerBrings(b *signedlog.Batch) {
	r.told = nil
	r.fromPeer(&message.Message{Offer: holding(b)})
	for _, m := range r.told {
		if m.Fetch != nil {
			r.fromPeer(&message.Message{Batches: &message.Batches{Fetch: *m.Fetch, Batches: []*signedlog.Batch{b}}})
		}
	}
}

func TestARecordThatIsFetchedGoesAtOnceToTheHoldersThatLackIt(t *testing.T) {
	for name, tc := range map[string]struct {
		learn func(*rig, *signedlog.Batch)
		want  []int
	}{
		"from a holder": {func(r *rig, b *signedlog.Batch) { r.brings(3, b) }, []int{1, 2}},
		"from a peer":   {(*rig).peerBrings, []int{1, 2, 3}},
	} {
		r := newRig(t)
		tc.learn(r, r.record(root))
		if got := r.pushedTo(); !slices.Equal(got, tc.want) {
			t.Errorf("%s: it goes to %v, want %v", name, got, tc.want)
		}
	}
}

func TestWhatAPeerHoldsCannotUseUpThePrimarysRation(t *testing.T) {
	r := newRig(t)
	ration := r.sub.holders[0].data.Ration
	ration.Spend(r.steady(), int((ration.Saved-2*primarysReserve).Seconds())*ration.PerSecond)
	taken := 0
	for chain := range signedlog.Incarnation(50) {
		junk := r.child(signedlog.Head{Incarnation: 100 + chain})
		if r.peerBrings(junk); r.sub.data.Has(junk.Head) {
			taken++
		}
	}
	fresh := r.child(root, readingOf(20, 0))
	if r.push(fresh); taken == 0 || !r.sub.data.Has(fresh.Head) {
		t.Errorf("after %d batches of the peer's, the primary's is held: %v", taken, r.sub.data.Has(fresh.Head))
	}
	r.after(primarysReserve)
	later := r.child(signedlog.Head{Incarnation: 99})
	if r.peerBrings(later); !r.sub.data.Has(later.Head) {
		t.Error("the peer's batches do not go on once there is enough")
	}
}
