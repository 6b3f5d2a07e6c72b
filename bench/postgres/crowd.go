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
	refusals                      []time.Duration
}

// gather has the groups ask control 0 until disperse is called, which says how they fared.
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
				for r := rand.New(rand.NewPCG(uint64(i), uint64(client))); ctx.Err() == nil; {
					req, _ := http.NewRequestWithContext(ctx, http.MethodGet, l.info.Control[0]+g.path+"?"+g.shape(r, data).Values().Encode(), nil)
					req.Header = header
					got[i].ask(web, req, g.stalls)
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
			slices.Sort(t.refusals)
			notes = append(notes, fmt.Sprintf("%s: %.1f answers/s, %.0f refusals/s (p50 %.0f, p99 %.0f ms; %d blamed)", groups[i].name, float64(t.answered)/seconds,
				float64(len(t.refusals))/seconds, ms(check.Quantile(t.refusals, 0.5)), ms(check.Quantile(t.refusals, 0.99)), t.blamed))
			if t.unavailable > 0 {
				err = errors.Join(err, fmt.Errorf("%s: %d answers were unavailable", groups[i].name, t.unavailable))
			}
		}
		return notes, err
	}
}

func (t *treatment) ask(web *http.Client, req *http.Request, stalls bool) {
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
	default:
		t.refusals = append(t.refusals, time.Since(sent))
	}
	if resp.StatusCode == http.StatusTooManyRequests {
		t.blamed++
	}
}
