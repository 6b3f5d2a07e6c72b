package control

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// fromPeer delivers a message from control 1.
func (r *rig) fromPeer(m *message.Message) { r.Receive(r.now(), message.ControlAddr(1), m) }

// follow has control 1 say that it leads some nodes.
func (r *rig) follow(nodes ...int) {
	said := &message.Leading{Ready: true, Nodes: []byte{0}}
	for _, node := range nodes {
		said.Nodes[0] |= 1 << node
	}
	r.peers.me.said = message.Leading{}
	r.fromPeer(&message.Message{Leading: said})
	r.sent, r.told = nil, nil
}

// relayed removes and returns what has gone to peers for, or from, storage nodes.
func (r *rig) relayed() (all []*message.Message) {
	for _, m := range r.told {
		if m.Relay != nil {
			all = append(all, m.Relay.Message)
		}
	}
	r.told = nil
	return all
}

// The rig is control 1 of three, and storage 2 is bit 2.
func TestWhoLeadsANode(t *testing.T) {
	const itself = -1
	leads, starts, idles := message.Leading{Ready: true, Nodes: []byte{4}}, message.Leading{Nodes: []byte{4}}, message.Leading{Ready: true, Nodes: []byte{3}}
	for name, tc := range map[string]struct {
		said   [3]message.Leading
		down   bool
		leader int
	}{
		"nobody does":                     {[3]message.Leading{idles, idles, {}}, false, itself},
		"a later peer does":               {[3]message.Leading{idles, idles, leads}, false, 2},
		"both peers do":                   {[3]message.Leading{leads, idles, leads}, false, 0},
		"it and an earlier peer":          {[3]message.Leading{leads, leads, idles}, false, 0},
		"it and a later peer":             {[3]message.Leading{idles, leads, leads}, false, itself},
		"the earlier is catching up":      {[3]message.Leading{starts, idles, leads}, false, 2},
		"it is catching up itself":        {[3]message.Leading{idles, starts, leads}, false, 2},
		"only one that is catching up":    {[3]message.Leading{starts, idles, idles}, false, itself},
		"the same, and it has lost touch": {[3]message.Leading{starts, idles, idles}, true, 0},
	} {
		r := newRig(t, func(c *roster.Config) { c.Replicas = 3 })
		o := r.Options
		o.Index = 1
		r.open(o)
		r.primary.down = tc.down
		for i, p := range []*peer{r.peers.all[0], &r.peers.me, r.peers.all[1]} {
			r.peers.hear(p, tc.said[i])
		}
		if leader := r.primary.leader; (leader == nil) != (tc.leader == itself) || leader != nil && leader.addr.Index != tc.leader {
			t.Errorf("%s: it follows %+v", name, leader)
		}
	}
}

func TestALeaderIsLeftOnceItIsGoneButNotBecauseThisProcessWasHeldUp(t *testing.T) {
	for name, tc := range map[string]struct {
		then func(*rig)
		left bool
	}{
		"a short silence":       {func(r *rig) { r.peers.tick(); r.tick(silentAfter - tellEvery) }, false},
		"a long one":            {func(r *rig) { r.peers.tick(); r.tick(silentAfter) }, true},
		"this process is stuck": {func(r *rig) { r.peers.tick(); r.after(time.Second); r.peers.tick() }, false},
		"its link breaks":       {func(r *rig) { r.Disconnected(r.now(), message.ControlAddr(1)) }, true},
		"it has lost the node":  {func(r *rig) { r.fromPeer(&message.Message{Leading: &message.Leading{Ready: true}}) }, true},
	} {
		r := newRig(t)
		r.follow(2)
		tc.then(r)
		if probed := slices.ContainsFunc(r.sent, func(m sentMessage) bool { return m.to == 2 && m.Probe != nil }); probed != tc.left {
			t.Errorf("%s: it probes the node itself: %v", name, probed)
		}
	}
}

