package cli

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

// follow is --watch. It outlasts a lost server, and says so. When interrupted,
// it exits as the last query would have.
func (f *queryFlags) follow(cmd *cobra.Command, c *client.Client) error {
	out := cmd.OutOrStdout()
	watcher := watcher{out: out, kind: f.query.Kind}
	status := errors.New("interrupted before the first answer")
	var printed time.Time
	for u, err := range f.updates(cmd.Context(), c) {
		switch p := refusal(err); {
		case p != nil && !p.Temporary():
			return err
		case err != nil:
			status = err
			watcher.lost(cmd.ErrOrStderr(), err)
			continue
		case u.Event.Change != nil && f.format == "text":
			err = watcher.add(u.Event.Change)
		case u.Event.Change != nil && u.Event.Change.Late != nil:
			printLate(cmd.ErrOrStderr(), f.query.Kind, u.Event.Change.Late)
		case u.Event.Label == nil:
		case f.format == "text":
			status, err = labelStatus(u.Answer.Label), watcher.update(u.Answer)
		// Labels come twice a second, give or take, and --every must not miss one by a hair.
		case time.Since(printed) >= f.every-f.every/8:
			status, printed, watcher.failing = labelStatus(u.Answer.Label), time.Now(), false
			err = printAnswer(out, f.format, f.query.Kind, u.Answer)
		}
		if err != nil {
			return err
		}
		if l := u.Event.Label; l != nil && l.Missed != nil {
			printMissed(cmd.ErrOrStderr(), l.Missed)
		}
	}
	return status
}

// updates follows the query as a stream. If it cannot be one, as when its window
// does not move or is very large, it is asked again and again.
func (f *queryFlags) updates(ctx context.Context, c *client.Client) iter.Seq2[client.Update, error] {
	return func(yield func(client.Update, error) bool) {
		for u, err := range c.Stream(ctx, api.StreamQuery{Query: f.query, AllParts: f.format != "text"}) {
			if p := refusal(err); p != nil && p.Status == http.StatusBadRequest {
				break
			}
			if !yield(u, err) {
				return
			}
		}
		for tick := time.Tick(f.every); ctx.Err() == nil; {
			if !f.poll(ctx, c, yield) {
				return
			}
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
	}
}

// poll asks once. If that takes as long as a stream's label lasts, it says so meanwhile.
func (f *queryFlags) poll(ctx context.Context, c *client.Client, yield func(client.Update, error) bool) (more bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		a   *api.Answer
		err error
	)
	done := make(chan struct{})
	go func() {
		defer close(done)
		a, err = c.Query(ctx, f.query)
	}()
	select {
	case <-done:
	case <-time.After(api.LabelPatience + c.RoundTrip()):
		if !yield(client.Update{}, client.ErrNoLabel) {
			return false
		}
		<-done
	}
	return ctx.Err() == nil && yield(client.Update{Answer: a, Event: api.Event{Label: new(api.Labeling)}}, err)
}
