package httpapi

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/serve/problems"
)

// The simulator runs neither this package nor the Go client. This test runs both, with several shards, under random faults.
// Every reply must be true. Only what must come, and not how soon, is demanded, so a busy machine changes nothing.

var faultSeeds = flag.Int("fault-seeds", 4, "how many seeds TestRandomFaults plays")

// troubled is a world whose control processes can also hang, lag and be replaced, as clients and other shards see them.
type troubled struct {
	*world
	random  *rand.Rand
	fronts  []*httptest.Server
	serving [4]atomic.Pointer[Server]
	hangs   [4]atomic.Bool
	lags    [4]atomic.Bool
	// confirmed has the comments of the notes that were.
	confirmed []string
}

func newTroubled(t *testing.T, seed int) *troubled {
	w := &troubled{random: rand.New(rand.NewPCG(uint64(seed), 0))}
	var urls []string
	for control := range w.serving {
		front := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { w.serve(control, rw, r) }))
		t.Cleanup(func() { front.CloseClientConnections(); front.Close() })
		w.fronts, urls = append(w.fronts, front), append(urls, front.URL)
	}
	config := worldConfig(2 << (seed % 2))
	config.Deadline = 400 * time.Millisecond
	w.world = newWorldWith(t, config, settled, func(o *Options) { o.Controls = urls })
	for control, s := range w.servers {
		w.serving[control].Store(s)
	}
	t.Cleanup(w.heal)
	return w
}

func (w *troubled) serve(control int, rw http.ResponseWriter, r *http.Request) {
	if w.hangs[control].Load() {
		_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice that its client has left
		for w.hangs[control].Load() && r.Context().Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		panic(http.ErrAbortHandler)
	}
	if w.killed[control].Load() {
		panic(http.ErrAbortHandler)
	}
	if w.lags[control].Load() {
		time.Sleep(300 * time.Millisecond)
	}
	w.serving[control].Load().ServeHTTP(rw, r)
}

func (w *troubled) clientOf(controls ...int) *client.Client {
	config := client.Config{Token: operatorToken}
	for _, c := range controls {
		config.Servers = append(config.Servers, w.fronts[c].URL)
	}
	c := must(client.New(config))
	w.Cleanup(c.Close)
	return c
}

// strike plays one fault of the control center, and perhaps kills a storage node. It returns the subregions that nobody can vouch for.
func (w *troubled) strike(fault string) (lost []int) {
	struck := []int{w.random.IntN(len(w.serving))}
	if w.random.IntN(3) == 0 {
		struck = w.plan.ReplicasOf(w.plan.Serves(struck[0]))
	}
	w.twinsApart.Store(fault == "split")
	for _, c := range struck {
		w.killed[c].Store(fault == "kill")
		w.hangs[c].Store(fault == "hang")
		w.lags[c].Store(fault == "lag")
		w.cut[c].Store(fault == "kill" || fault == "hang" || fault == "cut")
		if fault == "wipe" {
			w.refill(c)
			w.serving[c].Swap(w.servers[c]).endStreams()
		}
		if fault == "kill" || fault == "wipe" {
			w.fronts[c].CloseClientConnections()
		}
	}
	if w.cut[struck[0]].Load() && len(struck) == w.plan.Replicas {
		lost = slices.Collect(w.plan.Owned(struck[0]).All)
	}
	if node := w.random.IntN(2 * subregions); node < subregions {
		w.dead[node].Store(true)
		lost = append(lost, node)
	}
	w.Logf("%s of controls %v; subregions %v are lost", fault, struck, lost)
	return slices.Compact(slices.Sorted(slices.Values(lost)))
}

func (w *troubled) heal() {
	w.twinsApart.Store(false)
	for c := range w.serving {
		for _, fault := range []*atomic.Bool{&w.killed[c], &w.hangs[c], &w.lags[c], &w.cut[c]} {
			fault.Store(false)
		}
	}
	for s := range w.dead {
		w.dead[s].Store(false)
	}
}