func TestAFollowersProbeIsAnsweredOnlyFromOneThatLeftLater(t *testing.T) {
	r := newRig(t)
	claim := holding(r.log())
	r.probes.probe(r.primary)
	r.askedFor(2, message.Probe{Serial: 77, Version: 4})
	r.after(usualSpacing)
	r.probes.tick()
	earlier, later := r.sent[0].Probe, r.sent[1].Probe
	if r.tell(2, r.statusFor(earlier, message.Status{Version: 5, Whole: true, Holdings: claim})); len(r.replies()) > 0 {
		t.Fatal("it is answered from an earlier one")
	}
	// The node has nothing new to tell the leader, but the follower lacks version 5.
	r.tell(2, r.statusFor(later, message.Status{Version: 5, Trouble: message.RadioQuiet}))
	if s := r.replies()[0][0]; s.Serial != 77 || !s.Whole || s.Chain != live || s.Trouble != message.RadioQuiet || !slices.Equal(s.Holdings[0].Vector, claim[0].Vector) {
		t.Errorf("the follower is told %+v", s)
	}

	r.askedFor(2, message.Probe{Serial: 78, Version: 5, Lazy: true})
	r.after(heartbeat / 2)
	if r.probes.tick(); len(r.sent) != 2 {
		t.Error("a probe for which no query waits causes another")
	}
	r.answerProbe(2, message.Status{Version: 5})
	if s := r.replies()[0][0]; s.Serial != 78 || s.Whole || s.Holdings != nil {
		t.Errorf("a follower that knows the version is told %+v", s)
	}
}

func TestANodeCannotSpeakAsAPeerOrForAnotherNode(t *testing.T) {
	r, ready := newRig(t), false
	r.Begin(r.now(), r.pressure(50, 50), func() { ready = true })
	r.replied(1, 2)
	i := slices.IndexFunc(r.sent, func(m sentMessage) bool { return m.to == 2 })
	reply := r.statusFor(r.sent[i].Probe, message.Status{})
	for _, m := range []*message.Message{r.primary.relay(&reply), &reply, {Audited: &message.Audited{Subregion: 2, To: r.now()}},
		{Leading: &message.Leading{Ready: true, Nodes: []byte{0xff}}}, {Probe: &message.Probe{}},
		{Replies: []message.Reply{{Node: 2, Status: *reply.Status}}}} {
		r.tell(1, *m)
	}
	if ready || r.auditor.Audited(r.sub.view) != 0 || r.primary.leader != nil {
		t.Errorf("the query is released: %v; audited to %v; led by %v", ready, r.auditor.Audited(r.sub.view), r.primary.leader)
	}
}

func TestALeaderNeverTellsAFollowerThatThereIsNothing(t *testing.T) {
	for name, tc := range map[string]struct {
		state func(*rig)
		want  message.Declined
	}{
		"it has the batch":       {func(r *rig) { r.log() }, message.Served},
		"it is fetching it":      {func(r *rig) { r.claims(1, r.child(root)) }, message.NotYet},
		"it knows of none":       {func(*rig) {}, message.AskHolder},
		"it has lost the holder": {func(r *rig) { r.claims(1, r.child(root)).node.down = true }, message.AskHolder},
	} {
		r := newRig(t)
		tc.state(r)
		r.fromPeer(r.layout.node(1).relay(&message.Message{Fetch: &message.Fetch{Log: r.sub.data.Log, After: root}}))
		if reply := r.relayed()[0].Batches; reply.Declined != tc.want || (len(reply.Batches) > 0) != (tc.want == message.Served) {
			t.Errorf("%s: it replies %+v", name, reply)
		}
	}
}

