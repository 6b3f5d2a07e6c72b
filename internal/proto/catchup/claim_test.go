package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

func ignore(*signedlog.Batch, signedlog.Outcome) {}

// tell returns what a peer knows of a holding after a status, which has only what has moved, if that will do.
func tell(known, earlier, later message.Holding) message.Holding {
	if moved, ok := Moved([]message.Holding{earlier}, []message.Holding{later}); ok {
		return Advanced([]message.Holding{known}, moved)[0]
	}
	return later
}

// The peer's log grows, and is put back to older states, while it is being listed and copied.
func TestASourceIsMatchedOnlyWithAllThatThePeerLastHeld(t *testing.T) {
	for seed, chains := range []int{3, 20, 20, 40, pageSize + 50} {
		dice, d := rand.New(rand.NewPCG(uint64(seed), 0)), disk.NewMemory()
		theirs, saved := open(t, d), d.Copy(0)
		source, id := &Source{Archive: open(t, disk.NewMemory())}, uint64(0)
		var told, known message.Holding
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
			known, told = tell(known, told, Holding(theirs)), Holding(theirs)
			source.Claim(known)
			for fetches := 1 << dice.IntN(8); fetches > 0 && !source.Matched(); fetches-- {
				source.Take(steady.Start, message.Storage, Serve(theirs, *source.Pull(steady.Start)), ignore)
				source.Reset()
			}
			lacked := slices.ContainsFunc(theirs.Vector(), func(h signedlog.Head) bool { return !source.Archive.Has(h) })
			if source.Matched() && (lacked || !slices.Equal(source.Claimed(), theirs.Vector())) {
				t.Fatalf("with %d chains it is matched, but lacks a batch: %v", chains, lacked)
			}
		}
	}
}

// A query waits for a credible backup, so one that fails once must be able to earn that back.
func TestAPeerThatDeliversIsCredibleAgain(t *testing.T) {
	for name, chains := range map[string][]signedlog.Incarnation{"part of a chain": {1, 1, 1}, "one chain of two": {1, 2}} {
		theirs, source, now := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}, steady.Start
		for id, inc := range chains {
			theirs.Add(child(theirs.Vector().Of(inc), uint64(id), 0))
		}
		source.Claim(Holding(theirs))
		fetch := func(batches int) bool {
			now = now.Add(time.Second)
			reply := Serve(theirs, *source.Pull(now))
			reply.Batches = reply.Batches[:batches]
			source.Take(now, message.Storage, reply, ignore)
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
	reply := Serve(theirs, message.Fetch{After: signedlog.Head{Incarnation: 1}})
	if source.Add(steady.Start, message.Storage, batch).Held() {
		t.Error("it took a batch that was not admitted")
	}
	admitted = true
	unasked := source.Take(steady.Start, message.Storage, reply, ignore)
	if source.Pull(steady.Start); unasked || source.Take(steady.Start, message.Storage, reply, ignore) || source.Pull(steady.Start) != nil {
		t.Error("it took a reply that it had not asked for, or asks twice at once")
	}
	if !source.Add(steady.Start, message.Storage, batch).New() {
		t.Error("it refused a batch that was admitted")
	}
	if admitted = false; !source.Add(steady.Start, message.Storage, batch).Held() || source.Pull(steady.Never-1) != nil {
		t.Error("it refuses or fetches what it holds")
	}
}
