package control

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/fresh"
)

// answerProbe probes a node, and has it answer at once. Unless the status says otherwise, the node has not restarted.
func (r *rig) answerProbe(node int, s message.Status) fresh.Round {
	r.probes.probe(r.layout.node(node))
	round := r.probes.round
	r.tell(node, r.statusFor(r.sent[len(r.sent)-1].Probe, s))
	return round
}

// status is answerProbe for a status that has all the node's holdings.
func (r *rig) status(node int, s message.Status) fresh.Round {
	s.Whole = true
	return r.answerProbe(node, s)
}

func (r *rig) statusFor(p *message.Probe, s message.Status) message.Message {
	s.Serial, s.Now = p.Serial, r.now()
	if s.Whole {
		s.Incarnation = cmp.Or(s.Incarnation, live)
		s.Chain = cmp.Or(s.Chain, s.Incarnation)
	}
	return message.Message{Status: &s}
}

func isFetch(m *message.Message) bool { return m.Fetch != nil }

// The node's last status had version 5. If a later claim were passed over, a backup's batch could go unread.
func TestTheNewestStatusOfANodesLatestStartCounts(t *testing.T) {
	for name, tc := range map[string]struct {
		status message.Status
		counts bool
	}{
		"a later version":           {message.Status{Version: 6}, true},
		"an earlier version":        {message.Status{Version: 4, Whole: true}, false},
		"the same version, whole":   {message.Status{Version: 5, Whole: true}, true},
		"the same, from an earlier": {message.Status{Version: 5}, false},
		"a restart":                 {message.Status{Version: 1, Whole: true, Incarnation: 8}, true},
	} {
		r := newRig(t)
		r.status(1, message.Status{Version: 5, Holdings: []message.Holding{{Log: r.sub.data.Log}}})
		tc.status.Holdings = holding(r.child(root))
		if r.answerProbe(1, tc.status); r.sub.holders[1].data.Matched() == tc.counts {
			t.Errorf("%s: counts is not %v", name, tc.counts)
		}
	}
}

func TestANodeThatHasRestartedMustShowEverythingAgain(t *testing.T) {
	for _, incarnation := range []signedlog.Incarnation{live, 8} {
		s := newSealing(t)
		s.log(readingOf(21, 5))
		s.run(3)
		s.audit()
		s.status(2, message.Status{Incarnation: incarnation})
		_, safe := s.history.Catalog().Safe(segment.IntervalAt(s.Plan, 2, 5), s.history.Catalog().Arrivals(), s.steady())
		if from := s.audit()[0].From; safe != (incarnation == live) || (from < s.Plan.Start) == safe {
			t.Errorf("as start %d, its segment is safe: %v, and it is audited from %v", incarnation, safe, from)
		}
	}
}

func TestRequestsAreSentAgainOnlyIfTheyMayBeLost(t *testing.T) {
	for name, tc := range map[string]struct {
		mishap func(*rig, *message.Status)
		lost   bool
	}{
		"nothing happens": {func(*rig, *message.Status) {}, false},
		"it restarts":     {func(_ *rig, s *message.Status) { s.Incarnation = 8 }, true},
		"it was late":     {func(r *rig, _ *message.Status) { r.links.markDown(r.primary) }, false},
		"its link broke": {func(r *rig, _ *message.Status) {
			r.Disconnected(r.now(), r.primary.addr)
			r.Connected(r.now(), r.primary.addr)
		}, true},
		"a stranger's link broke": {func(r *rig, _ *message.Status) {
			r.Disconnected(r.now(), message.StorageAddr(99))
			r.Connected(r.now(), message.StorageAddr(99))
		}, false},
	} {
		r := newRig(t)
		s := message.Status{Holdings: holding(r.child(root), r.record(root))}
		r.status(2, s)
		for _, sub := range r.layout.subregions[1:3] {
			r.auditor.Audit(sub.view)
		}
		tc.mishap(r, &s)
		fetches := r.sends(isFetch, func() { r.status(2, s) })
		failed := 0
		for _, sub := range r.layout.subregions[1:3] {
			if r.beginsAudit(sub) {
				failed++
			}
		}
		if tc.lost && (fetches != 2 || failed != 1) || !tc.lost && fetches+failed > 0 {
			t.Errorf("%s: %d fetches go again, and %d inquiries fail", name, fetches, failed)
		}
	}
}

