package catchup

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/signedlog"
)

func TestAPortionSuitsItsLink(t *testing.T) {
	for _, link := range []struct {
		trip        time.Duration
		perSecond   int
		least, most int
	}{
		{time.Millisecond, 1 << 30, MaxPortion, MaxPortion},
		{40 * time.Millisecond, 10 << 17, MaxPortion, MaxPortion},
		{150 * time.Millisecond, 32_000, 2 << 10, 8 << 10},
		{600 * time.Millisecond, 64_000, 8 << 10, 24 << 10},
	} {
		var p Portion
		for range 30 {
			p.Took(link.trip+time.Duration(p.Bytes())*time.Second/time.Duration(link.perSecond), p.Bytes())
		}
		if p.Bytes() < link.least || p.Bytes() > link.most {
			t.Errorf("%d bytes for %+v", p.Bytes(), link)
		}
	}
}

func TestALargeBatchComesInParts(t *testing.T) {
	const limit = 1000
	theirs, source := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}
	tip := signedlog.Head{Incarnation: 1}
	for _, size := range []int{100, 20_000, 100, 5000} {
		b := child(tip, 0, size)
		theirs.Add(b)
		tip = b.Head
	}
	source.Claim(Holding(theirs))
	for fetches := 0; !source.Matched(); fetches++ {
		reply := Serve(theirs, *source.Pull(plan.Start).Fetch, limit).Batches
		if Size(reply) > 2*limit || fetches > 40 || !source.Credible() {
			t.Fatalf("fetch %d brings %d bytes", fetches, Size(reply))
		}
		source.Take(plan.Start, reply, func(*signedlog.Batch, signedlog.Outcome) {})
	}
}

func TestWhatHasMovedAddsUpToTheWhole(t *testing.T) {
	theirs, source := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}
	told := Holding(theirs)
	for step := range uint64(60) { // past the number of chains at which a Holding has a digest
		theirs.Add(child(theirs.Vector().Of(signedlog.Incarnation(1+step%(1+step/2))), step, 10))
		now := Holding(theirs)
		moved, ok := Moved([]message.Holding{told}, []message.Holding{now})
		if !ok || len(moved) != 1 || len(moved[0].Vector) != 1 {
			t.Fatalf("step %d: %v, %v", step, moved, ok)
		}
		source.Move(moved[0])
		if told = now; source.Listing() || !reflect.DeepEqual(source.Claimed(), theirs.Vector()) {
			t.Fatalf("step %d: the claim is %v", step, source.Claimed())
		}
	}
}

func TestAPortionFollowsTheQueueBehindItsLastReply(t *testing.T) {
	const trip, slack, usual = 400 * time.Millisecond, 200 * time.Millisecond, 16 << 10
	for _, tc := range []struct {
		queued      time.Duration
		bytes, want int
	}{
		{0, usual / 2, 2 * usual}, {0, usual/2 - 1, usual}, {slack/4 - 1, usual, 2 * usual}, {slack / 4, usual, usual * 9 / 8},
		{slack * 3 / 4, usual, usual}, {slack, usual, usual}, {slack + 1, 1, usual * 3 / 4}, {2 * message.Trip(trip).Resend(), 1, usual / 2},
	} {
		var p Portion
		if p.Took(2*trip, MaxPortion); p.Bytes() != leastPortion {
			t.Fatal("one slow reply shows the link to be wide")
		}
		p.Took(trip, 0)
		p.bytes = usual
		if p.Took(trip+tc.queued, tc.bytes); p.Bytes() != tc.want {
			t.Errorf("%+v: it is %d", tc, p.Bytes())
		}
	}
	var near Portion
	if near.Took(time.Millisecond, 0); near.Bytes() != MaxPortion {
		t.Error("a LAN must first prove itself")
	}
}

func TestARationAllowsItsSavingsButNoFasterThanItsPeak(t *testing.T) {
	for peak, want := range map[int]int{0: 61, 2: 9} {
		r, taken := Ration{PerSecond: 1, Saved: time.Minute, Peak: peak}, 0
		for taken < 100 && r.Take(plan.Start, 1) {
			taken++
		}
		if taken != want {
			t.Errorf("with a peak of %d, it allows %d at once", peak, taken)
		}
	}
	dense := *plan
	dense.Sensors = []int{3000, 3000}
	if got := WriteRation(&dense, 0).PerSecond; got < 6000*report.MaxSize/30 {
		t.Errorf("6,000 sensors get %d bytes a second", got)
	}
	if b := child(signedlog.Head{}, 0, 1000); Size(&message.Batches{Batches: []*signedlog.Batch{nil, b}}) != len(b.Signed) {
		t.Error("a reply's size is not its batches'")
	}
}

func TestAPortionTellsALostPacketFromAQueue(t *testing.T) {
	const trip = 600 * time.Millisecond
	after := func(late time.Duration) int {
		p := Portion{bytes: 32 << 10, quickest: trip}
		p.Took(trip+late, p.Bytes())
		return p.Bytes() >> 10
	}
	if queue, loss, jam := after(400*time.Millisecond), after(message.Trip(trip).Resend()), after(2*time.Second); queue != 24 || loss != 30 || jam != 16 {
		t.Errorf("%d KiB after a queue, %d after a loss, %d after a jam", queue, loss, jam)
	}
}

func TestAPortionThatHasOnlyMetQueuesDoesNotGrow(t *testing.T) {
	var p Portion
	for range 5 {
		p.Expect(message.Trip(150 * time.Millisecond))
		p.Took(time.Second, p.Bytes())
	}
	if p.Bytes() != leastPortion {
		t.Errorf("%d bytes", p.Bytes())
	}
}

func TestASourceSidestepsAChainThatAnotherIsFetching(t *testing.T) {
	theirs, source := open(t, disk.NewMemory()), Source{Archive: open(t, disk.NewMemory())}
	for _, chain := range []signedlog.Incarnation{1, 2} {
		theirs.Add(child(signedlog.Head{Incarnation: chain}, 0, 20_000))
	}
	source.Claim(Holding(theirs))
	is := func(taken signedlog.Incarnation) func(signedlog.Incarnation) bool {
		return func(chain signedlog.Incarnation) bool { return chain == taken }
	}
	if source.Sidestep(func(signedlog.Incarnation) bool { return true }) || !source.Sidestep(is(1)) {
		t.Fatal("only a chain that is free will do")
	}
	fetch := source.Pull(plan.Start).Fetch
	source.Take(plan.Start, Serve(theirs, *fetch, leastPortion).Batches, nil)
	if fetch.After.Incarnation != 2 || source.Chain() != 2 || source.Sidestep(is(2)) {
		t.Errorf("it fetched %+v, and must keep the part that came", fetch)
	}
}

func TestOneReplyThatSeemsTooQuickDoesNotKeepAPortionSmall(t *testing.T) {
	const trip = 600 * time.Millisecond
	var p Portion
	p.Took(30*time.Millisecond, 0)
	for range 3 {
		p.Expect(message.Trip(trip))
		p.Took(trip, p.Bytes())
	}
	if p.Bytes() != 8*leastPortion {
		t.Errorf("%d bytes", p.Bytes())
	}
}
