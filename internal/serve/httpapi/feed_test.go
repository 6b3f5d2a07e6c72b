package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

// idleFeed is a feed that does not run, so that a test takes its steps.
type idleFeed struct {
	*feed
	unread *feedChunk
}

func newIdleFeed(s *Server, q api.StreamQuery) *idleFeed {
	f := newFeed(s.feeds, feedName{query: q.Values().Encode()}, q, must(s.resolve(q.Query)), (&call{}).detached(), must(gateOf(8, plenty).Enter(admit.Client{})))
	return &idleFeed{f, f.feedChunks.tail}
}

// told returns the names of the events since the last call, with a bar after each chunk.
func (f *idleFeed) told() (names string) {
	for ; f.unread.isReady(); f.unread = f.unread.next {
		for line := range strings.Lines(string(f.unread.text)) {
			if !strings.HasPrefix(line, "data: ") {
				names += strings.TrimSpace(strings.TrimPrefix(line, "event: "))
			}
		}
		if f.unread.label != nil {
			names += api.LabelEvent
		}
		names += "|"
	}
	return names
}

// Control 0 is sound, 1 refuses every round, 2 has no memory and 3 a long history.
func TestFeeds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, func(o *Options) {
		if o.Index == 3 {
			longLived(o)
		}
	})
	w.servers[1].gate, w.servers[2].gate = gateOf(0, plenty), gateOf(8, 1)
	for name, test := range map[string]func(*testing.T, *world){
		"a reader's first answer":   readersWaitForARoundBegunAfterThem,
		"a round that fails":        onlyOverloadLeavesAFeedRunning,
		"the pace":                  func(t *testing.T, w *world) { synctest.Test(t, func(t *testing.T) { roundsKeepTheirPace(t, w) }) },
		"news":                      newsIsPostedBetweenRounds,
		"joining and leaving":       aFeedLivesAsLongAsItsReaders,
		"a feed that cannot be had": aFeedThatCannotRunIsRefused,
	} {
		t.Run(name, func(t *testing.T) { test(t, w) })
	}
}

func (w *world) answerNow(readings ...api.Reading) *api.Answer {
	return &api.Answer{Label: api.Complete, To: w.now().Add(time.Hour).Stamp(), Subregions: []api.Part{{Label: api.Complete}}, Readings: readings}
}

func readersWaitForARoundBegunAfterThem(t *testing.T, w *world) {
	f := newIdleFeed(w.servers[0], standing(0, 0))
	rounds, readers := []query.Round{f.events.Begin()}, []*reader{}
	for range 3 {
		r := &reader{opening: make(chan *opening, 1)}
		rounds, readers = append(rounds, f.events.Begin()), append(readers, r)
		f.waiting = append(f.waiting, joined{[]*reader{r}, rounds[len(rounds)-1]})
	}
	f.rounds = len(rounds)
	for _, step := range []struct {
		round, opened int
		told          string
	}{{0, 0, "label|"}, {2, 2, "changelabel|"}, {1, 2, ""}, {3, 3, "changelabel|"}} {
		permit := must(gateOf(2, plenty).Enter(admit.Client{}))
		err := f.finish(round{Round: rounds[step.round], permit: permit, answer: w.answerNow(api.Reading{Sensor: step.round, Time: 1})})
		opened := slices.IndexFunc(append(readers, new(reader)), func(r *reader) bool { return len(r.opening) == 0 })
		if told := f.told(); err != nil || opened != step.opened || told != step.told {
			t.Errorf("%+v: %d readers have an answer, and the rest are told %q, %v", step, opened, told, err)
		}
	}
	if f.rounds != 0 {
		t.Errorf("%d rounds are still counted", f.rounds)
	}
}

