// Package webhook delivers alarms' notices to a URL, each at least once, signed
// as Standard Webhooks describes. It keeps no queue: it asks again and again for
// every incident's story, and sends what it has no record of having delivered.
package webhook

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
)

// Options is what a Sender needs.
type Options struct {
	URL string
	// Secret is in the form "whsec_BASE64".
	Secret string
	// Stories returns each incident's notices, in order.
	Stories func(context.Context) [][]api.Notice
	Record  Record
	// Hold is how long a notice must stand before it is sent. By then the events
	// that it gathers are all in, the other replica's too, so both send the same.
	Hold time.Duration
	// Count is told of each attempt.
	Count func(Outcome)
	Log   *slog.Logger
}

// Record remembers, over a restart, which notices have been delivered.
type Record interface {
	Delivered(id string) bool
	SetDelivered(id string)
}

// Outcome is what became of an attempt to deliver a notice.
type Outcome string

// The outcomes. A notice is tried until it is delivered. One that keeps being refused lets its
// alarm's later notices pass, and is dropped once the receiver has taken one of those.
const (
	Delivered Outcome = "delivered"
	Failed    Outcome = "failed"
	Refused   Outcome = "refused"
)

// Sender tells one incident's notices in order, and different incidents' side
// by side, so that a slow or failing one holds back no other.
type Sender struct {
	options Options
	poster  *poster

	mu sync.Mutex
	// delivered and refused have the notices that the receiver has taken, or ever refused, by id.
	delivered, refused map[string]bool
	// firstSeen has when each notice that is waiting appeared, by id.
	firstSeen map[string]time.Time
	// busy has the ids of the alarms that have notices on their way.
	busy    map[string]bool
	failure string
}

// New checks the options. It sends nothing until Run.
func New(o Options) (*Sender, error) {
	s := &Sender{options: o, delivered: map[string]bool{}, refused: map[string]bool{}, busy: map[string]bool{}}
	var err error
	s.poster, err = newPoster(o.URL, o.Secret, s.attempted)
	return s, err
}

// State returns how deliveries are going.
func (s *Sender) State() api.Webhook {
	s.mu.Lock()
	defer s.mu.Unlock()
	return api.Webhook{Waiting: len(s.firstSeen), Refused: len(s.refused), Failure: s.failure}
}

// Run delivers until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	const looksPerHold = 6
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	ticker := time.NewTicker(s.options.Hold / looksPerHold)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for _, run := range s.due(s.options.Stories(ctx)) {
			deliveries.Go(func() { s.deliver(ctx, run) })
		}
	}
}

// due returns, for each incident that is not busy, the notices to send now.
func (s *Sender) due(stories [][]api.Notice) (runs [][]api.Notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, firstSeen := time.Now(), map[string]time.Time{}
	for _, story := range stories {
		run := s.unsent(story)
		for _, n := range run {
			firstSeen[n.ID] = now
			if earlier, seen := s.firstSeen[n.ID]; seen {
				firstSeen[n.ID] = earlier
			}
		}
		if held := slices.IndexFunc(run, func(n api.Notice) bool { return now.Sub(firstSeen[n.ID]) < s.options.Hold }); held >= 0 {
			run = run[:held]
		}
		if len(run) == 0 || slices.ContainsFunc(story, func(n api.Notice) bool { return s.busy[n.Alarm.ID] }) {
			continue
		}
		for _, n := range run {
			s.busy[n.Alarm.ID] = true
		}
		runs = append(runs, run)
	}
	s.firstSeen = firstSeen
	return runs
}

// unsent leaves out any notice whose alarm has had a later one delivered: a
// refused "opened" must not follow its "closed".
func (s *Sender) unsent(story []api.Notice) (run []api.Notice) {
	told := map[string]bool{}
	for _, n := range slices.Backward(story) {
		if told[n.Alarm.ID] {
			continue
		}
		if s.delivered[n.ID] || s.options.Record.Delivered(n.ID) {
			s.delivered[n.ID], told[n.Alarm.ID] = true, true
		} else {
			run = append(run, n)
		}
	}
	slices.Reverse(run)
	return run
}

func (s *Sender) deliver(ctx context.Context, run []api.Notice) {
	for i := range run {
		outcome := s.poster.post(ctx, &run[i])
		if outcome == Failed {
			return // the process is stopping
		}
		if outcome == Delivered {
			s.options.Record.SetDelivered(run[i].ID)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range run {
		delete(s.busy, n.Alarm.ID)
	}
}

func (s *Sender) attempted(id string, outcome Outcome, err error) {
	s.options.Count(outcome)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = ""
	if err != nil {
		s.failure = err.Error()
		s.options.Log.Warn("webhook "+string(outcome), "event", id, "error", err)
	}
	if outcome == Refused {
		s.refused[id] = true
	}
}
