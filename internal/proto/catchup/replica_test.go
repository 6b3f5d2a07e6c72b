package catchup

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

var (
	authority = keys.Authority{}
	public    = authority.Public(roster.Span{Last: 1})
	writer    = authority.Storage(0).Signer
	plan, _   = roster.NewPlan(roster.DefaultConfig(1e15, 2))
)

func open(t *testing.T, d disk.Disk) *signedlog.Archive {
	a, err := signedlog.Open(plan, public, d, signedlog.Log{})
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// child signs a batch of about size bytes, which differs from its siblings by id.
func child(parent signedlog.Head, id uint64, size int) *signedlog.Batch {
	return signedlog.Sign(writer, signedlog.Contents{Parent: parent, Entries: [][]byte{binary.BigEndian.AppendUint64(make([]byte, size), id)}})
}

// copyAll fetches until the source is matched. An honest peer must stay credible all the way.
func copyAll(t *testing.T, s *Source, from *signedlog.Archive) {
	t.Helper()
	s.Claim(Holding(from))
	for fetches := 0; !s.Matched(); fetches++ {
		if fetches > 5000 || !s.Credible() {
			t.Fatalf("stuck after %d fetches", fetches)
		}
		s.Take(steady.Start, message.Storage, Serve(from, *s.Pull(steady.Start)), func(*signedlog.Batch, signedlog.Outcome) {})
	}
}

func TestCopiesOfAForkedLogConverge(t *testing.T) {
	for seed := range uint64(40) {
		dice := rand.New(rand.NewPCG(seed, 0))
		disks := []disk.Disk{disk.NewMemory(), disk.NewMemory()}
		copies, whole := []*signedlog.Archive{open(t, disks[0]), open(t, disks[1])}, open(t, disk.NewMemory())
		heads := []signedlog.Head{{Incarnation: 1}, {Incarnation: 2}}
		for id := range uint64(150) {
			// Mostly near the newest batch, so that branches grow long.
			parent := heads[max(0, len(heads)-1-dice.IntN(1<<dice.IntN(7)))]
			b := child(parent, id, dice.IntN(1<<dice.IntN(18)))
			held := false
			for _, c := range copies {
				held = dice.IntN(8) > 0 && c.Add(b).New() || held
			}
			if held {
				whole.Add(b)
				heads = append(heads, b.Head)
			}
		}
		if seed%2 == 0 {
			floor, _ := whole.Spent(heads[dice.IntN(len(heads)/4)], 1<<30, func(*signedlog.Batch) bool { return false })
			leave := signedlog.Horizon{Floor: signedlog.Vector{floor}}.Sign(authority.Signer())
			whole.Expire(leave)
			copies[0].Expire(leave)
		}
		copyAll(t, &Source{Archive: copies[0]}, copies[1])
		copies[1] = open(t, disk.NewMemory())
		copyAll(t, &Source{Archive: copies[1]}, open(t, disks[0]))
		for i, c := range copies {
			if !slices.Equal(c.Vector(), whole.Vector()) || len(slices.Collect(c.Since(nil))) != len(slices.Collect(whole.Since(nil))) {
				t.Fatalf("seed %d: copy %d has %d tips, want %d", seed, i, len(c.Vector()), len(whole.Vector()))
			}
		}
	}
}

func TestMessagesDoNotGrowWithTheLog(t *testing.T) {
	theirs := open(t, disk.NewMemory())
	for inc := range signedlog.Incarnation(2*pageSize + 1) {
		theirs.Append(writer, inc, nil)
	}
	source := &Source{Archive: open(t, disk.NewMemory())}
	copyAll(t, source, theirs)
	if !slices.Equal(source.Archive.Vector(), theirs.Vector()) || !slices.Equal(source.Claimed(), theirs.Vector()) {
		t.Fatalf("copied %d of %d chains", len(source.Archive.Vector()), len(theirs.Vector()))
	}
	source.Archive.Add(theirs.Append(writer, 7, nil))
	held := Holding(theirs)
	if source.Claim(held); len(held.Vector) > 16 || !source.Matched() {
		t.Fatalf("one more batch took %d tips to tell; matched: %v", len(held.Vector), source.Matched())
	}

	// The peer comes back with an old disk, and then has a rival that is not among its recent tips.
	old := open(t, disk.NewMemory())
	rival := child(signedlog.Head{Incarnation: 5}, 0, 0)
	old.Add(rival)
	for inc := range signedlog.Incarnation(40) {
		old.Append(writer, inc+10, nil)
	}
	copyAll(t, source, old)
	if !source.Archive.Has(rival.Head) || !slices.Equal(source.Claimed(), old.Vector()) {
		t.Fatalf("it is still thought to hold %d tips", len(source.Claimed()))
	}
}

func TestFalseTipIsRefutedAndHoldsUpNoOther(t *testing.T) {
	theirs := open(t, disk.NewMemory())
	for _, inc := range []signedlog.Incarnation{1, 3, 5} {
		theirs.Append(writer, inc, nil)
	}
	source, now := Source{Archive: open(t, disk.NewMemory())}, steady.Start
	source.Claim(message.Holding{Vector: theirs.Vector().With(signedlog.Head{Incarnation: 2, Seq: 9}).With(signedlog.Head{Incarnation: 4, Seq: 1})})
	for range 10 {
		now = now.Add(time.Second)
		source.Take(now, message.Storage, Serve(theirs, *source.Pull(now)), func(*signedlog.Batch, signedlog.Outcome) {})
	}
	if !slices.Equal(source.Archive.Vector(), theirs.Vector()) || source.Credible() {
		t.Errorf("copied %v; credible: %v", source.Archive.Vector(), source.Credible())
	}
}

func TestAWriterGetsItsRationAndNoMore(t *testing.T) {
	for name, newChains := range map[string]bool{"bytes": false, "chains": true} {
		ration := &Ration{PerSecond: 10 << 10, Saved: time.Minute}
		source, head, cost := Source{Archive: open(t, disk.NewMemory()), Ration: ration}, signedlog.Head{}, 0
		for second := range 60 {
			for range 10 {
				if newChains {
					head = signedlog.Head{Incarnation: head.Incarnation + 1}
				}
				if b := child(head, 0, 8<<10); source.Add(steady.Start.Add(time.Duration(second)*time.Second), message.Storage, b).New() {
					head, cost = b.Head, cost+Cost(b)
				}
			}
		}
		cost += tipCost * len(source.Archive.Vector())
		if allowed := 120 * ration.PerSecond; cost < allowed*9/10 || cost > allowed*11/10 {
			t.Errorf("%s: wrote %d of a ration of %d", name, cost, allowed)
		}
	}
}

func TestARationAllowsItsSavingsAndSuitsItsSensors(t *testing.T) {
	r, taken := Ration{PerSecond: 1, Saved: time.Minute}, 0
	for taken < 100 && r.Take(steady.Start, 1) {
		taken++
	}
	if taken != 61 {
		t.Errorf("it allows %d at once", taken)
	}
	dense := *plan
	dense.Sensors = []int{3000, 3000}
	if got := WriteRation(&dense, 0).PerSecond; got < 6000*report.MaxSize/30 {
		t.Errorf("6,000 sensors get %d bytes a second", got)
	}
}
