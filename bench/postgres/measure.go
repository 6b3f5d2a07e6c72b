//go:build linux

package main

import (
	"cmp"
	"context"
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
	// processes returns those that get the measured cores, and whose CPU counts.
	processes(storage string) []int
	// ask returns once the whole reply has arrived. finish reads it into a, and checks it.
	ask(ctx context.Context, q api.Query, format string, s *snapshot, a *api.Answer) (finish func() error, err error)
}

// trial measures one system with one workload and number of clients.
type trial struct {
	system   system
	workload workload
	data     *snapshot
	seed     uint64
	cell
	// others are the processes that have the network's cores.
	others []int

	// A client waits for its answer to be checked only if unchecked is full.
	checking  sync.WaitGroup
	unchecked chan struct{}

	mu     sync.Mutex
	waits  []time.Duration
	result result
}

func (t *trial) measure(ctx context.Context, length time.Duration) result {
	t.unchecked = make(chan struct{}, 256)
	warmUp := t.run(ctx, length/4) // opens connections
	r := t.run(ctx, length)
	r.failures, r.firstFailure, r.memory = r.failures+warmUp.failures, cmp.Or(warmUp.firstFailure, r.firstFailure), max(r.memory, warmUp.memory)
	return r
}

func (t *trial) run(ctx context.Context, length time.Duration) result {
	t.waits, t.result = nil, result{cell: t.cell, system: t.system.name()}
	pids := t.system.processes(t.storage)
	before, peak := cpuTime(pids), watchMemory(pids)
	self := []int{os.Getpid()}
	ownBefore := cpuTime(self)[self[0]]
	datagramsBefore, othersBefore := datagramsSent(), cpuTime(t.others)
	began := time.Now()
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
	took, after := time.Since(began), cpuTime(pids)
	own := cpuTime(self)[self[0]] - ownBefore
	probes := (datagramsSent() - datagramsBefore) / 2
	var others time.Duration
	for pid, used := range cpuTime(t.others) {
		others += used - othersBefore[pid]
	}
	t.checking.Wait()

	r, n := t.result, max(1, len(t.waits))
	r.perSecond, r.rows, r.gaps, r.memory = float64(n-r.failures)/took.Seconds(), r.rows/n, r.gaps/n, peak()
	r.clientLoad, r.networkLoad, r.probes = own.Seconds()/took.Seconds(), others.Seconds()/took.Seconds(), probes/float64(n)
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
	*a = api.Answer{Readings: a.Readings[:0], Gaps: a.Gaps[:0]}
	finish, err := t.system.ask(ctx, q, t.workload.format, t.data, a)
	wait := time.Since(due)
	t.unchecked <- struct{}{}
	t.checking.Go(func() {
		if err == nil {
			err = finish()
		}
		t.record(wait, a, err)
		answers.Put(a)
		<-t.unchecked
	})
}

func (t *trial) record(wait time.Duration, a *api.Answer, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		wait = time.Hour
		t.result.failures++
		t.result.firstFailure = cmp.Or(t.result.firstFailure, err)
	}
	t.waits = append(t.waits, wait)
	t.result.rows += len(a.Readings)
	t.result.gaps += len(a.Gaps)
}
