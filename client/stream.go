package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"example.com/levee/api"
)

// ErrNoLabel says that a stream has had no label for api.LabelPatience. The
// stream goes on, and begins again with a whole answer once a server gives one.
var ErrNoLabel = errors.New("the stream has had no label for " + api.LabelPatience.String())

// Update is a step of a standing query.
type Update struct {
	// Answer is what the events so far add up to. The next Update changes it.
	Answer *api.Answer
	// Event is the one that was just added.
	Event api.Event
}

// Stream follows a standing query until ctx ends, and yields the answer anew
// after each event. An alarming reading comes the moment that the control
// center has it; after each label, the answer keeps all five promises.
//
// What arrives too late for the window, or passes it during a break, is in a change's Late,
// at least once. Where the server cannot vouch for that, a label's Missed says what to query.
//
// With ErrNoLabel the answer and all its parts become unavailable, and the
// stream goes on. Any other error is the last, and comes with an empty Update.
//
// To keep the readings in one list takes time in proportion to their number. For a flood's, use Follow.
func (c *Client) Stream(ctx context.Context, q api.StreamQuery) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		a := new(api.Answer)
		if err := addUp(c.Events(ctx, q), a, a.Apply, func(e api.Event, err error) bool { return yield(Update{a, e}, err) }); err != nil {
			yield(Update{}, err)
		}
	}
}

// Step is an Update whose answer is kept by subregion.
type Step struct {
	// Sum is what the events so far add up to. The next Step changes it.
	Sum *api.Sum
	// Event is the one that was just added.
	Event api.Event
}

// Follow is Stream for an answer of any size. Each step costs only what it changes.
func (c *Client) Follow(ctx context.Context, q api.StreamQuery) iter.Seq2[Step, error] {
	return func(yield func(Step, error) bool) {
		sum := new(api.Sum)
		if err := addUp(c.Events(ctx, q), sum.Head(), sum.Apply, func(e api.Event, err error) bool { return yield(Step{sum, e}, err) }); err != nil {
			yield(Step{}, err)
		}
	}
}

// addUp applies each event and yields it. It keeps the labels of head unavailable while the stream has none, and returns the error that ends it, if any.
func addUp(events iter.Seq2[api.Event, error], head *api.Answer, apply func(api.Event) error, yield func(api.Event, error) bool) error {
	head.Label = api.Unavailable
	for e, err := range events {
		switch {
		case errors.Is(err, ErrNoLabel):
			head.Label = api.Unavailable
			for i := range head.Subregions {
				head.Subregions[i].Label, head.Subregions[i].Reason = api.Unavailable, ErrNoLabel.Error()
			}
		case err == nil:
			err = apply(e)
		}
		if err != nil && !errors.Is(err, ErrNoLabel) {
			return err
		}
		if !yield(e, err) {
			break
		}
	}
	return nil
}

// Events is Stream for a caller that adds the events up for itself. When a
// server dies, hangs or loses its storage nodes, it moves to the next.
func (c *Client) Events(ctx context.Context, q api.StreamQuery) iter.Seq2[api.Event, error] {
	return c.events(ctx, q.Subregions, "/v1/readings/stream?"+q.Values().Encode(), q.LastEventID)
}

// EventsAt is to Events what Do is to Query: it takes a path with its parameters.
func (c *Client) EventsAt(ctx context.Context, path string) iter.Seq2[api.Event, error] {
	return c.events(ctx, nil, path, "")
}

// EventsAfter is EventsAt for a stream that goes on after the label with an ID.
func (c *Client) EventsAfter(ctx context.Context, path, id string) iter.Seq2[api.Event, error] {
	return c.events(ctx, nil, path, id)
}

func (c *Client) events(ctx context.Context, subregions []int, path, id string) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		f := &follower{client: c, subregions: subregions, path: path, id: id, began: time.Now(), arrivals: make(chan arrival)}
		go f.run(ctx)
		expiry := time.NewTimer(api.LabelPatience)
		defer expiry.Stop()
		var trouble error      // the latest since the last label
		var missed *api.Missed // of the labels that went stale on their way from the follower
		for more := true; more; {
			select {
			case <-ctx.Done():
				return
			case <-expiry.C:
				more = yield(api.Event{}, noLabel(trouble))
			case a := <-f.arrivals:
				if l := a.event.Label; l != nil {
					if missed = missed.Join(l.Missed); time.Now().After(a.stale) {
						continue
					}
					l.Missed, missed = missed, nil
				}
				switch {
				case a.err == nil:
					more = yield(a.event, nil)
				case final(a.err):
					yield(api.Event{}, a.err)
					return
				default:
					trouble = a.err
				}
				// Counting from here, the caller's own time is not taken for the server's.
				// An answer bears a label too, and its connection may break before the next event.
				if a.event.Label != nil || a.event.Answer != nil {
					trouble = nil
					expiry.Reset(api.LabelPatience)
				}
			}
		}
	}
}

