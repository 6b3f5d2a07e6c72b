package catchup

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// chain returns the first batches of a chain, or of a rival with another id.
func chain(parent signedlog.Head, id uint64, length int) (batches []*signedlog.Batch) {
	for range length {
		batches = append(batches, child(parent, id, 0))
		parent = batches[len(batches)-1].Head
	}
	return batches
}

var first = signedlog.Head{Incarnation: 1}

// fetching is a source whose peer is played by the test.
type fetching struct {
	Source
	now  steady.Time
	kept []*signedlog.Batch
}

func newFetching(t *testing.T, held []*signedlog.Batch, claimed ...*signedlog.Batch) *fetching {
	f := &fetching{Source: Source{Archive: open(t, disk.NewMemory())}, now: steady.Start}
	for _, b := range held {
		f.Archive.Add(b)
	}
	f.claim.tips = tipsOf(claimed...)
	return f
}

func tipsOf(batches ...*signedlog.Batch) (tips signedlog.Vector) {
	for _, b := range batches {
		tips = append(tips, b.Head)
	}
	return signedlog.Ordered(tips)
}

// fetch returns the next one.
func (f *fetching) fetch() message.Fetch {
	f.now = f.now.Add(steady.Timeout)
	return *f.Pull(f.now)
}

// answer replies to the next fetch, and reports whether that was progress.
func (f *fetching) answer(reply message.Batches) bool {
	reply.Fetch = f.fetch()
	return f.Take(f.now, message.Storage, &reply, func(b *signedlog.Batch, _ signedlog.Outcome) { f.kept = append(f.kept, b) })
}

func (f *fetching) bring(batches ...*signedlog.Batch) bool {
	return f.answer(message.Batches{Batches: batches})
}

func horizon(floor *signedlog.Batch) []byte {
	return signedlog.Horizon{Floor: tipsOf(floor)}.Sign(authority.Signer())
}

// A query waits for a credible backup, so only what brings the copy nearer to the claim may keep it so.
func TestOnlyWhatFollowsTheFetchIsProgress(t *testing.T) {
	all, rivals, other := chain(first, 0, 6), chain(first, 1, 2), chain(signedlog.Head{Incarnation: 2}, 0, 1)
	forged := signedlog.Sign(authority.Storage(1).Signer, all[2].Contents)
	for name, tc := range map[string]struct {
		reply    message.Batches
		kept     int
		progress bool
	}{
		"the next batches":        {message.Batches{Batches: all[2:4]}, 2, true},
		"nothing":                 {message.Batches{}, 0, false},
		"a nil":                   {message.Batches{Batches: []*signedlog.Batch{nil, all[2]}}, 0, false},
		"another chain":           {message.Batches{Batches: other}, 0, false},
		"an earlier rival":        {message.Batches{Batches: rivals}, 0, false},
		"one batch twice":         {message.Batches{Batches: []*signedlog.Batch{all[2], all[2], all[3]}}, 1, true},
		"a gap":                   {message.Batches{Batches: all[4:]}, 0, false},
		"a forgery":               {message.Batches{Batches: []*signedlog.Batch{forged}}, 0, false},
		"a horizon":               {message.Batches{Horizon: horizon(all[3])}, 0, true},
		"a forged horizon":        {message.Batches{Horizon: []byte("junk")}, 0, false},
		"a horizon and its batch": {message.Batches{Horizon: horizon(all[2]), Batches: all[2:4]}, 1, true},
	} {
		f := newFetching(t, all[:2], all[5])
		if progress := f.answer(tc.reply); progress != tc.progress || f.Credible() != tc.progress || len(f.kept) != tc.kept {
			t.Errorf("%s: progress is %v, credible %v, and it keeps %d", name, progress, f.Credible(), len(f.kept))
		}
	}
}