func unavailableIn(parts []api.Part) (unavailable []int) {
	for _, p := range parts {
		if p.Label == api.Unavailable {
			unavailable = append(unavailable, p.Subregion)
		}
	}
	return unavailable
}

// answersAllBut checks one answer about the whole levee, and reports whether it lacks only the lost subregions.
func (w *troubled) answersAllBut(c *client.Client, lost []int) bool {
	a, err := c.Query(w.Context(), alarming(0, subregions-1))
	if problems.OverloadIn(err) != nil {
		w.Errorf("an idle network is called overloaded: %v", err)
	}
	if err != nil {
		return false
	}
	for _, p := range a.Subregions {
		rows := slices.DeleteFunc(slices.Clone(a.Readings), func(r api.Reading) bool { return r.Subregion != p.Subregion })
		if p.Label != api.Unavailable && (slices.Contains(lost, p.Subregion) || !slices.Equal(rows, w.produced(alarming(p.Subregion, p.Subregion)))) {
			w.Errorf("subregion %d is %s, with %d rows", p.Subregion, p.Label, len(rows))
		}
	}
	return slices.Equal(unavailableIn(a.Subregions), lost)
}

// noteAndList has a sound process confirm a note, and at once reads the operator log wherever it is served.
func (w *troubled) noteAndList(at []*client.Client) {
	order := w.random.Perm(len(at))
	writer, comment := order[slices.IndexFunc(order, func(c int) bool { return !w.cut[c].Load() })], fmt.Sprintf("note at %v", w.now())
	if _, err := at[writer].Do(w.Context(), http.MethodPost, "/v1/notes", fmt.Appendf(nil, `{"by":"ann","comment":%q}`, comment)); err == nil {
		w.confirmed = append(w.confirmed, comment)
	}
	for _, c := range order {
		if w.hangs[c].Load() {
			continue
		}
		reply, err := at[c].Do(w.Context(), http.MethodGet, "/v1/actions", nil)
		if err != nil || reply.Header.Get(api.DegradedHeader) != "" || strings.Contains(string(reply.Body), "unreachable") {
			continue
		}
		for _, comment := range w.confirmed {
			if !strings.Contains(string(reply.Body), comment) {
				w.Errorf("control %d lacks the confirmed %q, with no mark", c, comment)
			}
		}
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *faultSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newTroubled(t, seed)
			anywhere, at := w.clientOf(w.random.Perm(4)...), []*client.Client{w.clientOf(0), w.clientOf(1), w.clientOf(2), w.clientOf(3)}
			var latest atomic.Pointer[api.Labeling]
			inBackground(t, func(ctx context.Context) {
				for e, err := range anywhere.Events(ctx, standing(0, subregions-1)) {
					if err == nil && e.Label != nil {
						latest.Store(e.Label)
					}
				}
			})
			faults := []string{"kill", "hang", "cut", "lag", "wipe", "split"}
			for _, i := range w.random.Perm(len(faults)) {
				lost, struckAt := w.strike(faults[i]), w.now().Stamp()
				w.noteAndList(at)
				w.eventually("the sound parts are answered", func() bool { return w.answersAllBut(anywhere, lost) })
				w.eventually("the stream's labels say the same", func() bool {
					label := latest.Load()
					return label != nil && label.Asked > struckAt && slices.Equal(unavailableIn(label.Subregions), lost)
				})
				w.heal()
				for control, c := range at {
					w.eventually("each process has recovered", func() bool { return w.answersAllBut(c, nil) })
					for _, other := range w.servers[control].peers.Others() {
						w.servers[control].peers.Check(t.Context(), other)
					}
				}
				w.noteAndList(at)
			}
			if len(w.confirmed) == 0 {
				t.Error("no note was confirmed")
			}
		})
	}
}
