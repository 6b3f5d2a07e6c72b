//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
)

// group is clients that behave alike. Each has its own connection and User-Agent, and ignores Retry-After.
type group struct {
	name    string
	clients int
	path    string
	shape   shape
	// every is how often they all ask at once. If it is zero they ask as fast as they are answered.
	every time.Duration
	// stalls is set if they read no answer.
	stalls bool
}

// treatment is what a group got.
type treatment struct {
	mu                            sync.Mutex
	answered, unavailable, blamed int
	// repeats are the refusals of requests that came before the last one's Retry-After was up. The server may pace those.
	refusals, repeats []time.Duration
}

// gather has the groups ask the replica until disperse is called, which says how they fared.
// It is an error if any was told that a subregion is unavailable.
func (l *levee) gather(ctx context.Context, groups []group, data *snapshot) (disperse func() ([]string, error)) {
	ctx, cancel := context.WithCancel(ctx)
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
	var running sync.WaitGroup
	began, got := time.Now(), make([]treatment, len(groups))
	for i, g := range groups {
		for client := range g.clients {
			running.Go(func() {
				header := http.Header{"Authorization": {"Bearer " + l.info.ViewerToken}, "User-Agent": {fmt.Sprint(g.name, client)}}
				var refusedAt time.Time
				for r := rand.New(rand.NewPCG(uint64(i), uint64(client))); ctx.Err() == nil; {
					req, _ := http.NewRequestWithContext(ctx, http.MethodGet, l.address()+g.path+"?"+g.shape(r, data).Values().Encode(), nil)
					req.Header = header
					got[i].ask(web, req, g.stalls, &refusedAt)
					if g.every > 0 {
						time.Sleep(g.every - time.Since(began)%g.every)
					}
				}
			})
		}
	}
	return func() (notes []string, err error) {
		seconds := time.Since(began).Seconds()
		cancel()
		running.Wait()
		web.CloseIdleConnections()
		for i := range got {
			t := &got[i]
			notes = append(notes, fmt.Sprintf("%s: %.1f answers/s; refusals %s; before Retry-After %s; %d blamed", groups[i].name, float64(t.answered)/seconds,
				describeWaits(t.refusals, seconds), describeWaits(t.repeats, seconds), t.blamed))
			if t.unavailable > 0 {
				err = errors.Join(err, fmt.Errorf("%s: %d answers were unavailable", groups[i].name, t.unavailable))
			}
		}
		return notes, err
	}
}

func describeWaits(waits []time.Duration, seconds float64) string {
	slices.Sort(waits)
	return fmt.Sprintf("%.0f/s (p50 %.0f, p99 %.0f ms)", float64(len(waits))/seconds, ms(check.Quantile(waits, 0.5)), ms(check.Quantile(waits, 0.99)))
}

func (t *treatment) ask(web *http.Client, req *http.Request, stalls bool, refusedAt *time.Time) {
	sent := time.Now()
	resp, err := web.Do(req)
	if err != nil {
		return
	}
	defer resp.Body.Close()
	if stalls && resp.StatusCode == http.StatusOK {
		<-req.Context().Done()
	} else if _, err := io.Copy(io.Discard, resp.Body); err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case resp.Header.Get(api.LabelHeader) == string(api.Unavailable):
		t.unavailable++
	case resp.StatusCode == http.StatusOK:
		t.answered++
	case sent.Sub(*refusedAt) < time.Second:
		t.repeats, *refusedAt = append(t.repeats, time.Since(sent)), time.Now()
	default:
		t.refusals, *refusedAt = append(t.refusals, time.Since(sent)), time.Now()
	}
	if resp.StatusCode == http.StatusTooManyRequests {
		t.blamed++
	}
}