func TestARefutedPeerStaysSoUntilItBringsSomethingOrIsMatched(t *testing.T) {
	one, two, three := chain(first, 0, 1)[0], chain(signedlog.Head{Incarnation: 2}, 0, 1)[0], chain(signedlog.Head{Incarnation: 3}, 0, 1)[0]
	for _, refuted := range []bool{false, true} {
		f := newFetching(t, nil, one, two)
		f.refuted = refuted
		reply := &message.Batches{Fetch: f.fetch(), Batches: []*signedlog.Batch{one}}
		f.Archive.Add(one) // from another peer
		if f.Take(f.now, message.Storage, reply, ignore); f.Credible() == refuted {
			t.Errorf("a batch that was held changes its credit from %v", !refuted)
		}
		f.Archive.Add(two)
		matched := f.Credible()
		if f.Claim(message.Holding{Vector: tipsOf(three)}); matched || !f.Credible() {
			t.Error("it is credible with nothing to bring, or not with its next claim")
		}
	}
}

func TestAFetchStartsAtTheEndOfWhatIsHeldUnlessItSeeksAFork(t *testing.T) {
	all := chain(first, 0, 20)
	rivals := chain(all[9].Head, 1, 5)
	f := newFetching(t, nil, all[19])
	f.bring(all[:2]...)
	for _, b := range all[2:12] { // from another peer
		f.Archive.Add(b)
	}
	if after := f.fetch().After; after.Seq != 13 {
		t.Errorf("with 12 held, it fetches from %d", after.Seq)
	}

	f.Claim(message.Holding{Vector: tipsOf(rivals[4])})
	f.bring(rivals[2:]...)
	if after := f.fetch().After; after.Seq != 9 {
		t.Errorf("in search of the fork, it fetches from %d", after.Seq)
	}
	f.Archive.Expire(horizon(all[9]))
	if after := f.fetch().After; after.Seq != 11 {
		t.Errorf("with 10 expired, it fetches from %d", after.Seq)
	}

	// A walk towards one tip is of no use for an earlier one, or for another chain.
	for _, want := range []signedlog.Head{{Incarnation: 1, Seq: 11}, {Incarnation: 2, Seq: 30}} {
		f.next, f.stride = all[11].Head, 4
		f.Claim(message.Holding{Vector: signedlog.Vector{want}})
		if after := f.fetch().After; after.Incarnation != want.Incarnation || after.Seq > want.Seq {
			t.Errorf("for %v, it fetches from %v", want, after)
		}
	}
}

func TestAPeerThatWalksPastItsOwnTipIsRefuted(t *testing.T) {
	all := chain(first, 0, 4)
	f := newFetching(t, all)
	f.Claim(message.Holding{Vector: signedlog.Vector{{Incarnation: 1, Seq: 3}}})
	if f.bring(all[2:]...); f.Credible() {
		t.Error("it is credible")
	}
}

func TestWhatAPeerLacksAndHowFarItIsAhead(t *testing.T) {
	all := chain(first, 0, 19)
	for claimed, want := range map[int]struct{ lacks, far bool }{0: {true, false}, 1: {false, false}, 17: {false, false}, 18: {false, true}} {
		f := newFetching(t, all[:2], all[claimed])
		if f.Lacks(f.Archive.Vector()) != want.lacks || f.FarAhead() != want.far {
			t.Errorf("with %d against 2, it is not %+v", claimed+1, want)
		}
	}
}

func TestAFetchIsAwaitedUntilItsReplyAndOnlyNewBatchesAreRationed(t *testing.T) {
	all := chain(first, 0, 3)
	f := newFetching(t, all[:1], all[2])
	f.Ration = &Ration{PerSecond: 1}
	if f.Add(f.now, message.Storage, all[0]); !f.Ration.Left(f.now) {
		t.Error("a batch that was held is paid for")
	}
	f.fetch()
	if later := f.now.Add(time.Second); f.Awaited(later, time.Second) || !f.Awaited(later, time.Second+1) {
		t.Error("it is not awaited for just a second")
	}
	if f.bring(all[1]); f.Awaited(f.now, time.Hour) {
		t.Error("it is awaited after its reply")
	}
	if f.Add(f.now, message.Storage, all[2]).Held() {
		t.Error("a batch goes beyond the ration")
	}
	if !f.Add(f.now, message.Storage, all[1]).Held() {
		t.Error("a batch that is held is refused for want of ration")
	}
}

