package control

import (
	"cmp"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// status probes a node, and has it answer at once. Unless the status says otherwise, the node has not restarted.
func (r *rig) status(node int, s message.Status) (round uint64) {
	r.probes.probe(r.layout.node(node))
	s.Round, s.Now, s.Incarnation = r.probes.round, r.now(), cmp.Or(s.Incarnation, live)
	r.tell(node, message.Message{Status: &s})
	return s.Round
}

func holding(batches ...*signedlog.Batch) (all []message.Holding) {
	for _, b := range batches {
		all = append(all, message.Holding{Log: b.Log, Vector: signedlog.Vector{b.Head}})
	}
	return all
}

func isFetch(m *message.Message) bool { return m.Fetch != nil }

// The node's last status had version 5. If a later claim were passed over, a backup's batch could go unread.
func TestTheNewestStatusOfANodesLatestStartCounts(t *testing.T) {
	for name, tc := range map[string]struct {
		status message.Status
		counts bool
	}{
		"a later version":             {message.Status{Version: 6, Since: 5}, true},
		"an earlier version":          {message.Status{Version: 4}, false},
		"the same version, whole":     {message.Status{Version: 5}, true},
		"the same, from an earlier":   {message.Status{Version: 5, Since: 4}, false},
		"a restart":                   {message.Status{Version: 1, Incarnation: 8}, true},
		"a restart that tells a part": {message.Status{Version: 6, Since: 5, Incarnation: 8}, false},
	} {
		r := newRig(t)
		r.status(1, message.Status{Version: 5})
		tc.status.Holdings = holding(r.child(root))
		if r.status(1, tc.status); r.sub.holders[1].data.Matched() == tc.counts {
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
		_, safe := s.history.catalog.Safe(segment.IntervalAt(s.Plan, 2, 5), s.now())
		if from := s.audit()[0].From; safe != (incarnation == live) || (from < s.Plan.Start) == safe {
			t.Errorf("as start %d, its segment is safe: %v, and it is audited from %v", incarnation, safe, from)
		}
	}
}

func TestRequestsAreSentAgainOnlyIfTheyMayBeLost(t *testing.T) {
	late := func(r *rig) { r.links.markDown(r.primary) }
	broken := func(r *rig) { r.Disconnected(r.now(), 2); r.Disconnected(r.now(), 99) }
	for name, tc := range map[string]struct {
		far, restarts bool
		mishaps       []func(*rig)
		lost          bool
	}{
		"nothing happens":            {},
		"it restarts":                {restarts: true, lost: true},
		"it was late on a LAN":       {mishaps: []func(*rig){late}, lost: true},
		"it was late afar":           {far: true, mishaps: []func(*rig){late}},
		"its link broke afar":        {far: true, mishaps: []func(*rig){broken}, lost: true},
		"it was late after it broke": {far: true, mishaps: []func(*rig){broken, late}},
	} {
		r := newRig(t)
		answer := func(s message.Status) {
			r.probes.probe(r.primary)
			if s.Round, s.Now = r.probes.round, r.now(); tc.far {
				r.after(100 * time.Millisecond)
			}
			r.tell(2, message.Message{Status: &s})
		}
		record := signedlog.Sign(r.Authority.Signer(), signedlog.Contents{Log: r.sub.office.Log})
		s, failed := message.Status{Incarnation: live, Holdings: holding(r.child(root), record)}, 0
		answer(s)
		for _, mishap := range tc.mishaps {
			answer(s)
			mishap(r)
		}
		for _, sub := range r.layout.subregions[1:3] {
			r.auditor.auditWindow(sub, r.now()-1, r.now(), auditRows, func([]signedlog.Scope) { failed++ })
		}
		if tc.restarts {
			s.Incarnation++
		}
		if fetches := r.sends(isFetch, func() { answer(s) }); tc.lost && (fetches != 2 || failed != 1) || !tc.lost && fetches+failed > 0 {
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
	r := newRig(t)
	h, tip := r.sub.holders[1], root
	var batches []*signedlog.Batch
	var rounds []uint64
	for version := range uint64(maxReplies + 5) {
		b := r.child(tip)
		batches, tip = append(batches, b), b.Head
		rounds = append(rounds, r.status(1, message.Status{Version: version + 1, Holdings: holding(b)}))
		r.after(100 * time.Millisecond)
	}
	h.lagging = true
	for i, b := range batches[:len(batches)-1] {
		// The replies past the limit stand in for each other.
		r.push(2, b)
		if want := rounds[min(i, maxReplies-2)]; h.fresh != want || !h.lagging {
			t.Fatalf("after batch %d it is %d rounds from fresh, and lags: %v", i, int64(want-h.fresh), h.lagging)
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
	if r.push(2, first); h.lagging {
		t.Error("it does")
	}
}

func TestAReplyThatNamesOnlySomeTipsIsNoWordOnTheRest(t *testing.T) {
	for _, office := range []bool{false, true} {
		r := newRig(t)
		some := []message.Holding{{Log: signedlog.Log{Subregion: 2, Office: office}, Digest: &signedlog.Hash{1}}}
		b := r.child(root)
		r.status(1, message.Status{Holdings: holding(b)})
		for version := range uint64(2) {
			r.status(1, message.Status{Version: version + 1, Holdings: some})
		}
		r.push(2, b)
		if r.sub.holders[1].fresh != 0 {
			t.Errorf("office: %v; the holder is fresh", office)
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
	r.links.deadline.next = r.now() // as for another wait
	r.links.passDeadlines()
	early := ready
	r.after(r.Plan.Deadline)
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

func TestAnOrphanIsForgottenOnlyAfterAReplyToALaterProbe(t *testing.T) {
	r := newRig(t)
	orphan, h := r.child(signedlog.Head{Incarnation: live, Seq: 5}), r.sub.holders[1]
	for range maxOrphans + 1 {
		r.push(1, orphan)
	}
	r.status(1, message.Status{})
	early := h.orphans.any() && !h.orphans.overflowed
	r.after(1)
	if r.status(1, message.Status{}); !early || h.orphans.any() {
		t.Errorf("it is kept once: %v, or for good", early)
	}
}

func TestOnlyAHoldersFetchIsServedAndOnlyWithinItsRation(t *testing.T) {
	r := newRig(t)
	r.logIn(2, make([]byte, 100<<10))
	fetch := message.Message{Fetch: &message.Fetch{Log: r.sub.data.Log, After: root, Bytes: 1 << 20}}
	served := func(from message.Addr) int {
		return r.sends(func(*message.Message) bool { return true }, func() {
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

// An orphan is not checked again, and would hold its subregion unavailable.
func TestAForgedBatchIsDroppedUnread(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 4)
	forged := signedlog.Sign(r.signers[1].Signer, r.child(root).Contents)
	if r.push(1, forged); r.sub.holders[1].orphans.any() {
		t.Error("it waits as an orphan")
	}
}

func TestNoMessageIsActedOnUntilTwoNodesHaveToldOfRevisions(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(2)
	if r.push(2, r.child(root)); len(r.sub.data.Vector()) > 0 {
		t.Error("a push is")
	}
}

func TestOnlyAPrimarysOwnPushesAreRationed(t *testing.T) {
	for from, all := range map[int]bool{1: true, 2: false} {
		r := newRig(t)
		for chain := range signedlog.Incarnation(5) {
			r.push(from, r.child(signedlog.Head{Incarnation: chain}))
		}
		if (len(r.sub.data.Vector()) == 5) != all {
			t.Errorf("it takes %d chains from storage %d", len(r.sub.data.Vector()), from)
		}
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
	if began := n.startup.began; began != r.ledger.Reported() || n.clock.Now() != began || n.schedule.checkpointAt <= began {
		t.Errorf("it begins at %v", began)
	}
}

func TestAQueryThatWaitsGetsAProbeOfItsOwnFromANodeThatHasComeBack(t *testing.T) {
	r := newRig(t)
	r.links.markDown(r.primary)
	r.probes.probe(r.primary)
	early := message.Status{Round: r.probes.round, Incarnation: live, Now: r.now()}
	r.Begin(r.now(), r.pressure(50, 50), func() {})
	r.sent = nil
	r.tell(2, message.Message{Status: &early})
	if len(r.sent) != 1 || r.sent[0].Probe == nil || r.sent[0].to != 2 {
		t.Errorf("it sends %+v", r.sent)
	}
}

func TestAReplyThatMovesTheClockOnIsNoOlderForThat(t *testing.T) {
	r := newRig(t)
	wall := r.now().Add(time.Hour)
	r.clock.Keeper = clock.NewKeeper(wall, r.now(), len(r.layout.nodes), 1)
	r.probes.probe(r.primary)
	r.Receive(wall, r.primary.addr, &message.Message{Status: &message.Status{Round: r.probes.round, Incarnation: live, Now: wall, Holdings: holding(r.child(root))}})
	if since := r.sub.holders[0].behindSince; r.now() != wall || since != wall {
		t.Errorf("it has been behind for %v", r.now().Sub(since))
	}
}

func TestWaitsAllowForTheLongestRoundTrip(t *testing.T) {
	r := newRig(t)
	r.link(r.primary, 0)
	if r.everyHeartbeat(); r.RoundTrip() != r.primary.trip() {
		t.Errorf("they allow for %v", r.RoundTrip())
	}
}

func TestOrphansHoldUpNothingOnceTheyHaveComeAnotherWay(t *testing.T) {
	r := newRevisedRig(t)
	r.agree(0, 2)
	var batches []*signedlog.Batch
	for tip := root; len(batches) < 2*maxOrphans; tip = batches[len(batches)-1].Head {
		batches = append(batches, r.child(tip))
	}
	backup, last := r.sub.holders[1], len(batches)-1
	r.push(1, batches...) // it has not told of its revisions, so they wait
	r.push(2, batches[:last]...)
	early := backup.orphans.any()
	if r.push(2, batches[last]); !early || backup.orphans.any() {
		t.Errorf("they count while one is unread: %v, or for good", early)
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