// The detector must not take a node's own outage for an attack.
func TestANodeHasFalteredOnceItWasDownRestartedOrInTrouble(t *testing.T) {
	for name, mishap := range map[string]func(*rig){
		"":           func(*rig) {},
		"down":       func(r *rig) { r.links.markDown(r.primary) },
		"restarted":  func(r *rig) { r.primary.incarnation++ },
		"in trouble": func(r *rig) { r.status(2, message.Status{Trouble: message.NoBackup}) },
	} {
		r := newRig(t)
		mishap(r)
		if r.status(2, message.Status{}); r.primary.faltered != (name != "") {
			t.Errorf("%q: faltered is %v", name, r.primary.faltered)
		}
	}
}

func TestAHolderIsFreshAsOfItsNewestWholeReplyThatHasBeenRead(t *testing.T) {
	const maxReplies = 32 // that a fresh.Reading keeps
	r := newRig(t)
	h, tip := r.sub.holders[1], root
	var batches []*signedlog.Batch
	var rounds []fresh.Round
	for version := range uint32(maxReplies + 5) {
		b := r.child(tip)
		batches, tip = append(batches, b), b.Head
		rounds = append(rounds, r.status(1, message.Status{Version: version + 1, Holdings: holding(b)}))
		r.after(100 * time.Millisecond)
	}
	h.lagging = true
	for i, b := range batches[:len(batches)-1] {
		// The replies past the limit stand in for each other.
		r.push(b)
		if want := rounds[min(i, maxReplies-2)]; h.reading.Round() != want || !h.lagging {
			t.Fatalf("after batch %d it is %d rounds from fresh, and lags: %v", i, int64(want-h.reading.Round()), h.lagging)
		}
	}
}

func TestAHolderThatCatchesUpWithARecentReplyLagsNoMore(t *testing.T) {
	r := newRig(t)
	h, first := r.sub.holders[1], r.child(root)
	r.status(1, message.Status{Version: 1, Holdings: holding(first)})
	r.after(time.Second)
	r.status(1, message.Status{Version: 2, Holdings: holding(r.child(first.Head))})
	h.lagging = true
	if r.push(first); h.lagging {
		t.Error("it does")
	}
}

func TestAReplyThatNamesOnlySomeTipsIsNoWordOnTheRest(t *testing.T) {
	for _, office := range []bool{false, true} {
		r := newRig(t)
		some := []message.Holding{{Log: signedlog.Log{Subregion: 2, Office: office}, Digest: &signedlog.Hash{1}}}
		b := r.child(root)
		full := r.status(1, message.Status{Holdings: holding(b)})
		for version := range uint32(2) {
			r.status(1, message.Status{Version: version + 1, Holdings: some})
		}
		r.push(b)
		if got := r.sub.holders[1].reading.Round(); got != full {
			t.Errorf("office: %v; the holder is fresh as of round %d, and its last whole reply was to %d", office, got, full)
		}
	}
}

func TestAQueryWaitsForAHolderThatIsBehindUntilItsDeadline(t *testing.T) {
	r, ready := newRig(t), false
	pending := r.Begin(r.now(), r.pressure(50, 50), func() { ready = true })
	for _, node := range []int{2, 3} {
		r.status(node, message.Status{})
	}
	r.status(1, message.Status{Holdings: holding(r.child(root))})
	r.links.deadline.Watch(r.steady().Add(-r.Plan.Deadline)) // as for another wait
	r.links.passDeadlines()
	early := ready
	r.after(r.Plan.Deadline + r.layout.node(1).probing.allowed())
	if r.links.passDeadlines(); early || !ready || pending.Answer().Label != api.Unavailable {
		t.Errorf("it is ready before: %v, and after: %v", early, ready)
	}
}