// tips returns some that no batch has.
func tips(from, count int) (v signedlog.Vector) {
	for i := range count {
		v = append(v, signedlog.Head{Incarnation: signedlog.Incarnation(from + i), Seq: 1, Hash: signedlog.Hash{byte(from + i), byte((from + i) >> 8)}})
	}
	return v
}

func TestAPeersLiesDoNotPileUp(t *testing.T) {
	f := newFetching(t, nil)
	for i := range 10 {
		f.Claim(message.Holding{Vector: tips(i*pageSize, pageSize), Digest: new(signedlog.Hash)})
		f.Expect(signedlog.Head{Incarnation: 1 << 40, Seq: 1})
		if want := (i%3 + 1) * pageSize; len(f.Claimed()) != want {
			t.Fatalf("after %d lies it claims %d tips", i+1, len(f.Claimed()))
		}
	}
	f.Claim(message.Holding{Vector: tips(1, 1)})
	if f.Expect(tips(2, 1)[0]); !slices.Equal(f.Claimed(), tips(1, 2)) {
		t.Errorf("after a whole claim and a push, it claims %d tips", len(f.Claimed()))
	}
}

func TestAListingGoesOnThroughChangesAndBeginsAgainOnlyIfItMissedOne(t *testing.T) {
	whole := tips(1, pageSize+5)
	for name, tc := range map[string]struct {
		digests []signedlog.Hash
		again   bool
	}{
		"it is true":                {[]signedlog.Hash{whole.Digest()}, false},
		"it has the change":         {[]signedlog.Hash{{1}, whole.Digest()}, false},
		"it lacks the change":       {[]signedlog.Hash{whole.Digest(), {1}}, true},
		"the digest is plain false": {[]signedlog.Hash{{1}}, false},
	} {
		f := newFetching(t, nil)
		f.Archive.Expire(signedlog.Horizon{Floor: whole}.Sign(authority.Signer())) // so that it holds them all
		f.Claim(message.Holding{Vector: tips(5000, 1), Digest: &tc.digests[0]})
		more := f.answer(message.Batches{Tips: whole[:pageSize]})
		for _, digest := range tc.digests[1:] {
			f.Claim(message.Holding{Digest: &digest})
		}
		if last := f.answer(message.Batches{Tips: whole[pageSize-2:]}); !more || last || !slices.Equal(f.Claimed(), whole) || f.Listing() != tc.again {
			t.Errorf("%s: it claims %d tips, and lists again: %v", name, len(f.Claimed()), f.Listing())
		}
	}
}

func TestAPageIsIgnoredOnceTheListingHasEnded(t *testing.T) {
	f := newFetching(t, nil)
	f.Claim(message.Holding{Digest: &signedlog.Hash{1}})
	page := &message.Batches{Fetch: f.fetch()}
	f.Claim(message.Holding{Vector: tips(1, 2), Digest: new(tips(1, 2).Digest())})
	if listing := f.Listing(); listing || f.Take(f.now, message.Storage, page, ignore) || len(f.Claimed()) != 2 {
		t.Errorf("it lists: %v, and claims %v", listing, f.Claimed())
	}
}

func TestALatePageOfAnEarlierListingIsIgnored(t *testing.T) {
	whole, f := tips(1, 2*pageSize), newFetching(t, nil)
	f.Claim(message.Holding{Digest: &signedlog.Hash{1}})
	f.claim.listed = whole[5]
	page := &message.Batches{Fetch: f.fetch()}
	f.Claim(message.Holding{})
	f.Claim(message.Holding{Digest: &signedlog.Hash{2}})
	if f.Take(f.now, message.Storage, page, ignore); f.Matched() {
		t.Error("the peer is matched with tips that were never listed")
	}
}

func TestAShortLogIsToldWithoutADigestAndServedWithoutAHorizon(t *testing.T) {
	all := chain(first, 0, 3)
	a := newFetching(t, all).Archive
	a.Expire(horizon(all[0]))
	if Holding(a).Digest != nil || Serve(a, message.Fetch{After: all[1].Head}).Horizon != nil {
		t.Error("it is not")
	}
}

