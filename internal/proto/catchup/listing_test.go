package catchup

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// manyChains returns two copies of a log that has more chains than a Holding names.
func manyChains(t *testing.T) (theirs *signedlog.Archive, source *Source) {
	theirs, source = open(t, disk.NewMemory()), &Source{Archive: open(t, disk.NewMemory())}
	for inc := range signedlog.Incarnation(40) {
		source.Archive.Add(theirs.Append(writer, inc, nil))
	}
	return theirs, source
}

func TestAFirstPageOfOneListingDoesNotStandForTheNext(t *testing.T) {
	for _, askedAgain := range []bool{false, true} {
		theirs, source := manyChains(t)
		source.Claim(Holding(theirs))
		late := Serve(theirs, *source.Pull(steady.Start))
		source.Claim(message.Holding{Vector: theirs.Vector(), Digest: new(theirs.Vector().Digest())})
		unnamed := theirs.Append(writer, 0, nil)
		for inc := range signedlog.Incarnation(20) {
			source.Archive.Add(theirs.Append(writer, 1+inc, nil))
		}
		if source.Claim(Holding(theirs)); askedAgain {
			source.Reset()
			source.Pull(steady.Start)
		}
		if source.Take(steady.Start, message.Storage, late, ignore); source.Matched() {
			t.Fatal("the peer is matched by a page from before its latest word")
		}
		source.Reset()
		if copyAll(t, source, theirs); !source.Archive.Has(unnamed.Head) {
			t.Error("the batch that only a listing shows was never fetched")
		}
	}
}

func TestWhatAListingShowedIsFetchedThoughItMustBeginAgain(t *testing.T) {
	theirs, source := manyChains(t)
	unnamed := theirs.Append(writer, 0, nil)
	for range 5 {
		var reply *message.Batches
		for range 2 { // the log moves on while each reply is on its way
			for inc := range signedlog.Incarnation(20) {
				source.Archive.Add(theirs.Append(writer, 1+inc, nil))
			}
			if source.Claim(Holding(theirs)); reply == nil {
				reply = Serve(theirs, *source.Pull(steady.Start))
			}
		}
		source.Take(steady.Start, message.Storage, reply, ignore)
	}
	if !source.Archive.Has(unnamed.Head) {
		t.Error("it only lists")
	}
}

func TestAListingThatNeverEndsKeepsFewTipsAndIsNeverMatched(t *testing.T) {
	f := newFetching(t, nil)
	f.Archive.Expire(signedlog.Horizon{Floor: signedlog.Vector{{Incarnation: 1, Seq: 1 << 40}}}.Sign(authority.Signer()))
	f.Claim(message.Holding{Digest: &signedlog.Hash{1}})
	for range 20 {
		page := &message.Batches{Fetch: f.fetch()}
		for i := range uint64(pageSize) { // below the floor, so each counts as held
			page.Tips = append(page.Tips, signedlog.Head{Incarnation: 1, Seq: page.Fetch.After.Seq + 1 + i})
		}
		if f.Take(f.now, message.Storage, page, ignore); f.Matched() || len(f.Claimed()) > 3*pageSize {
			t.Fatalf("it keeps %d tips, and is matched: %v", len(f.Claimed()), f.Matched())
		}
	}
}

func TestAPageAtSecondHandCountsOnlyIfItHasTheDigest(t *testing.T) {
	theirs, source := manyChains(t)
	leader := &Source{Archive: source.Archive}
	leader.Claim(message.Holding{Vector: theirs.Vector()})
	theirs.Append(writer, 0, nil)
	for _, current := range []bool{false, true} {
		if source.Claim(message.Holding{Digest: new(theirs.Vector().Digest())}); current {
			leader.Claim(message.Holding{Vector: theirs.Vector()})
		}
		source.Reset()
		fetch := source.Pull(steady.Start)
		source.Secondhand()
		if source.Take(steady.Start, message.Control, leader.ServeClaim(*fetch), ignore); source.Matched() || source.Listing() == current {
			t.Errorf("the leader is current: %v; matched: %v; listing: %v", current, source.Matched(), source.Listing())
		}
	}
}

func TestAPeerWithThisCopysDigestNeedsNoListing(t *testing.T) {
	theirs, source := manyChains(t)
	for _, same := range []bool{true, false} {
		source.Claim(message.Holding{Digest: new(theirs.Vector().Digest())})
		if source.Recognise(); source.Matched() != same {
			t.Errorf("the logs are the same: %v; matched: %v", same, source.Matched())
		}
		theirs.Append(writer, 0, nil)
	}
}

// Three of a node's neighbours begin, fork and move as many chains as they like.
func TestWhatHasMovedFitsAPacketAndHidesNothing(t *testing.T) {
	dice, id := rand.New(rand.NewPCG(1, 0)), uint64(0)
	var theirs [3]*signedlog.Archive
	var sources [3]*Source
	describe := func() (all []message.Holding) {
		for i, a := range theirs {
			all = append(all, Holding(a))
			all[i].Log.Subregion = i
		}
		return all
	}
	for i := range theirs {
		theirs[i], sources[i] = open(t, disk.NewMemory()), &Source{Archive: open(t, disk.NewMemory())}
	}
	told := describe()
	known := told
	for step := range 60 {
		for _, a := range theirs {
			if step < 3 { // as many as a holding names, all at once
				for inc := range signedlog.Incarnation(signedlog.MaxRecent) {
					a.Add(child(a.Vector().Of(math.MaxUint64-inc), 0, 0))
				}
				continue
			}
			for range dice.IntN(1 << dice.IntN(6)) {
				parent := a.Vector().Of(signedlog.Incarnation(math.MaxUint64 - dice.Uint64N(uint64(2+step/2))))
				if dice.IntN(4) == 0 {
					parent = signedlog.Head{Incarnation: parent.Incarnation}
				}
				id++
				a.Add(child(parent, id, 0))
			}
		}
		now := describe()
		moved, ok := Brief(told, now)
		if size := len(message.Encode(&message.Message{Status: &message.Status{Holdings: moved}})); !ok || size > 1150 {
			t.Fatalf("step %d: the reply has %d bytes, or is whole: %v", step, size, !ok)
		}
		if !(&message.Message{Status: &message.Status{Holdings: now}}).Bounded() {
			t.Fatalf("step %d: a whole reply would be refused", step)
		}
		told, known = now, Advanced(known, moved)
		for i, s := range sources {
			for s.Claim(known[i]); !s.Matched(); s.Reset() {
				s.Take(steady.Start, message.Storage, Serve(theirs[i], *s.Pull(steady.Start)), ignore)
			}
			if !slices.Equal(s.Archive.Vector(), theirs[i].Vector()) {
				t.Fatalf("step %d: log %d is matched, but not copied", step, i)
			}
		}
	}
}
