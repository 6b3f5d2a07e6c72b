package storage_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestANewStrayDoesNotWaitBehindABacklog(t *testing.T) {
	r := newRig(t)
	for batch := range 20 {
		var junk [][]byte
		for i := range 100 {
			forged := r.reading(self, 0)
			forged.Value = roster.Value(100*batch + i)
			junk = append(junk, r.seal(forged))
		}
		r.tell(message.Message{Push: r.batchOf(2, junk...)})
		r.sync()
	}
	genuine := r.seal(r.reading(self, 1))
	r.tell(message.Message{Push: r.batchOf(2, genuine)})
	if b := r.next(); b == nil || !slices.ContainsFunc(b.Entries, func(e []byte) bool { return slices.Equal(e, genuine) }) {
		t.Error("the next batch lacks the newest stray")
	}
}

func TestANewStrayPassesEvenTheTailOfABacklog(t *testing.T) {
	r := newRig(t)
	junk := r.strays(0, 500)
	for i := range junk {
		junk[i] = append(junk[i], make([]byte, 40)...)
	}
	r.tell(message.Message{Push: r.batchOf(2, junk...)})
	r.sync()
	r.next()
	if left := r.node.LongestQueue(); left == 0 {
		t.Fatal("no backlog is left")
	}
	genuine := r.seal(r.reading(self, 1))
	r.tell(message.Message{Push: r.batchOf(2, genuine)})
	if b := r.next(); b == nil || !slices.ContainsFunc(b.Entries, func(e []byte) bool { return slices.Equal(e, genuine) }) {
		t.Error("the next batch lacks the newest stray")
	}
}

// strays returns distinct reports of the node's own subregion.
func (r *rig) strays(first, count int) (entries [][]byte) {
	for i := range count {
		x := r.reading(self, 0)
		x.Period, x.Value = roster.Period((first+i)%100), roster.Value(-first-i)
		entries = append(entries, r.seal(x))
	}
	return entries
}

// fetched has the node fetch a batch that its leader offers.
func (r *rig) fetched(b *signedlog.Batch) {
	r.Helper()
	replies := r.tell(message.Message{Offer: []message.Holding{{Log: b.Log, Vector: signedlog.Vector{b.Head}}}})
	if len(replies) != 1 || replies[0].Fetch == nil {
		r.Fatalf("an offer brings %+v", replies)
	}
	r.tell(message.Message{Batches: &message.Batches{Fetch: *replies[0].Fetch, Batches: []*signedlog.Batch{b}}})
	r.sync()
}

func (r *rig) requireAll(logged, want [][]byte) {
	r.Helper()
	got := map[string]bool{}
	for _, entry := range logged {
		got[string(entry)] = true
	}
	if lacking := slices.DeleteFunc(slices.Clone(want), func(entry []byte) bool { return got[string(entry)] }); len(lacking) > 0 || len(logged) != len(want) {
		r.Errorf("it logged %d reports, and lacks %d of %d", len(logged), len(lacking), len(want))
	}
}

// A sensor that has a custody note may never send again.
func TestEveryStrayIsAdoptedOnceHoweverItCameAndWheneverTheNodeRestarts(t *testing.T) {
	const batches, each = 10, 500 // more than the queue holds
	for _, restartAfter := range []time.Duration{3 * time.Second, 12 * time.Second} {
		r := newRig(t)
		for i := range batches {
			if entries := r.strays(i*each, each); i == 0 {
				r.pushed(2, entries...)
			} else {
				r.fetched(r.batchOf(2, entries...))
			}
		}
		logged := r.idle(restartAfter)
		r.restart()
		r.requireAll(append(logged, r.idle(time.Minute)...), r.strays(0, batches*each))
	}
}

func TestStraysThatWerePushedDuringABacklogAreAllAdoptedInTheEnd(t *testing.T) {
	const batches, each = 10, 500
	r := newRig(t)
	for i := range batches {
		r.tell(message.Message{Push: r.batchOf(2, r.strays(i*each, each)...)})
	}
	r.requireAll(r.idle(time.Minute), r.strays(0, batches*each))
}

func TestTheStraysOfEveryBranchAreAdopted(t *testing.T) {
	const branches = 6 // their hashes put some before the branch that is read first, and some after
	for first := range 3 {
		r := newRig(t)
		var tips [branches]signedlog.Head
		for i := range 2 * branches {
			r.tips[2] = tips[i%branches]
			r.fetched(r.batchOf(2, r.strays(first+i, 1)...))
			tips[i%branches] = r.tips[2]
		}
		r.requireAll(r.idle(3*time.Second), r.strays(first, 2*branches))
	}
}

func TestAStrayWaitsWhileTheNodeCannotLog(t *testing.T) {
	r := newRig(t)
	for i := range 64 { // the disk syncs none of these
		r.log(r.reading(self, 1+i))
	}
	r.tell(message.Message{Push: r.batchOf(2, r.strays(0, 1)...)})
	r.wait(30 * time.Second)
	r.sync()
	r.requireAll(r.idle(3*time.Second), r.strays(0, 1))
}