func TestAFirstBatchWithAFalseParentIsNoSignOfAFork(t *testing.T) {
	b := child(signedlog.Head{Incarnation: 1, Hash: signedlog.Hash{1}}, 0, 0)
	if f := newFetching(t, nil, b); f.bring(b) || f.Credible() {
		t.Error("it keeps its peer credible")
	}
}

// A peer counts as a copy by what is left of its claim, so that must be only what it is known to hold.
func TestOnlyARefusedTipIsLetGoAndOnlyForTheHeldBatchBeforeIt(t *testing.T) {
	all := chain(first, 0, 4)
	others := []*signedlog.Batch{chain(signedlog.Head{Incarnation: 2}, 0, 1)[0], child(signedlog.Head{Incarnation: 3, Seq: 1}, 0, 0)}
	for _, tipAdmitted := range []bool{false, true} {
		f := newFetching(t, all[:1], append(others, all[3])...)
		f.Admit = func(b *signedlog.Batch) bool { return tipAdmitted && b == all[3] }
		f.bring(all[1])
		if after := f.fetch().After; after != all[1].Head {
			t.Errorf("after a refused batch it fetches from %v", after)
		}
		f.bring(all[2:]...)
		if tipAdmitted {
			if !f.barred.cutBack(f.Claimed()).Contains(all[3].Head) || f.Matched() {
				t.Errorf("a good tip is let go: it claims %v", f.barred.cutBack(f.Claimed()))
			}
			continue
		}
		for _, b := range others {
			f.bring(b)
		}
		if !f.Matched() || !slices.Equal(f.barred.cutBack(f.Claimed()), tipsOf(all[0])) {
			t.Errorf("it claims %v", f.barred.cutBack(f.Claimed()))
		}
	}
}

func TestAStemOfOneChainStandsForNoOther(t *testing.T) {
	all, orphan := chain(first, 0, 2), child(signedlog.Head{Incarnation: 2, Seq: 1}, 0, 0)
	f := newFetching(t, all[:1], all[1])
	f.Admit = func(*signedlog.Batch) bool { return false }
	f.bring(all[1])
	f.Claim(message.Holding{Vector: tipsOf(orphan)})
	if f.bring(orphan); len(f.barred.cutBack(f.Claimed())) > 0 {
		t.Errorf("it claims %v", f.barred.cutBack(f.Claimed()))
	}
	for chain := range signedlog.Incarnation(50) {
		b := child(signedlog.Head{Incarnation: 3 + chain}, 0, 0)
		f.Claim(message.Holding{Vector: tipsOf(b)})
		f.bring(b)
	}
	if len(f.barred.stems) > 4 {
		t.Errorf("it remembers %d refusals", len(f.barred.stems))
	}
}

func TestASourceSidestepsAChainThatAnotherIsFetching(t *testing.T) {
	all := chain(first, 0, 20)
	rivals, other := chain(all[9].Head, 1, 5), chain(signedlog.Head{Incarnation: 2}, 0, 1)
	isFirst := func(chain signedlog.Incarnation) bool { return chain == 1 }
	f := newFetching(t, all[:12], rivals[4], other[0])
	if f.Sidestep(func(signedlog.Incarnation) bool { return true }) || !f.Sidestep(isFirst) || f.fetch().After.Incarnation != 2 || f.Chain() != 2 {
		t.Error("it does not turn to just the chain that is free")
	}
	f = newFetching(t, all[:12], rivals[4], other[0])
	if f.bring(rivals[2:]...); f.Sidestep(isFirst) {
		t.Error("it leaves a search for a fork")
	}
}

