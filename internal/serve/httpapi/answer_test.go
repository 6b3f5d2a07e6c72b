package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
)

func gateOf(seats int, bytes int64) *admit.Gate {
	return admit.New(admit.Limits{Cores: func() int { return 1 }, Seats: seats, Bytes: bytes, Backlog: time.Hour})
}

// callWith returns a call that has a core to itself, and so much memory.
func callWith(ctx context.Context, bytes int64) *call {
	return &call{ResponseWriter: httptest.NewRecorder(), Request: httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil),
		permit: must(gateOf(8, bytes).Enter(admit.Client{}))}
}

const plenty = 1 << 30

func statusOf(err error) int {
	if p := asProblem(err); p != nil {
		return p.Status
	}
	return 0
}

// longLived has a server believe that it keeps ten years of readings.
func longLived(o *Options) {
	const decade = 10 * 365 * 24 * time.Hour
	o.Plan = new(*o.Plan)
	o.Plan.Start, o.Plan.Retention = start.Add(-decade), decade
}

func TestAShardRefusesAQueryThatItCannotStandBy(t *testing.T) {
	t.Parallel()
	s := newWorld(t, 0, longLived).servers[0]
	sound := query.Query{Kind: roster.Moisture, Subregions: []int{0, 1, 3}, To: start, Watermark: start}
	if err := s.checkOwned(&sound); err != nil {
		t.Error(err)
	}
	for name, spoil := range map[string]func(*query.Query){
		"no subregion":          func(q *query.Query) { q.Subregions = nil },
		"another shard's":       func(q *query.Query) { q.Subregions = []int{4} },
		"one twice":             func(q *query.Query) { q.Subregions = []int{1, 1} },
		"no such kind":          func(q *query.Query) { q.Kind = roster.Kinds },
		"before 1970":           func(q *query.Query) { q.From = -1 },
		"no time":               func(q *query.Query) { q.From = q.To },
		"a watermark yet to be": func(q *query.Query) { q.Watermark++ },
	} {
		q := sound
		spoil(&q)
		if _, err := offerWatermark(s, callWith(t.Context(), plenty), codec.Encode(&q)); statusOf(err) < http.StatusBadRequest {
			t.Errorf("%s is answered", name)
		}
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	_, whole := s.answer(callWith(gone, plenty), sound)
	_, share := answerShare(s, callWith(gone, plenty), codec.Encode(&join.Share{Query: sound}))
	if !errors.Is(whole, context.Canceled) || !errors.Is(share, context.Canceled) { // so neither was refused
		t.Errorf("ten years give %v and %v", whole, share)
	}
}

// counter counts without a registry.
type counter struct {
	prometheus.Counter
	n atomic.Int32
}

func (c *counter) Inc() { c.n.Add(1) }

func TestCallsToAnotherShard(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex() // or the reply to a link would wait for the end of its request
		w.Header().Set("Connection", "close")
		switch strings.TrimPrefix(r.URL.Path, shardPrefix) {
		case "missing":
			w.WriteHeader(http.StatusNotFound)
		case "broken":
			w.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer other.Close()
	w := newWorld(t, 0, func(o *Options) { o.Controls = slices.Repeat([]string{other.URL}, 4) })
	s, c, failures := w.servers[0], callWith(t.Context(), plenty), new(counter)
	s.peers.Failures = failures

	for name, want := range map[string]int{"missing": http.StatusNotFound, "broken": http.StatusServiceUnavailable, "empty": http.StatusServiceUnavailable} {
		if _, err := (shardCall[int, int]{name: name}).on(s, c, 1, time.Minute, 0); statusOf(err) != want {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if all, unreachable, _ := collectNoting(s, c, shardCall[[]int, []int]{name: "missing"}, []int{4}); all == nil || len(unreachable) != 1 || failures.n.Load() != 3 {
		t.Errorf("got %v, with %v out of reach, and %d failures are counted", all, unreachable, failures.n.Load())
	}
}

func TestAnAnswerIsWholeOrAnError(t *testing.T) {
	t.Parallel()
	var released, begun, woken atomic.Int32
	var onCore atomic.Pointer[func()]
	w := newWorld(t, settled, func(o *Options) {
		o.Wake = func() { woken.Add(1) }
		o.Released = func(change int) {
			if released.Add(int32(change)); change < 0 {
				begun.Add(1)
				if f := onCore.Swap(nil); f != nil {
					(*f)()
				}
			}
		}
	})
	s, q := w.servers[0], must(w.servers[0].resolve(alarming(0, 1)))
	whole := must(s.gather(callWith(t.Context(), plenty), q, nil, maxEntries))
	entries := len(whole.Readings) + len(whole.Gaps)
	if released.Load() != 0 || begun.Load() != 1 || woken.Load() != 1 {
		t.Errorf("%d queries are counted as released, and the host was woken %d times", released.Load(), woken.Load())
	}
	sharing := func(rows int) *excerpt.List {
		l := new(excerpt.List)
		l.Add(excerpt.Run{Places: new(excerpt.Places), Rows: make([]excerpt.Row, rows)}, roster.AllValues)
		return l
	}

	for limit, refused := range map[int]bool{entries: false, entries - 1: true} {
		if _, err := s.gather(callWith(t.Context(), plenty), q, nil, limit); (err != nil) != refused {
			t.Errorf("%d entries, at most %d: %v", entries, limit, err)
		}
	}
	// Five rows on a list take the memory of two readings.
	listed := len(whole.Gaps) + (2*len(whole.Readings)+4)/5
	for limit, refused := range map[int]bool{listed: false, listed - 1: true} {
		shared := new(excerpt.List)
		if _, err := s.gather(callWith(t.Context(), plenty), q, shared, limit); (err != nil) != refused || !refused && shared.Len() == 0 {
			t.Errorf("%d entries, at most %d: %d are shared, %v", entries, limit, shared.Len(), err)
		}
	}
	shared := sharing(100_000)
	if a := must(s.answerSharing(callWith(t.Context(), plenty), q, shared, maxEntries)); len(a.Readings) > 0 || shared.Len() != 100_000+len(whole.Readings) || a.Watermark <= q.Watermark.Stamp() {
		t.Errorf("%d rows are on the list, and %d in the answer; the watermark is %v", shared.Len(), len(a.Readings), a.Watermark)
	}
	if _, err := s.gather(callWith(t.Context(), 1<<20), q, shared, maxEntries); !errors.Is(err, admit.ErrFull) {
		t.Errorf("with 2 MB of rows on its list: %v", err)
	}

	// A request that outlasts its turn waits for another.
	outlasting := func(c *call, shared *excerpt.List, then func()) error {
		onCore.Store(new(func() { w.eventually("its turn is over", c.permit.TurnOver); then() }))
		_, err := s.gather(c, q, shared, entries)
		return err
	}
	leaving, leave := context.WithCancel(t.Context())
	if err := outlasting(callWith(leaving, plenty), nil, leave); !errors.Is(err, context.Canceled) {
		t.Errorf("after its client has left: %v", err)
	}
	q.Subregions = nil // so that the last check is the only one
	if err := outlasting(callWith(t.Context(), plenty), sharing(5*entries/2+1), func() {}); statusOf(err) != http.StatusBadRequest {
		t.Errorf("with a row too many: %v", err)
	}

	// These come last. The other shard may answer after its asker has given up, and would then take onCore.
	near, far := must(s.resolve(alarming(0, 1))), must(s.resolve(alarming(4, 5)))
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	for _, q := range []query.Query{near, far} {
		if _, err := s.answer(callWith(t.Context(), 1), q); !errors.Is(err, admit.ErrFull) {
			t.Errorf("without memory: %v", err)
		}
		if _, err := s.answer(callWith(gone, plenty), q); !errors.Is(err, context.Canceled) {
			t.Errorf("without a client: %v", err)
		}
	}
}