func TestNothingIsFetchedUntilTheClockHasBeenChecked(t *testing.T) {
	r := newRig(t)
	r.doubtClock(r.now())
	for node, want := range []int{0, 0, 1, 0} {
		s := message.Status{Holdings: holding(r.child(root))[:map[int]int{1: 1}[node]]}
		if got := r.sends(isFetch, func() { r.status(node, s) }); got != want {
			t.Errorf("the reply of node %d brings %d fetches", node, got)
		}
	}
}

func TestAPushThatComesBeforeItsParentHasTheParentFetched(t *testing.T) {
	r := newRig(t)
	first := r.child(root)
	second := r.child(first.Head)
	if r.sends(isFetch, func() { r.push(second) }) != 1 {
		t.Fatalf("it sends %+v", r.sent)
	}
	r.tell(2, message.Message{Batches: &message.Batches{Fetch: *r.sent[0].Fetch, Batches: []*signedlog.Batch{first, second}}})
	if to := r.pushedTo(); !r.sub.data.Has(second.Head) || !slices.Equal(to, []int{1, 1, 3, 3}) {
		t.Errorf("it holds %v, and pushes to %v", r.sub.data.Vector(), to)
	}
}

func TestOnlyAHoldersFetchIsServedAndOnlyWithinItsRation(t *testing.T) {
	r := newRig(t)
	r.logIn(2, make([]byte, 100<<10))
	fetch := message.Message{Fetch: &message.Fetch{Log: r.sub.data.Log, After: root}}
	served := func(from message.Addr) int {
		return r.sends(func(m *message.Message) bool { return m.Batches.Declined == message.Served }, func() {
			for range 200 {
				r.Receive(r.now(), from, &fetch)
			}
		})
	}
	for _, from := range []message.Addr{{Role: message.Radio, Index: 2}, {Role: message.Storage, Index: 99}, r.layout.node(0).addr} {
		if served(from) > 0 {
			t.Errorf("%v is served", from)
		}
	}
	if count := served(r.primary.addr); count == 0 || count == 200 {
		t.Errorf("the primary is served %d times", count)
	}
}

// A batch that must wait is not checked again, and its claim would hold the subregion unavailable.
func TestAForgedBatchIsDroppedUnread(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 4)
	forged := signedlog.Sign(r.signers[1].Signer, r.child(root).Contents)
	if r.push(forged); !r.sub.holders[0].data.Matched() {
		t.Error("it counts as a claim")
	}
}

func TestNoMessageIsActedOnUntilTwoNodesHaveToldOfRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(2)
	if r.push(r.child(root)); len(r.sub.data.Vector()) > 0 {
		t.Error("a push is")
	}
}

func TestOnlyWhatAPrimaryItselfBringsIsRationed(t *testing.T) {
	for name, tc := range map[string]struct {
		bring func(*rig, *signedlog.Batch)
		all   bool
	}{
		"its pushes":  {func(r *rig, b *signedlog.Batch) { r.push(b) }, false},
		"its replies": {func(r *rig, b *signedlog.Batch) { r.brings(2, b) }, false},
		"a backup's":  {func(r *rig, b *signedlog.Batch) { r.brings(1, b) }, true},
	} {
		r := newRig(t)
		r.sub.holders[0].data.Ration.Saved = 20 * time.Second
		for chain := range signedlog.Incarnation(9) {
			tc.bring(r, r.child(signedlog.Head{Incarnation: chain}))
		}
		if chains := len(r.sub.data.Vector()); chains == 0 || (chains == 9) != tc.all {
			t.Errorf("%s: it takes %d chains", name, chains)
		}
	}
}

func TestOnlyAPrimaryMayPushAndOnlyItsReadings(t *testing.T) {
	r := newRig(t)
	r.tell(1, message.Message{Push: r.child(root)})
	if r.push(r.record(root)); len(r.sub.data.Vector())+len(r.sub.office.Vector())+len(r.sent)+len(r.told) > 0 {
		t.Errorf("it holds %v and %v, or passes them on", r.sub.data.Vector(), r.sub.office.Vector())
	}
}