func noLabel(trouble error) error {
	if trouble == nil {
		return ErrNoLabel
	}
	return fmt.Errorf("%w: %v", ErrNoLabel, trouble) //nolint:errorlint // a refusal that has been outlasted must not match
}

// arrival is an event, or why a connection ended.
type arrival struct {
	event api.Event
	err   error
	// stale is set for a label, and is when it may no longer be yielded.
	stale time.Time
}

// follower keeps one stream connected to some server.
type follower struct {
	client     *Client
	subregions []int
	path       string
	arrivals   chan arrival
	// failures counts the connections in a row that gave no label.
	failures int
	// These are when it last moved on from a server that had lost its storage nodes, gone quiet, or sent no labels.
	leftDegraded, leftQuiet, leftUnlabelled time.Time
	// leftServer is the degraded one, unless it has failed since, and leftDoubts were its doubts.
	leftServer *server
	leftDoubts api.Doubts
	// missed is from the labels that were passed over.
	missed *api.Missed
	// id is that of the latest label.
	id string
	// began is when it first tried, and broken says that a try has ended since.
	began  time.Time
	broken bool
	// broke is for the next answer's Broke.
	broke []string
	size  answerSize
	// heldUp is how long the present connection has waited for the caller to take its events.
	heldUp time.Duration
}

// missStart takes an answer that comes after a break, with no id to resume from. The window has been moving since the first try.
func (f *follower) missStart(a *api.Answer) {
	m := &api.Missed{From: max(a.From-api.Time(time.Since(f.began).Milliseconds())-1, a.Started-1), To: a.From}
	for _, p := range a.Subregions {
		if p.Started == 0 { // or else it began only within the window
			m.Subregions = append(m.Subregions, p.Subregion)
		}
	}
	if m.From < m.To && len(m.Subregions) > 0 {
		f.missed = f.missed.Join(m)
	}
}

// retryPause, and up to as much again, passes once every server has failed in
// turn. The spread keeps a crowd of streams from coming back all at once.
// overloadPause takes its place if one was overloaded.
const (
	retryPause    = 200 * time.Millisecond
	overloadPause = 2 * time.Second
)

// mostBroke bounds an event's Broke.
const mostBroke = 10

func (f *follower) run(ctx context.Context) {
	for {
		pause, answered, labelled := retryPause, false, false
		var kept *server // only its replicas are left to try in this round
		for i, s := range f.client.forReading(f.subregions) {
			if kept != nil && s.shard != kept.shard || kept == nil && answered && i >= f.client.fleet.Load().near() {
				continue
			}
			if f.passesOver(s, labelled) || f.client.fleet.Load().homeIsOnlyBusy(s, f.subregions) {
				continue
			}
			f.failures++
			err := f.follow(ctx, s)
			f.broken, labelled = true, labelled || f.failures == 0
			answered = answered || f.failures == 0 || refused(err)
			why := fmt.Errorf("%s: %w", s.base, err)
			if len(f.broke) < mostBroke {
				f.broke = append(f.broke, why.Error())
			}
			if ctx.Err() != nil || !f.hand(ctx, arrival{err: why}) || final(err) {
				return
			}
			if errors.Is(err, errAway) {
				break
			}
			if overloaded(err) {
				pause = overloadPause
				s.noteServed()
			}
			if overloaded(err) && s.shard != noShard && f.client.fleet.Load().soleShard(f.subregions) == s.shard {
				kept = s // another shard would only pass the stream back to this one
			}
			switch {
			case errors.Is(err, errSevered):
				kept = s
			case !errors.Is(err, errBehind):
				s.shun()
			}
		}
		if f.failures > 0 && !f.comparing() {
			select {
			case <-ctx.Done():
			case <-time.After(pause + rand.N(pause)):
			}
		}
	}
}

func (f *follower) hand(ctx context.Context, a arrival) bool {
	began := time.Now()
	defer func() { f.heldUp += time.Since(began) }()
	select {
	case f.arrivals <- a:
		if a.event.Answer != nil {
			f.broke = nil
		}
		return true
	case <-ctx.Done():
		return false
	}
}