func onlyOverloadLeavesAFeedRunning(t *testing.T, w *world) {
	s := w.servers[0]
	for _, labelled := range []bool{false, true} {
		for failure, overload := range map[error]bool{admit.ErrBusy: true, overloadProblem(admit.ErrBusy): true, errShuttingDown: false} {
			f, oneSeat := newIdleFeed(s, standing(0, 0)), gateOf(2, plenty)
			f.labelled = labelled
			err := f.finish(round{err: failure, permit: must(oneSeat.Enter(admit.Client{}))})
			if _, seatTaken := oneSeat.Enter(admit.Client{}); (err == nil) != (labelled && overload) || seatTaken != nil {
				t.Errorf("labelled %v, after %v: %v, %v", labelled, failure, err, seatTaken)
			}
		}
	}

	// A change that cannot be told ends the feed, or its label would stand for rows that nobody has.
	f, a := newIdleFeed(s, standing(0, 0)), w.answerNow()
	f.events.Confirm(f.events.Begin(), w.answerNow())
	f.labelled, a.Gaps = true, []api.Gap{{Value: new(math.NaN())}}
	if err := f.finish(round{Round: f.events.Begin(), answer: a}); err == nil || f.told() != "" {
		t.Errorf("a change is left out: %v", err)
	}
	if new(writes).given(f.newOpening(feedLabel{}, time.Now()), callWith(t.Context(), plenty)) {
		t.Error("a reader is given half an answer")
	}
	f = newIdleFeed(s, standing(0, 0))
	f.memory = must(gateOf(8, 1).Enter(admit.Client{}))
	if err := f.finish(round{Round: f.events.Begin(), answer: w.answerNow()}); !errors.Is(err, admit.ErrFull) {
		t.Errorf("without memory: %v", err)
	}
}

// given reports whether a reader is sent any of an opening's answer, or is not told that it has failed.
func (w *writes) given(o *opening, c *call) bool {
	return o.writeAnswer(c, w, time.Now().Add(time.Minute)) == nil || len(w.sizes) > 0
}

func roundsKeepTheirPace(t *testing.T, w *world) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const half = query.AskEvery / 2
	for _, tc := range []struct {
		rounds int
		quiet  time.Duration
		told   string
	}{{0, query.AskEvery - 1, ""}, {0, query.AskEvery, ":|"}, {1, half - 1, ""}, {1, half, ":|"}, {query.MostRounds, half, ":|"}} {
		f := newIdleFeed(w.servers[1], standing(0, 0))
		f.rounds, f.posted = tc.rounds, time.Now().Add(-tc.quiet)
		if f.begin(ctx); f.told() != tc.told || f.rounds != min(tc.rounds+1, query.MostRounds) || len(f.waiting) > 0 {
			t.Errorf("%+v: %d rounds are under way", tc, f.rounds)
		}
	}
	for joining, want := range []query.Round{1, 2} {
		f := newIdleFeed(w.servers[1], standing(0, 0))
		f.labelled = true
		go f.run()
		synctest.Wait()
		f.feeds.mu.Lock()
		f.joining = make([]*reader, joining)
		f.feeds.mu.Unlock()
		f.wanted.raise()
		const soon = 10 * time.Millisecond
		time.Sleep(soon)
		f.feeds.mu.Lock()
		if len(f.joining) > 0 {
			t.Error("a lone reader still waits for a round")
		}
		f.feeds.mu.Unlock()
		time.Sleep(query.AskEvery - 1 - soon)
		close(f.ended)
		synctest.Wait()
		if begun := f.events.Begin() - 1; begun != want || !f.feedChunks.tail.isReady() {
			t.Errorf("with %d joining, %d rounds were begun; its readers are let go: %v", joining, begun, f.feedChunks.tail.isReady())
		}
	}
}

func newsIsPostedBetweenRounds(t *testing.T, w *world) {
	q := standing(0, 3)
	q.Above = nil
	f := newIdleFeed(w.servers[0], q)
	alone := &feeds{bySubregion: map[int][]*feed{0: {f.feed}}}
	if alone.hear(0, []query.News{{Kind: roster.Moisture}}); len(f.heard) > 0 {
		t.Error("news of another kind wakes it")
	}
	f.events.Confirm(f.events.Begin(), w.answerNow())
	if err := f.post(nil, nil); err != nil || f.told() != "" {
		t.Errorf("nothing is posted as something: %v", err)
	}
	f.feeds.mu.Lock()
	for _, s := range q.Subregions {
		f.feeds.bySubregion[s] = append(f.feeds.bySubregion[s], f.feed)
	}
	f.feeds.mu.Unlock()
	(&world{TB: t}).eventually("a reading is posted", func() bool {
		select {
		case <-f.heard:
			if err := f.readNews(); err != nil {
				t.Fatal(err)
			}
		default:
		}
		return f.told() == "change|"
	})
}

