package control

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func TestAReplyThatNamesTooMuchIsNeitherKeptNorTakenForAnAnswer(t *testing.T) {
	r := newRig(t)
	node, first := r.layout.node(1), r.child(root)
	r.status(1, message.Status{Version: 5, Holdings: holding(first)})
	replied := node.replied
	var many []message.Holding
	for log := range 1000 {
		many = append(many, message.Holding{Log: signedlog.Log{Subregion: 100 + log}})
	}
	r.status(1, message.Status{Version: 6, Holdings: many})
	if len(node.holdings) != 1 || node.replied != replied || r.sub.holders[1].data.Matched() {
		t.Errorf("it keeps %d holdings, or has forgotten the claim before", len(node.holdings))
	}
	if r.status(1, message.Status{Version: 7}); node.replied == replied {
		t.Error("the next reply is refused too")
	}
}

func TestOnlyBatchesThatWereAskedForReachTheSignatures(t *testing.T) {
	r := newRig(t)
	first := r.child(root)
	reply := &message.Batches{Fetch: message.Fetch{Log: first.Log}, Batches: slices.Repeat([]*signedlog.Batch{first}, 30_000)}
	admitReply := func() *message.Message {
		return r.primary.admitFetched(r.unlockedSteady(r.now()), r.primary.admit(r.steady(), &message.Message{Batches: reply}).Batches)
	}
	if admitReply() != nil || r.layout.node(1).admit(r.steady(), &message.Message{Push: first}) != nil {
		t.Error("it lets in a reply to no fetch, or a backup's push")
	}
	r.intake.catchUp(r.claims(0, first))
	reply.Fetch = *r.sent[len(r.sent)-1].Fetch
	checked := 0
	for range 100 {
		checked += len(admitReply().Batches.Batches)
	}
	if checked == 0 || checked > 12*vainPerSecond {
		t.Errorf("it would check %d signatures at once", checked)
	}
	r.after(3 * time.Second)
	if r.tell(2, message.Message{Batches: reply}); !r.sub.data.Has(first.Head) {
		t.Error("the batch is refused for good")
	}
}

func TestABacklogOfHoursIsNotHeldUpAtTheDoor(t *testing.T) {
	r := newRig(t)
	all := []*signedlog.Batch{r.child(root)}
	for len(all) < 20*vainPerSecond {
		all = append(all, r.child(all[len(all)-1].Head))
	}
	h := r.claims(1, all[len(all)-1])
	r.intake.catchUp(h)
	for range len(all) / 500 {
		fetch := r.sent[slices.IndexFunc(r.sent, func(m sentMessage) bool { return m.Fetch != nil })].Fetch
		r.sent = nil
		r.tell(1, message.Message{Batches: &message.Batches{Fetch: *fetch, Batches: all[r.sub.data.Vector().Of(live).Seq:][:500]}})
	}
	if !h.data.Matched() {
		t.Errorf("it has read %d of %d batches", r.sub.data.Vector().Of(live).Seq, len(all))
	}
}

func TestTimeDoesNotCountAgainstABackupWhileItsPrimaryStirsTheLog(t *testing.T) {
	for chains, believed := range map[int]bool{1: false, 20: true} {
		r := newRig(t)
		h := r.sub.holders[1]
		h.claim([]message.Holding{{Log: r.sub.data.Log, Digest: &signedlog.Hash{1}}})
		h.noteReply(r.steady(), r.probes.nextRound())
		h.lagging = true
		for range time.Minute / heartbeat {
			for chain := range signedlog.Incarnation(chains) {
				r.sub.data.Append(r.signers[2].Signer, chain, nil)
			}
			r.after(heartbeat)
			r.follower.countStall(h)
		}
		if r.follower.holdsMore(h) != believed {
			t.Errorf("with %d chains moving, believed is not %v", chains, believed)
		}
	}
}

func TestAClaimThatIsWithdrawnBeforeEachHeartbeatIsCountedToo(t *testing.T) {
	r := newRig(t)
	for range 30 {
		h := r.claims(1, r.child(root))
		if r.after(2 * heartbeat); !r.follower.beginsToLag(h) {
			t.Fatal("it does not lag")
		}
		r.after(heartbeat / 2)
		if !r.follower.holdsMore(h) {
			return
		}
		h.claim(nil)
		r.intake.catchUp(h)
		r.follower.countStall(h)
	}
	t.Error("it is believed for ever")
}

// A node has lied, with a false version, and its leader has had the truth from it since.
func TestAFollowerDropsAClaimThatItsLeaderHasSeenWithdrawn(t *testing.T) {
	for name, liedIn := range map[string]uint32{"a higher version": 1 << 31, "the same version": 5} {
		r := newRig(t)
		node, leader := r.layout.node(1), r.peers.all[0]
		r.status(1, message.Status{Version: liedIn, Holdings: holding(r.record(root))})
		r.links.reroute(node, leader)
		if liedIn == 5 { // only a recount can show it, and under load a later ask stands for that one
			r.after(steady.Seldom)
			r.probes.probe(node)
			r.probes.probe(node)
		}
		ask := r.told[len(r.told)-1].Asks[0]
		reply := message.Status{Serial: ask.Serial, Version: 5, Whole: ask.Version != 5, Incarnation: live, Chain: live, Now: r.now()}
		r.Receive(r.now(), leader.addr, &message.Message{Replies: []message.Reply{{Node: 1, Status: reply}}})
		if claimed := r.sub.holders[1].office.Claimed(); len(claimed) > 0 {
			t.Errorf("%s: it is still taken to hold %v", name, claimed)
		}
	}
}
