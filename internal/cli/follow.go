package cli

import (
	"context"
	"errors"
	"io"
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
	var unprinted unprinted
	var missed missedNotices
	defer missed.flush(cmd.ErrOrStderr())
	for u, err := range f.updatesByName(cmd.Context(), c, cmd.ErrOrStderr(), lookUpEvery) {
		unprinted.take(u.Event)
		switch p := refusal(err); {
		case p != nil && !p.Temporary():
			return err
		case err != nil:
			status = err
			watcher.lost(cmd.ErrOrStderr(), err)
			continue
		case u.Event.Change != nil && f.format == "text":
			unprinted.note(api.Entries{Pending: u.Event.Change.Pending, Readings: u.Event.Change.Readings}, watcher.begun())
			err = watcher.add(u.Event.Change)
		case u.Event.Change != nil && u.Event.Change.Late != nil:
			printLate(cmd.ErrOrStderr(), f.query.Kind, u.Event.Change.Late)
		case u.Event.Label == nil:
		case f.format == "text":
			status, err = labelStatus(u.Sum.Head().Label), watcher.label(u.Sum.Head(), &unprinted)
		// Labels come twice a second, give or take, and --every must not miss one by a hair.
		case time.Since(printed) >= f.every-f.every/8:
			a := u.Sum.Answer()
			status, printed, watcher.failing = labelStatus(a.Label), time.Now(), false
			printLate(cmd.ErrOrStderr(), f.query.Kind, unprinted.passed(a))
			err = printAnswer(out, f.format, f.query.Kind, a)
		}
		if err != nil {
			return err
		}
		if l := u.Event.Label; l != nil {
			missed.add(cmd.ErrOrStderr(), l)
		}
	}
	return status
}

// missedNotices prints what labels have missed. A poll may miss something each time, so those are joined for a heartbeat.
type missedNotices struct {
	held    *api.Missed
	printed time.Time
}

func (n *missedNotices) add(stderr io.Writer, l *api.Labeling) {
	n.held = n.held.Join(l.Missed)
	// A poll's label is made up, and has no Asked.
	if polled := l.Asked == 0; !polled || api.Time(time.Since(n.printed).Milliseconds()) >= heartbeat {
		n.flush(stderr)
	}
}

func (n *missedNotices) flush(stderr io.Writer) {
	if n.held != nil {
		printMissed(stderr, n.held)
		n.held, n.printed = nil, time.Now()
	}
}

// updates follows the query as a stream. If it cannot be one, as when its window
// does not move or is very large, it is asked again and again.
func (f *queryFlags) updates(ctx context.Context, c *client.Client) iter.Seq2[client.Step, error] {
	return func(yield func(client.Step, error) bool) {
		var window polledWindow
		began := time.Now()
		pass := func(u client.Step, err error) bool {
			if err != nil {
				window.Failed(began)
			}
			return yield(u, err)
		}
		for u, err := range c.Follow(ctx, api.StreamQuery{Query: f.query, AllParts: f.format != "text"}) {
			if p := refusal(err); p != nil && p.Status == http.StatusBadRequest {
				break
			}
			if window.Streamed(u.Event); !pass(u, err) {
				return
			}
		}
		for tick := time.Tick(f.every); ctx.Err() == nil; {
			if !f.poll(ctx, c, &window, pass) {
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
func (f *queryFlags) poll(ctx context.Context, c *client.Client, window *polledWindow, yield func(client.Step, error) bool) (more bool) {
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
		if !yield(client.Step{}, client.ErrNoLabel) {
			return false
		}
		<-done
	}
	if ctx.Err() != nil || err != nil {
		return ctx.Err() == nil && yield(client.Step{}, err)
	}
	var label api.Labeling
	if moves := f.query.Last != 0 && f.query.To == 0; moves {
		label.Missed = window.Polled(a)
	}
	var sum api.Sum
	if err := sum.Apply(api.Event{Answer: a}); err != nil {
		return yield(client.Step{}, err)
	}
	return yield(client.Step{Sum: &sum, Event: api.Event{Answer: a}}, nil) && yield(client.Step{Sum: &sum, Event: api.Event{Label: &label}}, nil)
}
