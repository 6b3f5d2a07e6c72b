package stream

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/peer"
)

func TestAnAnswerThatWasHeldUpGivesNoLabel(t *testing.T) {
	t.Parallel()
	h, fs := newHost()
	f := newIdleFeed(fs, standing(0, 0))
	f.labelled = true
	first := f.chunks.tail
	old := &api.Answer{Label: api.Complete, To: h.now.Add(-time.Minute).Stamp(), Subregions: []api.Part{{Label: api.Complete}}}
	if err := f.finish(round{Round: f.events.Begin(), answer: h.give(old)}); err != nil || first.isReady() {
		t.Errorf("it posted %s, %v", first.text, err)
	}
}

func TestOneClientCannotTakeEveryStreamsPlace(t *testing.T) {
	places := seats{limit: 16, byClient: map[admit.Client]int{}}
	fill := func(who admit.Client) (taken int) {
		for places.take(who) == nil {
			taken++
		}
		return taken
	}
	greedy := admit.Client{Name: "greedy"}
	if got := []int{fill(greedy), fill(admit.Client{Name: "other"}), fill(admit.Client{Name: "duty", Duty: true})}; !slices.Equal(got, []int{12, 2, 2}) {
		t.Errorf("they got %v places", got)
	}
	places.free(greedy)
	if fill(admit.Client{Name: "duty", Duty: true}) != 1 {
		t.Error("a place that was freed is not free")
	}
}

func TestAStreamIsRefusedByWhatItCostsOneShardAndNotByItsWidth(t *testing.T) {
	t.Parallel()
	_, s := newHost()
	q := must(s.Resolve(standing(0, subregions-1).Query))
	for ; s.Cost(&q) <= mostRoundCost; q.From = q.From.Add(-time.Hour) {
	}
	if s.costsTooMuch(q) {
		t.Errorf("%v of two shards is refused", q.To.Sub(q.From))
	}
	if q.From = q.From.Add(-2 * q.To.Sub(q.From)); !s.costsTooMuch(q) {
		t.Errorf("%v of two shards is not", q.To.Sub(q.From))
	}
}

func TestOtherShardsRowsAreCountedOnceForAllFeeds(t *testing.T) {
	b := borrowedSheets{owned: roster.Span{First: 0, Last: 3}, feeds: map[sheet.Sheet]int{}}
	of := func(subregion int, v roster.Value) sheet.Sheet {
		return sheet.New(subregion, 1, []sheet.Row{sheet.RowOf(0, 0, v, 0)})
	}
	first, second := []sheet.Sheet{of(3, 1), of(4, 1)}, []sheet.Sheet{of(4, 2)}
	for _, step := range []struct {
		before, after []sheet.Sheet
		counted       int
	}{{nil, first, 1}, {nil, first, 1}, {first, second, 2}, {first, nil, 1}, {second, nil, 0}} {
		if b.replace(step.before, step.after); b.bytes != step.counted*sheet.Bytes(second[0]) || len(b.feeds) != step.counted {
			t.Fatalf("%d bytes are counted for %d sheets", b.bytes, step.counted)
		}
	}
}

func TestAProcessDoesNotTakeItsOwnDelayForDistance(t *testing.T) {
	var trips recentLeast
	began := time.Now()
	for _, step := range []struct{ after, trip, want time.Duration }{
		{0, 0, 0}, {time.Second, time.Millisecond, time.Millisecond}, {spell / 2, time.Second, time.Millisecond},
		{spell + time.Minute, time.Second, time.Millisecond}, {2*spell + 2*time.Minute, time.Second, time.Second},
	} {
		if got := trips.note(began.Add(step.after), step.trip); got != step.want {
			t.Errorf("after %v it is %v, not %v", step.after, got, step.want)
		}
	}
}

func TestAStreamsRoundMayWaitForAnotherShardsDistantNode(t *testing.T) {
	t.Parallel()
	h, s := newHost()
	h.farTrip = time.Second

	// Only after a slow call may a round take as long as a query waits for that shard.
	longest := h.Patience() + peer.StorageTrips*time.Second - h.plan.Deadline
	f, distant := &feed{feeds: s}, subregions-1
	for _, c := range []struct {
		subregion int
		beyond    time.Duration
		slow      bool
		fresh     bool
	}{
		{distant, 2 * time.Second, false, true}, {distant, 3 * time.Second, false, false}, {0, 2 * time.Second, false, false},
		{distant, longest, true, true}, {distant, longest + time.Second, true, false}, {0, 2 * time.Second, true, false},
	} {
		h.slow = c.slow
		a := &api.Answer{To: s.Now().Add(-h.plan.Deadline - c.beyond).Stamp(), Subregions: []api.Part{{Subregion: c.subregion}}}
		if err := f.checkFresh(a); (err == nil) != c.fresh {
			t.Errorf("an answer about subregion %d that took %v beyond the deadline: %v", c.subregion, c.beyond, err)
		}
	}
}

func TestAProcessThatHangsDoesNotKeepItsStreamsAlive(t *testing.T) {
	t.Parallel()
	h, s := newHost()
	h.stuck = make(chan struct{})
	sent := make(chan struct{})
	go func() {
		(&feed{feeds: s, chunks: newChunks()}).showLife()
		close(sent)
	}()
	select {
	case <-sent:
		t.Error("a reader is told to wait for a process that is stuck")
	case <-time.After(200 * time.Millisecond):
	}
	close(h.stuck)
	<-sent
}