func TestANeighboursForgeriesTakeOnlyAPartOfTheLogAndTheLink(t *testing.T) {
	// A burst crosses 256 kbit/s in a quarter of a second.
	const burst, most = 8 << 10, 20 << 10
	r := newRig(t)
	forged := r.strays(0, 500)
	for i := range forged {
		forged[i] = append(forged[i], make([]byte, 400)...)
	}
	r.fetched(r.batchOf(2, forged...))
	first := len(slices.Concat(r.idle(roster.BatchWait)...))
	if bytes := first + len(slices.Concat(r.idle(10*time.Second-roster.BatchWait)...)); first == 0 || first > burst || bytes < most/2 || bytes > most {
		t.Errorf("it adopts %d bytes at once, and %d in all", first, bytes)
	}
}

func TestOnlyReadingsOfANeighboursDataLogAreAdoptedLate(t *testing.T) {
	r := newRig(t)
	hurrying := r.reading(self, 1)
	hurrying.HasReading = false
	r.fetched(r.batchOf(2, r.seal(hurrying), r.strays(0, 1)[0][:14]))
	r.fetched(r.batchOf(self, r.strays(1, 1)...))
	office := signedlog.Contents{Log: signedlog.Log{Subregion: 2, Office: true}, Parent: signedlog.Head{Incarnation: 1}, Entries: r.strays(2, 1)}
	r.tell(message.Message{Push: signedlog.Sign(authority.Signer(), office)})
	r.requireAll(r.idle(3*time.Second), nil)
}

// Its sensor is still sending it, so its receipt was lost.
func TestAStrayThatIsPushedAgainGetsItsReceiptAgain(t *testing.T) {
	r := newRig(t)
	x := r.reading(self, 0)
	r.confirm(r.log(x))
	r.sent = nil
	r.pushed(2, r.seal(x))
	r.idle(roster.BatchWait)
	if r.count(func(s sent) bool { return s.Receipts != nil && s.Receipts.Peer == 2 && len(s.Receipts.List) == 1 }) != 1 {
		t.Error("it does not")
	}
}

// A disk of format 1 has no mark, and its node adopted as it went.
func TestAStartGoesBackOnlyAsFarAsItsMark(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"no mark": func(r *rig) { r.disk.Write(disk.Delete([]byte("Adopted"))); r.restart() },
		"a mark after the stray": func(r *rig) {
			r.idle(12 * time.Second)
			own := r.status().Holdings[1]
			r.tell(message.Message{Horizon: signedlog.Horizon{Log: own.Log, Floor: own.Vector, Time: r.now}.Sign(authority.Signer())})
		},
	} {
		r := newRig(t)
		r.pushed(2, r.strays(0, 1)...)
		before(r)
		r.pushed(2, r.strays(1, 1)...)
		r.restart()
		if logged := r.idle(3 * time.Second); !slices.EqualFunc(logged, r.strays(1, 1), slices.Equal) {
			t.Errorf("%s: it logs %d", name, len(logged))
		}
	}
}

func TestANodeDoesNotStartOnADamagedDisk(t *testing.T) {
	for name, change := range map[string]disk.Change{
		"an unreadable mark": {Key: []byte("Adopted"), Value: []byte("junk")},
		"too few marks":      {Key: []byte("Adopted"), Value: codec.Encode([]signedlog.Vector{nil})},
		"an unreadable tip":  {Key: []byte{'h', 0, self, 0, 1}, Value: []byte("junk")},
	} {
		r := newRig(t)
		if r.disk.Write(change); r.open(self) == nil {
			t.Errorf("it starts with %s", name)
		}
	}
}

func TestStraysWaitOnTheDiskAndNotInMemory(t *testing.T) {
	for _, rivals := range []bool{false, true} {
		r := newRig(t)
		r.pushed(2)
		r.pushed(2)
		for i := range 24 {
			if rivals {
				clear(r.tips)
			}
			r.tell(message.Message{Push: r.batchOf(2, r.strays(500*i, 500)...)})
		}
		if r.wait(2 * roster.BatchWait); r.node.LongestQueue() > 4096+500 {
			t.Errorf("rivals: %v; %d wait in one queue", rivals, r.node.LongestQueue())
		}
	}
}

func TestAnEndNodeStartsAgainAfterGrowthThatBecameVoid(t *testing.T) {
	const end = 6
	r := newRig(t)
	first := r.plan
	grown, err := first.Grown(roster.Growth{Subregions: 2, Sensors: 10, From: first.PeriodAt(r.now) + 2})
	if err != nil || len(grown.Held(end)) <= len(first.Held(end)) {
		t.Fatalf("the growth gives the node no more logs: %v", err)
	}
	r.become(end)
	for i, plan := range []*roster.Plan{grown, first, grown} {
		r.plan, r.now = plan, r.now+1
		if err := r.open(end); err != nil {
			t.Fatalf("start %d: %v", i, err)
		}
	}
}
