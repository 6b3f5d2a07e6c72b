package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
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

// junk begins so many new chains, each of which costs over six seconds of the ration, and counts those that are taken.
func (r *rig) junk(chains int, bring func(*signedlog.Batch)) (taken int) {
	for range chains {
		b := r.child(signedlog.Head{Incarnation: signedlog.Incarnation(r.probes.nextRound() + 100)})
		if bring(b); r.sub.data.Has(b.Head) {
			taken++
		}
	}
	return taken
}

func (r *rig) pushOne(b *signedlog.Batch) { r.push(b) }

// byWayOfAPeer lists the ways in which a batch that another process has let in can come.
var byWayOfAPeer = map[string]func(*rig, *signedlog.Batch){
	"offered": (*rig).peerBrings,
	"pushed":  func(r *rig, b *signedlog.Batch) { r.fromPeer(r.primary.relay(&message.Message{Push: b})) },
	"fetched by the leader": func(r *rig, b *signedlog.Batch) {
		r.fromPeer(r.primary.relay(&message.Message{Batches: &message.Batches{Fetch: message.Fetch{Log: b.Log}, Batches: []*signedlog.Batch{b}}}))
	},
	"fetched from the leader": func(r *rig, b *signedlog.Batch) {
		r.follow(2)
		r.told = nil
		r.intake.catchUp(r.claims(0, b))
		for _, m := range r.relayed() {
			r.fromPeer(r.primary.relay(&message.Message{Batches: &message.Batches{Fetch: *m.Fetch, Batches: []*signedlog.Batch{b}}}))
		}
	},
}

// Each process has a ration of its own. If it could refuse its peers, it might stay half an hour behind one that had spent less.
func TestWhatAPeerHasLetInIsReadAtOnceAndThePrimaryPaysForIt(t *testing.T) {
	for name, bring := range byWayOfAPeer {
		r := newRig(t)
		if taken := r.junk(400, func(b *signedlog.Batch) { bring(r, b) }); taken != 400 {
			t.Errorf("%s: %d of 400 are read", name, taken)
		}
		if r.after(steady.Seldom - time.Second); r.junk(1, r.pushOne) != 0 {
			t.Errorf("%s: the primary has a second ration", name)
		}
		if r.after(time.Second); r.junk(2, r.pushOne) != 1 {
			t.Errorf("%s: the primary's debt does not end after just %v", name, steady.Seldom)
		}
	}
}

func TestOnlyAPrimaryWithABacklogKeepsItsSavings(t *testing.T) {
	for backlog, want := range map[bool]int{false: 10, true: 50} {
		r := newRig(t)
		var status message.Status
		if backlog {
			status.Holdings = holding(r.child(root))
		}
		if r.status(2, status); r.junk(50, r.pushOne) != want {
			t.Errorf("with a backlog: %v, it may begin %d chains", backlog, len(r.sub.data.Vector()))
		}
	}
}

func TestAPrimaryIsAskedForNothingBeyondItsRation(t *testing.T) {
	r := newRig(t)
	r.junk(400, r.pushOne)
	h := r.claims(0, r.child(root))
	ask := func() { r.intake.catchUp(h) }
	if r.fetches(ask) != 0 {
		t.Error("it is asked at once")
	}
	if r.after(steady.Seldom); r.fetches(ask) != 1 {
		t.Error("it is not asked later")
	}
}

func TestRepeatsDoNotUseUpThePrimarysRation(t *testing.T) {
	r := newRig(t)
	r.status(2, message.Status{})
	first := r.child(root)
	for range 2000 {
		r.push(first)
	}
	if r.junk(1, r.pushOne) != 1 {
		t.Error("a new batch is refused")
	}
}
