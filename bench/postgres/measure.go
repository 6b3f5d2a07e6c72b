//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/check"
)

type system interface {
	name() string
	processes() []int
	// ask returns once the whole reply has arrived. After finish, a holds it.
	ask(ctx context.Context, q api.Query, s *snapshot, a *api.Answer) (finish func() error, err error)
}

// A workload is measured at a fixed rate, or else with each number of clients
// that send as fast as they are answered.
type workload struct {
	name    string
	rate    int
	clients []int
	// besieged has other clients misuse Levee meanwhile.
	besieged bool
	// draw shapes a query, which is then put at a random place.
	draw func(r *rand.Rand, floodAbove float64, window time.Duration) (above float64, width int, last time.Duration)
}

func example(_ *rand.Rand, _ float64, window time.Duration) (float64, int, time.Duration) {
	return 80, 16, window
}

var workloads = []workload{
	{name: "steady", rate: 300, draw: example},
	{name: "besieged", rate: 300, besieged: true, draw: example},
	{name: "example", clients: []int{8, 64, 256, 384}, draw: example},
	{name: "varied", clients: []int{8, 64, 256, 384}, draw: func(r *rand.Rand, _ float64, window time.Duration) (float64, int, time.Duration) {
		return 72 + 23*r.Float64(), 1 + r.IntN(32), (window/10 + time.Duration(r.Int64N(int64(window*9/10)))).Round(time.Millisecond)
	}},
	{name: "flood", clients: []int{8, 32, 128}, draw: func(_ *rand.Rand, floodAbove float64, window time.Duration) (float64, int, time.Duration) {
		return floodAbove, 16, window
	}},
}

func chooseWorkloads(names []string) (chosen []workload, err error) {
	for _, name := range names {
		i := slices.IndexFunc(workloads, func(w workload) bool { return w.name == name })
		if i < 0 {
			return nil, fmt.Errorf("unknown workload %q: use steady, besieged, example, varied or flood", name)
		}
		chosen = append(chosen, workloads[i])
	}
	return chosen, nil
}

// slowest is the 99th percentile that a throughput must stay under to count.
const slowest = 50 * time.Millisecond

// measure returns the best throughput among the runs that were quick enough,
// or failing that the quickest run.
func (w workload) measure(ctx context.Context, s system, data *snapshot, each time.Duration, seed uint64) (result, error) {
	floodAbove, subregions := data.above(0.3), len(data.rows["pressure"])
	draw := func(r *rand.Rand) api.Query {
		above, width, last := w.draw(r, floodAbove, data.window)
		width = min(width, subregions)
		first := r.IntN(subregions - width + 1)
		return api.Query{Kind: "pressure", Above: &above, Subregions: api.Span(first, first+width-1), Last: last}
	}
	var best result
	counts := w.clients
	if w.rate > 0 {
		counts = []int{0}
	}
	for i, clients := range counts {
		t := trial{system: s, data: data, draw: draw, seed: seed, rate: w.rate, clients: clients}
		t.run(ctx, each/3) // opens connections, and lets the runtime notice its cores
		r := t.run(ctx, each)
		r.workload = w.name
		log.Print(r)
		failures, first := best.failures+r.failures, cmp.Or(best.firstFailure, r.firstFailure)
		if i == 0 || r.p99 < slowest && r.perSecond > best.perSecond || best.p99 >= slowest && r.p99 < best.p99 {
			best = r
		}
		best.failures, best.firstFailure = failures, first
	}
	return best, ctx.Err()
}

type trial struct {
	system        system
	data          *snapshot
	draw          func(*rand.Rand) api.Query
	seed          uint64
	rate, clients int

	mu     sync.Mutex
	waits  []time.Duration
	result result
}

func (t *trial) run(ctx context.Context, length time.Duration) result {
	t.waits, t.result = nil, result{system: t.system.name(), clients: t.clients}
	began, before := time.Now(), cpuTime(t.system.processes())
	var running sync.WaitGroup
	for client := range t.clients {
		running.Go(func() {
			r, a := rand.New(rand.NewPCG(t.seed, uint64(client))), new(api.Answer)
			for time.Since(began) < length && ctx.Err() == nil {
				t.query(ctx, t.draw(r), time.Now(), a)
			}
		})
	}
	// At a fixed rate, a wait counts from when the query was due.
	for r, due := rand.New(rand.NewPCG(t.seed, 0)), began; t.rate > 0 && due.Sub(began) < length; {
		due = due.Add(time.Duration(r.ExpFloat64() * float64(time.Second) / float64(t.rate)))
		q, due := t.draw(r), due
		time.Sleep(time.Until(due))
		running.Go(func() { t.query(ctx, q, due, new(api.Answer)) })
	}
	running.Wait()

	r, n := t.result, max(1, len(t.waits))
	r.perSecond, r.rows = float64(n-r.failures)/time.Since(began).Seconds(), r.rows/n
	for pid, used := range cpuTime(t.system.processes()) {
		r.cpu += (used - before[pid]) / time.Duration(n)
		r.busiest = max(r.busiest, (used-before[pid])/time.Duration(n))
	}
	slices.Sort(t.waits)
	r.p50, r.p99 = check.Quantile(t.waits, 0.5), check.Quantile(t.waits, 0.99)
	return r
}

func (t *trial) query(ctx context.Context, q api.Query, due time.Time, a *api.Answer) {
	a.Readings, a.Gaps = a.Readings[:0], a.Gaps[:0]
	finish, err := t.system.ask(ctx, q, t.data, a)
	wait := time.Since(due)
	if err == nil {
		err = finish()
	}
	// An answer that vouches for nothing is no work done.
	if err == nil && a.Label == api.Unavailable {
		part := a.Subregions[slices.IndexFunc(a.Subregions, func(p api.Part) bool { return p.Label == api.Unavailable })]
		err = fmt.Errorf("%s was unavailable: %s", q.Values().Encode(), part.Reason)
	}
	if err == nil {
		err = t.data.check(q, a)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		wait = time.Hour
		t.result.failures++
		t.result.firstFailure = cmp.Or(t.result.firstFailure, err)
	}
	t.waits = append(t.waits, wait)
	t.result.rows += len(a.Readings)
}