func TestAFetchIsRepeatedOnlyAfterADeclineATimeoutOrABreak(t *testing.T) {
	decline := func(why message.Declined) func(*fetching, message.Fetch) {
		return func(f *fetching, asked message.Fetch) { f.Take(f.now, message.Storage, Decline(asked, why), ignore) }
	}
	for name, tc := range map[string]struct {
		then func(*fetching, message.Fetch)
		wait time.Duration
	}{
		"silence":        {func(*fetching, message.Fetch) {}, steady.Timeout},
		"not yet":        {decline(message.NotYet), steady.Moment},
		"ask the holder": {decline(message.AskHolder), 0},
		"a break":        {func(f *fetching, _ message.Fetch) { f.Reset() }, 0},
	} {
		f := newFetching(t, nil, chain(first, 0, 1)...)
		asked := f.fetch()
		if tc.then(f, asked); tc.wait > 0 && f.Pull(f.now.Add(tc.wait-1)) != nil {
			t.Errorf("%s: it asks again too soon", name)
		}
		if again := f.Pull(f.now.Add(tc.wait)); again == nil || *again != asked || !f.Credible() {
			t.Errorf("%s: it asks for %v, and the peer is credible: %v", name, again, f.Credible())
		}
	}
}

func TestTheParentsOfAPushedBatchAreFetchedBeforeABacklog(t *testing.T) {
	backlog, fresh := chain(first, 0, 30), chain(signedlog.Head{Incarnation: 2}, 0, 2)
	f := newFetching(t, nil, backlog[29])
	f.bring(backlog[:2]...)
	f.Expect(fresh[1].Head)
	if !f.bring(fresh...) || !f.bring(backlog[2:]...) || !f.Matched() {
		t.Errorf("it holds %v", f.Archive.Vector())
	}
}

// A reply to a probe can overtake pushes. A query relies on that reply once the claim is matched.
func TestALatePushTakesNothingFromAClaim(t *testing.T) {
	all := chain(first, 0, 4)
	f := newFetching(t, nil, all[3])
	f.Expect(all[1].Head)
	if f.bring(all[:2]...); f.Matched() {
		t.Error("two batches match a claim to four")
	}
	f = newFetching(t, nil, chain(first, 1, 1)...)
	f.Expect(all[1].Head)
	if f.bring(all[:2]...); f.Matched() {
		t.Error("a branch matches a claim to its rival")
	}
}

// A primary's reply to a probe leaves out the batches that no backup has.
func TestABatchThatIsNotReadyIsFetchedAgainThoughAReplyHasLeftItOut(t *testing.T) {
	b, f, left := chain(first, 0, 1)[0], newFetching(t, nil), stepsPerReply+1
	f.Prepare = func(_ *signedlog.Batch, most int) (int, bool) {
		done := min(most, left)
		left -= done
		return done, left == 0
	}
	f.Expect(b.Head)
	reply := &message.Batches{Fetch: f.fetch(), Batches: []*signedlog.Batch{b}}
	f.Claim(message.Holding{})
	if f.Take(f.now, message.Storage, reply, nil); f.Matched() {
		t.Fatal("the batch is forgotten")
	}
	if f.bring(b); !f.Archive.Has(b.Head) {
		t.Error("the next fetch does not add it")
	}
}

func TestAReplyTakesNoBatchOffTheClaimThatAnotherReplicaHasEntered(t *testing.T) {
	for name, passOn := range map[string]func(*fetching, *signedlog.Batch){
		"pushed":  func(f *fetching, b *signedlog.Batch) { f.Add(f.now, message.Control, b) },
		"fetched": func(f *fetching, b *signedlog.Batch) { f.TakePassedOn(f.now, []*signedlog.Batch{b}, nil) },
	} {
		for end, then := range map[string]func(*fetching, *signedlog.Batch){
			"it has come":            func(f *fetching, b *signedlog.Batch) { f.bring(b) },
			"it was asked in vain":   func(f *fetching, _ *signedlog.Batch) { f.bring() },
			"the node has restarted": func(f *fetching, _ *signedlog.Batch) { f.Forget() },
		} {
			b, f := chain(first, 0, 1)[0], newFetching(t, nil)
			f.Prepare = func(_ *signedlog.Batch, most int) (int, bool) { return most, false }
			passOn(f, b)
			if f.Claim(message.Holding{}); f.Matched() {
				t.Fatalf("a %s batch is forgotten", name)
			}
			f.Prepare = nil
			then(f, b)
			if f.Claim(message.Holding{}); !f.Matched() {
				t.Errorf("a %s batch is still claimed after %s", name, end)
			}
		}
	}
}
