package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// varied has a threshold from 78 to 90 kPa, and a window from one minute to ten.
func varied() api.Query {
	return api.Query{Kind: "pressure", Above: new(float64(780+rand.N(120)) / 10), Last: time.Minute + rand.N(9*time.Minute).Truncate(time.Second)}
}

// waits is how long some things took, and how many failed.
type waits struct {
	mu       sync.Mutex
	took     []time.Duration
	failures []error
}

func (w *waits) note(took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failures = append(w.failures, err)
	} else {
		w.took = append(w.took, took)
	}
}

// crowd returns a load of so many users, who take the processes in turn, and each do something over and over.
func crowd(at []*client.Client, users int, what string, do func(context.Context, *client.Client, *waits)) func(context.Context) string {
	return func(ctx context.Context) string {
		var w waits
		var all sync.WaitGroup
		began := time.Now()
		for i := range users {
			all.Go(func() {
				for ctx.Err() == nil {
					do(ctx, at[i%len(at)], &w)
				}
			})
		}
		all.Wait()
		result := fmt.Sprintf("%5.0f %s a second", float64(len(w.took))/time.Since(began).Seconds(), what)
		if slices.Sort(w.took); len(w.took) > 0 {
			at := func(percent int) float64 { return w.took[(len(w.took)-1)*percent/100].Seconds() * 1000 }
			result += fmt.Sprintf(", p50 %.1f, p99 %.1f ms", at(50), at(99))
		}
		if len(w.failures) > 0 {
			result += fmt.Sprintf("; %d failed, the first with: %.120s", len(w.failures), w.failures[0])
		}
		return result
	}
}

var errUnavailable = errors.New("unavailable")

func (seen *answers) queries(at []*client.Client, users int, draw func() api.Query) func(context.Context) string {
	return crowd(at, users, "answers", func(ctx context.Context, c *client.Client, w *waits) {
		q, sent := draw(), time.Now()
		a, err := c.Query(context.WithoutCancel(ctx), q)
		if err == nil && a.Label == api.Unavailable {
			err = errUnavailable
		}
		if w.note(time.Since(sent), err); err == nil {
			seen.add(q, sent, a)
		}
	})
}

// besideDistricts runs a load while each shard is asked 300 times a second about itself.
func besideDistricts(n *network, load func(context.Context) string) func(context.Context) string {
	var owners []*client.Client
	for first := 0; first < n.subregions; first += n.config.ShardSize {
		owners = append(owners, n.owner(first))
	}
	districts := paced(owners, 60*len(owners), 200*time.Millisecond, func(ctx context.Context, c *client.Client) error {
		return askDistrict(ctx, c, slices.Index(owners, c)*n.config.ShardSize, n.config.ShardSize)
	})
	return func(ctx context.Context) string {
		beside := make(chan string)
		go func() { beside <- districts(ctx) }()
		return load(ctx) + "; the districts:" + <-beside
	}
}

// streams times the waits between labels.
func streams(at []*client.Client, users int, draw func() api.Query) func(context.Context) string {
	return crowd(at, users, "labels", func(ctx context.Context, c *client.Client, w *waits) {
		last := time.Now()
		for e, err := range c.Events(ctx, api.StreamQuery{Query: draw()}) {
			if err == nil && e.Label != nil && e.Label.Label == api.Unavailable {
				err = errUnavailable
			}
			if ctx.Err() == nil && (err != nil || e.Label != nil) {
				w.note(time.Since(last), err)
				last = time.Now()
			}
		}
	})
}

// consoles asks for the lists and the map of a console, once a second.
func consoles(at []*client.Client, users int) func(context.Context) string {
	return crowd(at, users, "replies", func(ctx context.Context, c *client.Client, w *waits) {
		next := time.After(time.Second)
		time.Sleep(rand.N(time.Second * 9 / 10))
		for _, path := range []string{"/v1/alarms?limit=20", "/v1/status", "/v1/overview?kind=pressure&above=80&last=10m"} {
			began := time.Now()
			_, err := c.Do(context.WithoutCancel(ctx), http.MethodGet, path, nil)
			w.note(time.Since(began), err)
		}
		<-next
	})
}