func TestAFollowerFetchesFromTheHolderOnlyWhatItsLeaderCannotSupply(t *testing.T) {
	for why, direct := range map[message.Declined]bool{message.NotYet: false, message.AskHolder: true} {
		r := newRig(t)
		r.follow(1)
		h := r.claims(1, r.child(root))
		r.intake.catchUp(h)
		r.fromPeer(h.node.relay(&message.Message{Batches: catchup.Decline(*r.relayed()[0].Fetch, why)}))
		r.after(heartbeat)
		if r.intake.catchUp(h); len(r.sent)+len(r.told) != 1 || (len(r.sent) == 1) != direct || !h.data.Credible() {
			t.Errorf("declined as %d, it sends %d to storage and %d to the leader, or lets the claim go", why, len(r.sent), len(r.told))
		}
	}
}

// A leader's own tips are not the holder's.
func TestAFollowerAsksTheHolderItselfToListItsTips(t *testing.T) {
	r := newRig(t)
	r.follow(1)
	h := r.sub.holders[1]
	h.claim([]message.Holding{{Log: r.sub.data.Log, Digest: &signedlog.Hash{1}}})
	if r.fetches(func() { r.intake.catchUp(h) }) != 1 || len(r.told) > 0 {
		t.Errorf("it sends %+v and %+v", r.sent, r.told)
	}
}

func TestAPeersAuditCountsOnlyWithItsRecordsAndByACheckedClock(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *message.Audited){
		"":                       func(*rig, *message.Audited) {},
		"a record is unread":     func(r *rig, m *message.Audited) { m.Records = signedlog.Vector{r.record(root).Head} },
		"the clock is unchecked": func(r *rig, _ *message.Audited) { r.doubtClock(r.now()) },
		"it is about another":    func(_ *rig, m *message.Audited) { m.Subregion = 99 },
	} {
		r := newRig(t)
		m, want := &message.Audited{Subregion: 2, To: r.now().Add(time.Second), Late: r.Plan.PeriodStart(7)}, r.now()
		if spoil(r, m); name != "" {
			want = 0
		}
		if r.fromPeer(&message.Message{Audited: m}); r.auditor.Audited(r.sub.view) != want {
			t.Errorf("%q: it is audited up to %v", name, r.auditor.Audited(r.sub.view))
		}
		// If it takes over, it goes back for the late reading that the peer had yet to ask about.
		if name == "" && r.audit()[0].From != m.Late-1 {
			t.Error("it does not go back")
		}
	}
}

func TestSharesAndReceiptsGoOnlyToANeighbourAndInTheSendersOwnName(t *testing.T) {
	shares := func(s, peer int) message.Message {
		return message.Message{Stored: &message.Stored{Log: signedlog.Log{Subregion: s}, Peer: peer}}
	}
	receipts := func(to, count int) message.Message {
		return message.Message{Receipts: &message.Receipts{Peer: to, List: make([]report.Receipt, count)}}
	}
	for name, tc := range map[string]struct {
		m  message.Message
		to []int
	}{
		"shares":                  {shares(2, 2), []int{2}},
		"in the other's name":     {shares(2, 3), []int{2}},
		"for its own log":         {shares(1, 1), nil},
		"for a log that it lacks": {shares(3, 3), nil},
		"receipts":                {receipts(3, signedlog.MaxEntries), []int{3}},
		"more than a batch has":   {receipts(3, signedlog.MaxEntries+1), nil},
		"to itself":               {receipts(1, 1), nil},
		"out of reach":            {receipts(4, 1), nil},
		"off the levee":           {receipts(-1, 1), nil},
	} {
		r := newRig(t)
		r.tell(1, tc.m)
		var to []int
		for _, m := range r.sent {
			if to = append(to, m.to); m.Stored != nil && m.Stored.Peer != 1 || m.Receipts != nil && m.Receipts.Peer != 1 {
				t.Errorf("%s: the sender is misnamed", name)
			}
		}
		if !slices.Equal(to, tc.to) {
			t.Errorf("%s: it goes to %v", name, to)
		}
	}
}