func aFeedLivesAsLongAsItsReaders(t *testing.T, w *world) {
	fs, c := w.servers[0].feeds, callWith(t.Context(), plenty)
	listed := func(r *reader) bool {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		return slices.Contains(fs.bySubregion[1], r.feed)
	}
	reversed := standing(1, 2)
	reversed.Subregions = []int{2, 1, 2}
	first, second, other := must(fs.join(c, standing(1, 2))), must(fs.join(c, reversed)), must(fs.join(c, standing(1, 1)))
	defer other.leave()
	if first.leave(); first.feed != second.feed || !listed(second) {
		t.Fatal("two readers of one query share no feed, or it ends with the first")
	}
	if second.leave(); listed(second) || !listed(other) || !errors.Is(second.feed.err, context.Canceled) {
		t.Errorf("the wrong feeds have ended: %v", second.feed.err)
	}

	idle := newIdleFeed(w.servers[0], standing(3, 3))
	fs.mu.Lock()
	fs.byQuery[idle.name] = idle.feed
	fs.mu.Unlock()
	if must(fs.join(c, standing(3, 3))).leave(); len(idle.wanted) == 0 {
		t.Error("a new reader does not wake its feed")
	}
}

func aFeedThatCannotRunIsRefused(t *testing.T, w *world) {
	c := callWith(t.Context(), plenty)
	for control, want := range map[int]error{1: admit.ErrBusy, 2: admit.ErrFull} {
		q := standing(2*control, 2*control)
		r := must(w.servers[control].feeds.join(c, q))
		if _, _, err := r.begin(c, func() bool { return true }); !errors.Is(err, want) {
			t.Errorf("control %d: %v", control, err)
		}
		r.leave()
	}

	fs, q := w.servers[3].feeds, standing(4, 7)
	for _, q.Last = range []time.Duration{30 * 24 * time.Hour, 9 * 365 * 24 * time.Hour} {
		if _, err := fs.join(c, q); statusOf(err) != http.StatusBadRequest {
			t.Errorf("the last %v: %v", q.Last, err)
		}
	}
	q = standing(4, 4)
	r := must(fs.join(c, q))
	taken := 1
	for _, err := fs.gate.Enter(c.client); err == nil; _, err = fs.gate.Enter(c.client) {
		taken++
	}
	if _, err := fs.join(c, standing(5, 5)); !errors.Is(err, admit.ErrSeats) || taken != mostFeeds/2 {
		t.Errorf("after %d feeds of one client: %v", taken, err)
	}
	fs.close()
	_, err := fs.join(c, q)
	if <-r.feed.ended; !errors.Is(r.feed.err, errShuttingDown) || !errors.Is(err, errShuttingDown) || fs.streams() != 1 {
		t.Errorf("after closing: %v and %v, with %d streams", r.feed.err, err, fs.streams())
	}
	fs.places.limit = 0
	if _, err := fs.join(c, q); err == nil || errors.Is(err, errShuttingDown) {
		t.Errorf("without a place: %v", err)
	}
}

func TestALabelSaysThatAnotherReplicaMayKnowBetter(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0) // no storage node has answered yet
	f := newFeed(w.servers[0].feeds, feedName{}, api.StreamQuery{}, query.Query{}, nil, callWith(t.Context(), plenty).permit)
	first, a := f.feedChunks.tail, w.answerNow()
	a.Label, a.Subregions = api.Unavailable, []api.Part{{Label: api.Unavailable}}
	if err := f.finish(round{Round: f.events.Begin(), answer: a}); err != nil || !strings.Contains(string(first.label.text), `"degraded":true`) {
		t.Errorf("it posted %+v, %v", first.label, err)
	}
}
