package stream

import (
	"context"
	"errors"
	"io"
	"math"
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
	unread *chunk
}

func newIdleFeed(fs *Feeds, q api.StreamQuery) *idleFeed {
	f := newFeed(fs, feedName{query: q.Values().Encode()}, q, must(fs.Resolve(q.Query)), admit.Client{}, must(gateOf(8, plenty).Enter(admit.Client{})))
	return &idleFeed{f, f.chunks.tail}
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

func TestReadersWaitForARoundBegunAfterThem(t *testing.T) {
	h, fs := newHost()
	f := newIdleFeed(fs, standing(0, 0))
	rounds, readers := []query.Round{f.events.Begin()}, []*Reader{}
	for range 3 {
		r := &Reader{opening: make(chan *Opening, 1)}
		rounds, readers = append(rounds, f.events.Begin()), append(readers, r)
		f.waiting = append(f.waiting, joined{[]*Reader{r}, rounds[len(rounds)-1]})
	}
	f.rounds = len(rounds)
	for _, step := range []struct {
		round, opened int
		told          string
	}{{0, 0, "label|"}, {2, 2, "changelabel|"}, {1, 2, ""}, {3, 3, "changelabel|"}} {
		err := f.finish(round{Round: rounds[step.round], answer: h.answerNow(api.Reading{Sensor: step.round, Time: 1})})
		opened := slices.IndexFunc(append(readers, new(Reader)), func(r *Reader) bool { return len(r.opening) == 0 })
		if told := f.told(); err != nil || opened != step.opened || told != step.told {
			t.Errorf("%+v: %d readers have an answer, and the rest are told %q, %v", step, opened, told, err)
		}
	}
	if f.rounds != 0 || h.released.Load() != 4 {
		t.Errorf("%d rounds are still counted, and %d answers given back", f.rounds, h.released.Load())
	}
}

func TestOnlyOverloadLeavesAFeedRunning(t *testing.T) {
	h, fs := newHost()
	overloaded := &api.Problem{Type: api.OverloadProblem}
	for _, labelled := range []bool{false, true} {
		for failure, overload := range map[error]bool{admit.ErrBusy: true, overloaded: true, io.EOF: false} {
			f := newIdleFeed(fs, standing(0, 0))
			f.labelled = labelled
			if err := f.finish(round{err: failure}); (err == nil) != (labelled && overload) {
				t.Errorf("labelled %v, after %v: %v", labelled, failure, err)
			}
		}
	}

	// A change that cannot be told ends the feed, or its label would stand for rows that nobody has.
	f, a := newIdleFeed(fs, standing(0, 0)), h.answerNow()
	f.events.Confirm(f.events.Begin(), h.answerNow().Answer)
	f.labelled, a.Gaps = true, []api.Gap{{Value: new(math.NaN())}}
	if err := f.finish(round{Round: f.events.Begin(), answer: a}); err == nil || f.told() != "" {
		t.Errorf("a change is left out: %v", err)
	}
	if new(writes).given(f.newOpening(feedLabel{}, time.Now()), newCall(t.Context())) {
		t.Error("a reader is given half an answer")
	}
	f = newIdleFeed(fs, standing(0, 0))
	f.memory = must(gateOf(8, 1).Enter(admit.Client{}))
	if err := f.finish(round{Round: f.events.Begin(), answer: h.answerNow()}); !errors.Is(err, admit.ErrFull) {
		t.Errorf("without memory: %v", err)
	}
}

// given reports whether a reader is sent any of an opening's answer, or is not told that it has failed.
func (w *writes) given(o *Opening, c Call) bool {
	return o.writeAnswer(c, w, time.Now().Add(time.Minute)) == nil || len(w.sizes) > 0
}

func TestRoundsKeepTheirPace(t *testing.T) { synctest.Test(t, roundsKeepTheirPace) }

func roundsKeepTheirPace(t *testing.T) {
	h, fs := newHost()
	h.refusal = admit.ErrBusy
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const half = query.AskEvery / 2
	for _, tc := range []struct {
		rounds int
		quiet  time.Duration
		told   string
	}{{0, query.AskEvery - 1, ""}, {0, query.AskEvery, ":|"}, {1, half - 1, ""}, {1, half, ":|"}, {query.MostRounds, half, ":|"}} {
		f := newIdleFeed(fs, standing(0, 0))
		f.rounds, f.posted = tc.rounds, time.Now().Add(-tc.quiet)
		if f.begin(ctx); f.told() != tc.told || f.rounds != min(tc.rounds+1, query.MostRounds) || len(f.waiting) > 0 {
			t.Errorf("%+v: %d rounds are under way", tc, f.rounds)
		}
	}
	for joining, want := range []query.Round{1, 2} {
		f := newIdleFeed(fs, standing(0, 0))
		f.labelled = true
		go f.run()
		synctest.Wait()
		f.feeds.mu.Lock()
		f.joining = make([]*Reader, joining)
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
		if begun := f.events.Begin() - 1; begun != want || !f.chunks.tail.isReady() {
			t.Errorf("with %d joining, %d rounds were begun; its readers are let go: %v", joining, begun, f.chunks.tail.isReady())
		}
	}
}

func TestNewsIsPostedBetweenRounds(t *testing.T) {
	h, fs := newHost()
	q := standing(0, 3)
	q.Above = nil
	f := newIdleFeed(fs, q)
	alone := &Feeds{bySubregion: map[int][]*feed{0: {f.feed}}}
	if alone.hear(0, []query.News{{Kind: roster.Moisture}}); len(f.heard) > 0 {
		t.Error("news of another kind wakes it")
	}
	f.events.Confirm(f.events.Begin(), h.answerNow().Answer)
	if err := f.post(nil, nil); err != nil || f.told() != "" {
		t.Errorf("nothing is posted as something: %v", err)
	}
	taken := h.now.Add(-time.Second)
	h.known.Readings = []api.Reading{{Time: taken.Stamp(), Value: 85}}
	alone.hear(h.now, []query.News{{Kind: roster.Pressure, Taken: taken, Band: roster.AllValues}})
	if err := f.readNews(); err != nil || len(f.heard) == 0 || f.told() != "change|" {
		t.Errorf("a reading is not posted: %v", err)
	}
}

func TestAFeedLivesAsLongAsItsReaders(t *testing.T) {
	_, fs := newHost()
	c := admit.Client{}
	listed := func(r *Reader) bool {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		return slices.Contains(fs.bySubregion[1], r.feed)
	}
	reversed := standing(1, 2)
	reversed.Subregions = []int{2, 1, 2}
	first, second, other := must(fs.Join(c, standing(1, 2))), must(fs.Join(c, reversed)), must(fs.Join(c, standing(1, 1)))
	defer other.Leave()
	if first.Leave(); first.feed != second.feed || !listed(second) {
		t.Fatal("two readers of one query share no feed, or it ends with the first")
	}
	if second.Leave(); listed(second) || !listed(other) || !errors.Is(second.feed.err, context.Canceled) {
		t.Errorf("the wrong feeds have ended: %v", second.feed.err)
	}

	idle := newIdleFeed(fs, standing(3, 3))
	fs.mu.Lock()
	fs.byQuery[idle.name] = idle.feed
	fs.mu.Unlock()
	if must(fs.Join(c, standing(3, 3))).Leave(); len(idle.wanted) == 0 {
		t.Error("a new reader does not wake its feed")
	}
}

func TestAFeedBeyondTheLimitsIsRefused(t *testing.T) {
	_, fs := newHost()
	who := admit.Client{}
	r := must(fs.Join(who, standing(0, 0)))
	taken := 1
	for _, err := fs.gate.Enter(who); err == nil; _, err = fs.gate.Enter(who) {
		taken++
	}
	if _, err := fs.Join(who, standing(1, 1)); !errors.Is(err, admit.ErrSeats) || taken != mostFeeds/2 {
		t.Errorf("after %d feeds of one client: %v", taken, err)
	}
	fs.EndAll(io.EOF)
	if <-r.feed.ended; !errors.Is(r.feed.err, io.EOF) || fs.Streams() != 1 {
		t.Errorf("after closing: %v, with %d streams", r.feed.err, fs.Streams())
	}
	fs.places.limit = 0
	if _, err := fs.Join(admit.Client{Name: "another"}, standing(0, 0)); err == nil {
		t.Error("it joins without a place")
	}
}

func TestALabelHasItsHostsMark(t *testing.T) {
	h, fs := newHost()
	f := newIdleFeed(fs, standing(0, 0))
	first, a := f.chunks.tail, h.answerNow()
	a.Label, a.Subregions = api.Unavailable, []api.Part{{Label: api.Unavailable}}
	if err := f.finish(round{Round: f.events.Begin(), answer: a}); err != nil || !strings.Contains(string(first.label.text), `"degraded":true`) {
		t.Errorf("it posted %+v, %v", first.label, err)
	}
}
