package cli

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// lookUpEvery is how often a watch asks what its stretches mean.
const lookUpEvery = 5 * time.Second

// updatesByName is updates, but begins again whenever a stretch that the query names is redefined.
func (f *queryFlags) updatesByName(ctx context.Context, c *client.Client, stderr io.Writer, every time.Duration) iter.Seq2[client.Step, error] {
	if _, err := api.ParseSubregions(f.subregions.String()); err == nil || len(f.subregions) == 0 {
		return f.updates(ctx, c)
	}
	return func(yield func(client.Step, error) bool) {
		var began api.Time
		for again := false; ; again = true {
			current, end := context.WithCancel(ctx)
			redefined := make(chan error, 1)
			was, now := f.query.Subregions, api.Subregions(nil)
			go func() {
				defer end()
				var err error
				now, err = f.subregions.awaitChange(current, c, was, every)
				redefined <- err
			}()
			for u, err := range f.updates(current, c) {
				if l := u.Event.Label; l != nil {
					if began == 0 {
						began = max(u.Sum.Head().From, u.Sum.Head().Started-1)
					} else if again && began < u.Sum.Head().From { // the new stream knows nothing of the old one's gaps
						l.Missed = l.Missed.Join(&api.Missed{Subregions: was, From: began, To: u.Sum.Head().From})
					}
					again = false
				}
				if !yield(u, err) {
					end()
					return
				}
			}
			end()
			if err := <-redefined; err != nil {
				if refusal(err) != nil {
					yield(client.Step{}, err)
				}
				return
			}
			f.query.Subregions = now
			fmt.Fprintf(stderr, "REDEFINED: %s now means subregions %v\n", f.subregions.String(), now)
		}
	}
}

// awaitChange returns what the flag means, once that is no longer what it was. It fails when ctx ends, or a name is gone.
func (v *placesValue) awaitChange(ctx context.Context, c *client.Client, was api.Subregions, every time.Duration) (api.Subregions, error) {
	for tick := time.Tick(every); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-tick:
		}
		now, err := v.resolve(ctx, c)
		if p := refusal(err); p != nil && !p.Temporary() || err == nil && !slices.Equal(now, was) {
			return now, err
		}
	}
}
