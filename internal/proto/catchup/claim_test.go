package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func ignore(*signedlog.Batch, signedlog.Outcome) {}

// tell passes on a peer's holding as a status does: only what has moved, if that will do.
func tell(s *Source, earlier, later message.Holding) {
	if moved, ok := Moved([]message.Holding{earlier}, []message.Holding{later}); !ok {
		s.Claim(later)
	} else if moved != nil {
		s.Move(moved[0])
	}
}

// The peer's log grows, and is put back to older states, while it is being listed and copied.
func TestASourceIsMatchedOnlyWithAllThatThePeerLastHeld(t *testing.T) {
	for seed, chains := range []int{3, 20, 20, 40, pageSize + 50} {
		dice, d := rand.New(rand.NewPCG(uint64(seed), 0)), disk.NewMemory()
		theirs, saved := open(t, d), d.Copy(0)
		source, told, id := &Source{Archive: open(t, disk.NewMemory())}, message.Holding{}, uint64(0)
		grow := func(inc int) {
			id++
			theirs.Add(child(theirs.Vector().Of(signedlog.Incarnation(inc)), id, 0))
		}
		for inc := range chains - 3 {
			grow(inc)
			source.Archive.Add(theirs.Batch(theirs.Vector()[inc]))
		}
		for range 60 {
			switch action := dice.IntN(10); {
			case action == 0 && chains < pageSize:
				d = saved.Copy(0)
				theirs = open(t, d)
			case action == 1:
				saved = d.Copy(0)
			case action < 7:
				for range 1 + dice.IntN(2)*20 {
					grow(dice.IntN(chains))
				}
			}
			tell(source, told, Holding(theirs))
			told = Holding(theirs)
			for fetches := 1 << dice.IntN(8); fetches > 0 && !source.Matched(); fetches-- {
				source.Take(plan.Start, Serve(theirs, *source.Pull(plan.Start).Fetch, MaxPortion).Batches, ignore)
				source.Reset()
			}
			lacked := slices.ContainsFunc(theirs.Vector(), func(h signedlog.Head) bool { return !source.Archive.Has(h) })
			if source.Matched() && (lacked || !slices.Equal(source.Claimed(), theirs.Vector())) {
				t.Fatalf("with %d chains it is matched, but lacks a batch: %v", chains, lacked)
			}
		}
	}
}

func TestOnlyWhatHasMovedIsToldAgain(t *testing.T) {
	was := message.Holding{Vector: signedlog.Vector{{Incarnation: 1, Seq: 1}}, Digest: &signedlog.Hash{1}}
	for name, tc := range map[string]struct {
		change func(*message.Holding)
		told   int
		ok     bool
	}{
		"nothing":        {func(*message.Holding) {}, 0, true},
		"the horizon":    {func(h *message.Holding) { h.Horizon++ }, 1, true},
		"an older chain": {func(h *message.Holding) { h.Digest = &signedlog.Hash{2} }, 1, true},
		"fewer chains":   {func(h *message.Holding) { h.Digest = nil }, 0, false},
		"another log":    {func(h *message.Holding) { h.Log.Office = true }, 0, false},
	} {
		now := was
		tc.change(&now)
		if moved, ok := Moved([]message.Holding{was}, []message.Holding{now}); len(moved) != tc.told || ok != tc.ok {
			t.Errorf("%s: %+v, %v", name, moved, ok)
		}
	}
}

// A query waits for a credible backup, so one that fails once must be able to earn that back.
func TestAPeerThatDeliversIsCredibleAgain(t *testing.T) {
	for name, chains := range map[string][]signedlog.Incarnation{"part of a chain": {1, 1, 1}, "one chain of two": {1, 2}} {
		theirs, source, now := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}, plan.Start
		for id, inc := range chains {
			theirs.Add(child(theirs.Vector().Of(inc), uint64(id), 0))
		}
		source.Claim(Holding(theirs))
		fetch := func(batches int) bool {
			now = now.Add(time.Second)
			reply := Serve(theirs, *source.Pull(now).Fetch, MaxPortion).Batches
			reply.Batches = reply.Batches[:batches]
			source.Take(now, reply, ignore)
			return source.Credible()
		}
		if fetch(0) || !fetch(1) {
			t.Errorf("%s: its credit does not follow its replies", name)
		}
	}
}

func TestOnlyTheReplyToItsOwnFetchIsTakenAndOnlyWhatIsAdmitted(t *testing.T) {
	theirs, admitted := open(t, disk.NewMemory()), false
	batch := theirs.Append(writer, 1, nil)
	source := Source{Archive: open(t, disk.NewMemory()), Admit: func(*signedlog.Batch) bool { return admitted }}
	source.Claim(Holding(theirs))
	reply := Serve(theirs, message.Fetch{After: signedlog.Head{Incarnation: 1}}, MaxPortion).Batches
	if source.Add(plan.Start, batch).Held() {
		t.Error("it took a batch that was not admitted")
	}
	admitted = true
	unasked := source.Take(plan.Start, reply, ignore)
	if source.Pull(plan.Start); unasked || source.Take(plan.Start, reply, ignore) || source.Pull(plan.Start) != nil {
		t.Error("it took a reply that it had not asked for, or asks twice at once")
	}
	if !source.Add(plan.Start, batch).New() {
		t.Error("it refused a batch that was admitted")
	}
	if admitted = false; !source.Add(plan.Start, batch).Held() || source.Pull(roster.Never-1) != nil {
		t.Error("it refuses or fetches what it holds")
	}
}

func TestAPartThatCannotBeginABatchIsDropped(t *testing.T) {
	theirs, source := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}
	theirs.Append(writer, 1, nil)
	for _, part := range []message.Batches{{Part: []byte("junk"), Whole: 4}, {Part: []byte("junk"), Whole: message.MaxMessage + 1}} {
		source.Claim(Holding(theirs))
		source.Reset()
		part.Fetch = *source.Pull(plan.Start).Fetch
		source.Take(plan.Start, &part, ignore)
		if source.Reset(); source.Pull(plan.Start).Fetch.Offset != 0 {
			t.Errorf("it goes on with %d bytes", part.Whole)
		}
	}
	offset := message.Fetch{After: signedlog.Head{Incarnation: 2}}
	large := theirs.Append(writer, 2, [][]byte{make([]byte, 3*leastPortion)})
	for _, offset.Offset = range []int{-1, len(large.Signed) + 1} {
		if reply := Serve(theirs, offset, MaxPortion).Batches; reply.Part != nil || len(reply.Batches) > 0 {
			t.Errorf("it serves from %d", offset.Offset)
		}
	}
}