func TestANodeCannotHaveMuchPassedOn(t *testing.T) {
	const size = 8 << 10
	for name, m := range map[string]message.Message{
		"shares":          {Stored: &message.Stored{Log: signedlog.Log{Subregion: 2}, Shares: make([]keys.Tag, signedlog.MaxEntries)}},
		"receipts":        {Receipts: &message.Receipts{Peer: 2, List: make([]report.Receipt, signedlog.MaxEntries)}},
		"word of records": {Stored: &message.Stored{Log: signedlog.Log{Subregion: 2, Office: true}, Shares: make([]keys.Tag, size)}},
		"vitals":          {Vitals: &api.Vitals{Version: strings.Repeat("v", size)}},
		"false horizons":  {Horizon: make([]byte, size)},
	} {
		r, bytes := newRig(t), 0
		for range 200 {
			r.tell(1, m)
		}
		for _, passed := range slices.Concat(r.sent, r.told) {
			bytes += len(message.Encode(passed.Message))
		}
		if ration := catchup.WriteRation(r.Plan, 1).PerSecond; bytes > 2*ration*int(steady.Patience/time.Second) {
			t.Errorf("%s: %d bytes are passed on at once", name, bytes)
		}
	}
}

func TestAPrimaryIsAskedToLeaveItsChainOnlyIfNoReceiptCouldComeSoon(t *testing.T) {
	for name, tc := range map[string]struct {
		// behind is how many batches this process lacks, and then each backup; -1 is a backup that is down.
		behind [3]int
		asked  bool
	}{
		"a few are lost":         {[3]int{catchup.LongRun - 1, catchup.LongRun - 1, catchup.LongRun - 1}, false},
		"this process is behind": {[3]int{catchup.LongRun, 0, 0}, true},
		"one backup is":          {[3]int{0, catchup.LongRun, 0}, false},
		"both are":               {[3]int{0, catchup.LongRun, catchup.LongRun}, true},
		"the only one up is":     {[3]int{0, catchup.LongRun, -1}, true},
		"none is up":             {[3]int{0, -1, -1}, false},
	} {
		r := newRig(t)
		chain := []*signedlog.Batch{r.child(root)}
		for range catchup.LongRun + 1 {
			chain = append(chain, r.child(chain[len(chain)-1].Head))
		}
		newest := len(chain) - 1
		for _, b := range chain[:newest-tc.behind[0]] {
			r.sub.data.Add(b)
		}
		for rank := 1; rank < 3; rank++ {
			r.claims(rank, chain[newest-1-tc.behind[rank]]).node.down = tc.behind[rank] < 0
		}
		isLeave := func(m *message.Message) bool { return m.Leave != nil && *m.Leave == live }
		if sent := r.sends(isLeave, func() { r.push(chain[newest]) }); (sent == 1) != tc.asked {
			t.Errorf("%s: asked is not %v", name, tc.asked)
		}
	}
}

func TestAProcessStopsClaimingANodeHalfADeadlineBeforeItGivesUp(t *testing.T) {
	r := newRig(t)
	leads := func() bool {
		r.peers.tick()
		return r.peers.me.leads(r.primary)
	}
	unheard := leads()
	r.status(2, message.Status{})
	r.Begin(r.now(), r.pressure(50, 50), func() {})
	r.after(r.Plan.Deadline/2 - tellEvery)
	early := leads()
	if r.after(tellEvery + ms); unheard || !early || leads() {
		t.Errorf("it leads before any reply: %v, while one is a little late: %v, and then: %v", unheard, early, leads())
	}
}

func TestAFollowerThatLosesItsLeaderWaitsForNothingThatWentWithIt(t *testing.T) {
	r := newRig(t)
	r.follow(1, 2)
	r.Disconnected(r.now(), r.primary.addr)
	backup := r.claims(1, r.child(root))
	r.intake.catchUp(backup)
	early := r.primary.down
	r.follow()
	if fetches := r.fetches(func() { r.intake.catchUp(backup) }); early || !r.primary.down || fetches != 1 {
		t.Errorf("a node with no link is down before: %v, and after: %v; %d fetches go again", early, r.primary.down, fetches)
	}
}