func TestAProcessDoesNotStartOnADamagedOrForeignDisk(t *testing.T) {
	junk := func(key ...byte) func(*Options) {
		return func(o *Options) { o.Disk.Write(disk.Change{Key: key, Value: []byte("junk")}) }
	}
	for name, harm := range map[string]func(*Options){
		"another network's": func(o *Options) { o.Plan.Start += 1e9 },
		"a log's tip":       junk('h', 0, 2, 0, 1),
		"an office log's":   junk('h', 0, 2, 1, 1),
		"the ledger":        junk('D', 0, 2),
		"the cursors":       junk(cursorsKey...),
		"the danger rules":  func(o *Options) { o.Plan.Danger = []api.Rule{{}} },
	} {
		o := newRig(t).Options
		harm(&o)
		if _, err := Open(o.Plan.Start, o); err == nil {
			t.Errorf("%s: it starts", name)
		}
	}
}

func TestAStartObeysRevocationsBeforeItReadsAndBeginsAtWhatItHasRead(t *testing.T) {
	r := newRig(t)
	r.allReport(50)
	if err := r.Revise(nil, revision.Change{RevokeSensor: &revision.Revocation{Sensor: 21, First: 60, Logged: map[int]signedlog.Vector{2: r.sub.data.Vector()}}}); err != nil {
		t.Fatal(err)
	}
	r.Tick(r.now())
	r.log(readingOf(21, 55))
	n, err := Open(r.now(), r.Options)
	if err != nil {
		t.Fatal(err)
	}
	if heard := n.ledger.Sensors(2, 0)[1].LastHeard; *heard != r.Plan.TimeOf(readingOf(21, 50).Slot).Stamp() {
		t.Errorf("the sensor was last heard at %v", heard)
	}
	if began := n.clock.Now(); began != r.ledger.Reported() || n.startup.Age() != 0 || n.schedule.checkpointAt <= n.clock.Steady() {
		t.Errorf("it begins at %v", began)
	}
}

func TestAQueryThatWaitsGetsAProbeOfItsOwnFromANodeThatHasComeBack(t *testing.T) {
	r := newRig(t)
	r.links.markDown(r.primary)
	r.probes.probe(r.primary)
	early := r.statusFor(r.sent[0].Probe, message.Status{})
	r.Begin(r.now(), r.pressure(50, 50), func() {})
	r.sent = nil
	r.tell(2, early)
	if len(r.sent) != 1 || r.sent[0].Probe == nil || r.sent[0].to != 2 {
		t.Errorf("it sends %+v", r.sent)
	}
}

func TestAReplyThatMovesTheClockOnIsNoOlderForThat(t *testing.T) {
	r := newRig(t)
	wall := r.now().Add(time.Hour)
	r.clock.Keeper, r.clock.steadyAt = clock.NewKeeper(wall, r.now(), len(r.layout.nodes), 1), wall
	r.probes.probe(r.primary)
	reply := r.statusFor(r.sent[0].Probe, message.Status{Version: 1, Whole: true, Holdings: holding(r.child(root))})
	reply.Status.Now = wall
	r.Receive(wall, r.primary.addr, &reply)
	if since := r.sub.holders[0].reading.BehindSince(); r.now() != wall || since != r.steady() {
		t.Errorf("it has been behind for %v", r.steady().Sub(since))
	}
}

func TestWaitsAllowForTheLongestRoundTrip(t *testing.T) {
	r := newRig(t)
	r.link(r.primary, 100*ms)
	if r.everyHeartbeat(); r.RoundTrip() != 100*ms {
		t.Errorf("they allow for %v", r.RoundTrip())
	}
}

func TestABackupThatDeliversOnlyUnderAnOldKeyIsNotWaitedForAtLength(t *testing.T) {
	for rekeyed, waited := range map[bool]bool{false: true, true: false} {
		r := newRevisedRig(t)
		if rekeyed {
			r.rekey()
		}
		r.agree(1, 3)
		first := r.child(root)
		h := r.claims(1, r.child(first.Head))
		r.deliver(h, first)
		h.lagging, h.stalled = true, stallPatience
		if !r.sub.data.Has(first.Head) || r.follower.holdsMore(h) != waited {
			t.Errorf("rekeyed: %v; waited for: %v", rekeyed, !waited)
		}
	}
}
