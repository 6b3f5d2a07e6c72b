//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
)

type system interface {
	name() string
	processes() []int
	// ask returns once the whole reply has arrived. After finish, a holds it.
	ask(ctx context.Context, q api.Query, format string, s *snapshot, a *api.Answer) (finish func() error, err error)
}

// trial measures one system with one workload and number of clients.
type trial struct {
	system   system
	workload workload
	data     *snapshot
	seed     uint64
	clients  int
	// spare is how many cores the clients have.
	spare int

	// A client waits for its answer to be checked only if unchecked is full.
	checking  sync.WaitGroup
	unchecked chan struct{}

	mu     sync.Mutex
	waits  []time.Duration
	result result
}

func (t *trial) measure(ctx context.Context, length time.Duration) result {
	t.unchecked = make(chan struct{}, 256)
	warmUp := t.run(ctx, length/3) // opens connections
	r := t.run(ctx, length)
	r.failures, r.firstFailure, r.memory = r.failures+warmUp.failures, cmp.Or(warmUp.firstFailure, r.firstFailure), max(r.memory, warmUp.memory)
	return r
}

func (t *trial) run(ctx context.Context, length time.Duration) result {
	t.waits, t.result = nil, result{cell: cell{t.workload.name, t.clients}, system: t.system.name()}
	began, before, peak := time.Now(), cpuTime(t.system.processes()), watchMemory(t.system.processes())
	self := []int{os.Getpid()}
	ownBefore := cpuTime(self)[self[0]]
	var asking sync.WaitGroup
	for client := range t.clients {
		asking.Go(func() {
			for r := rand.New(rand.NewPCG(t.seed, uint64(client))); time.Since(began) < length && ctx.Err() == nil; {
				t.query(ctx, t.workload.shape(r, t.data), time.Now())
			}
		})
	}
	// At a fixed rate, a wait counts from when the query was due.
	for r, due := rand.New(rand.NewPCG(t.seed, 0)), began; t.workload.rate > 0 && due.Sub(began) < length; {
		due = due.Add(time.Duration(r.ExpFloat64() * float64(time.Second) / float64(t.workload.rate)))
		q, due := t.workload.shape(r, t.data), due
		sleepUntil(due)
		asking.Go(func() { t.query(ctx, q, due) })
	}
	asking.Wait()
	took, after := time.Since(began), cpuTime(t.system.processes())
	own := cpuTime(self)[self[0]] - ownBefore
	t.checking.Wait()

	r, n := t.result, max(1, len(t.waits))
	r.perSecond, r.rows, r.memory = float64(n-r.failures)/took.Seconds(), r.rows/n, peak()
	r.clientLoad = own.Seconds() / took.Seconds() / float64(t.spare)
	for pid, used := range after {
		r.cpu += (used - before[pid]) / time.Duration(n)
		r.busiest = max(r.busiest, (used-before[pid])/time.Duration(n))
	}
	slices.Sort(t.waits)
	r.p50, r.p99 = check.Quantile(t.waits, 0.5), check.Quantile(t.waits, 0.99)
	return r
}

var answers = sync.Pool{New: func() any { return new(api.Answer) }}

func (t *trial) query(ctx context.Context, q api.Query, due time.Time) {
	a := answers.Get().(*api.Answer)
	*a = api.Answer{Readings: a.Readings[:0]}
	finish, err := t.system.ask(ctx, q, t.workload.format, t.data, a)
	wait := time.Since(due)
	t.unchecked <- struct{}{}
	t.checking.Go(func() {
		if err == nil {
			err = cmp.Or(finish(), vouched(q, a), t.data.check(q, a))
		}
		t.record(wait, len(a.Readings), err)
		answers.Put(a)
		<-t.unchecked
	})
}

// vouched fails an answer that vouches for nothing, which is no work done.
func vouched(q api.Query, a *api.Answer) error {
	if i := slices.IndexFunc(a.Subregions, func(p api.Part) bool { return p.Label == api.Unavailable }); i >= 0 {
		return fmt.Errorf("%s was unavailable: %s", q.Values().Encode(), a.Subregions[i].Reason)
	}
	return nil
}

func (t *trial) record(wait time.Duration, rows int, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		wait = time.Hour
		t.result.failures++
		t.result.firstFailure = cmp.Or(t.result.firstFailure, err)
	}
	t.waits = append(t.waits, wait)
	t.result.rows += rows
}