// Two processes may each take the other for a node's leader, for a moment.
func TestNothingThatAPeerHasRelayedIsRelayedAgain(t *testing.T) {
	r := newRig(t)
	r.follow(1, 2, 3)
	r.fromPeer(r.primary.relay(&message.Message{Push: r.child(root)}))
	for _, m := range []*message.Message{{Probe: &message.Probe{}}, {Stored: &message.Stored{Log: r.sub.data.Log}},
		{Receipts: &message.Receipts{Peer: 2}}, {Vitals: &api.Vitals{}}} {
		r.fromPeer(r.layout.node(1).relay(m))
	}
	r.askedFor(1, message.Probe{})
	r.after(usualSpacing)
	if r.probes.tick(); len(r.sent)+len(r.told) > 0 || len(r.sub.data.Vector()) != 1 {
		t.Errorf("it sends %+v and %+v, and holds %v", r.sent, r.told, r.sub.data.Vector())
	}
}

func TestWhatALeaderPassesToItsPeers(t *testing.T) {
	r := newRig(t)
	pushed := r.child(root)
	for i, step := range []struct {
		do     func()
		passed int
	}{
		{func() { r.push(pushed) }, 1},
		{func() { r.push(pushed) }, 1}, // the last leader may not have passed it on
		{func() { r.brings(1, r.child(pushed.Head)) }, 1},
		{func() { r.tell(2, message.Message{Stored: &message.Stored{Log: r.sub.office.Log}}) }, 1},
		{func() { r.tell(2, message.Message{Vitals: &api.Vitals{}}) }, 1},
		{func() { r.Connected(r.now(), message.ControlAddr(1)) }, 1}, // the vitals again
		{func() { r.sub.repeats.Spend(r.steady(), 1<<30); r.push(pushed) }, 0},
	} {
		if step.do(); len(r.relayed()) != step.passed {
			t.Errorf("step %d: it does not pass on %d messages", i, step.passed)
		}
	}
}

func TestAFollowerPutsOffBatchesFromALeaderThatHasOtherRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 2)
	r.follow(2)
	b := r.child(root)
	for _, agreed := range []bool{false, true} {
		if r.fromPeer(r.primary.relay(&message.Message{Push: b})); r.sub.data.Has(b.Head) != agreed {
			t.Errorf("taken is not %v", agreed)
		}
		r.fromPeer(&message.Message{Revisions: &revision.Note{Digest: r.Revisions.State().Digest}})
	}
}

func TestAnAuditIsSharedWithItsRecordsAndWhatItLeftButNotByAWrongClock(t *testing.T) {
	r := newRig(t)
	shared := func() (all []*message.Audited) {
		for _, m := range r.told {
			if m.Audited != nil {
				all = append(all, m.Audited)
			}
		}
		return all
	}
	late := readingOf(21, 7)
	r.log(readingOf(21, 59))
	r.auditor.Audit(r.sub.view)
	r.log(late)
	r.answerAll(hideAll)
	want := message.Audited{Subregion: 2, To: r.now(), Late: r.Plan.TimeOf(late.Slot), Records: r.sub.office.Vector()[:1]}
	r.setClock(r.now().Add(r.Plan.Lag), time.Hour)
	r.auditor.Audit(r.sub.view)
	if asked := r.answerAll(); len(asked) == 0 || len(shared()) != 1 || !reflect.DeepEqual(*shared()[0], want) {
		t.Errorf("it tells of %d audits, the first as %+v", len(shared()), shared()[0])
	}
}

func TestAPeersRecordIsConfirmedOnlyOnceItIsOnThisDisk(t *testing.T) {
	r := newRig(t)
	r.fromPeer(&message.Message{Push: r.record(root)})
	early := len(r.told)
	if r.Synced(r.now(), r.office.Sync()); early > 0 || len(r.told) != 1 || !slices.Equal(r.pushedTo(), []int{1, 2, 3}) {
		t.Errorf("it says %d things before the sync and %d after, or leaves a holder out", early, len(r.told))
	}
}
