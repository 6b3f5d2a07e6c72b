//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/judge/check"
)

// singles are requests that are timed one at a time. Each is given the example query, at a new place.
var singles = []struct {
	name  string
	times int
	ask   func(context.Context, *client.Client, api.Query) error
}{
	{"proof", 9, func(ctx context.Context, c *client.Client, q api.Query) error { return errorOf(c.Proof(ctx, q)) }},
	{"alarms", 21, func(ctx context.Context, c *client.Client, _ api.Query) error { return errorOf(c.Alarms(ctx)) }},
	{"status", 21, func(ctx context.Context, c *client.Client, _ api.Query) error { return errorOf(c.Status(ctx)) }},
	{"operator log", 21, func(ctx context.Context, c *client.Client, _ api.Query) error { return errorOf(c.Actions(ctx)) }},
	{"overview above 80", 21, func(ctx context.Context, c *client.Client, q api.Query) error {
		q.Subregions = nil
		return errorOf(c.Overview(ctx, q))
	}},
	{"overview of an hour", 21, func(ctx context.Context, c *client.Client, q api.Query) error {
		return errorOf(c.Overview(ctx, api.Query{Kind: q.Kind, Last: time.Hour}))
	}},
	{"a new stream's first answer", 21, func(ctx context.Context, c *client.Client, q api.Query) error {
		for _, err := range c.Stream(ctx, api.StreamQuery{Query: q}) {
			return err
		}
		return errors.New("the stream ended with no answer")
	}},
}

func errorOf[T any](_ T, err error) error { return err }

// timeSingles prints each one's median and range.
func (b *bench) timeSingles(ctx context.Context, ours *levee, w workload, data *snapshot) error {
	if err := b.place(ours, elsewhere); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(b.options.seed, 0))
	for _, s := range singles {
		waits := make([]time.Duration, s.times)
		for i := range waits {
			sleep(ctx, 50*time.Millisecond)
			began := time.Now()
			if err := s.ask(ctx, ours.client, w.shape(random, data)); err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			waits[i] = time.Since(began)
		}
		slices.Sort(waits)
		fmt.Printf("%s, %s: %.1f (%.1f-%.1f) ms\n", w.name, s.name, ms(check.Quantile(waits, 0.5)), ms(waits[0]), ms(waits[len(waits)-1]))
	}
	return nil
}
