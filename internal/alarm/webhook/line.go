package webhook

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/levee/api"
)

// line runs one desk's outbox with real time and connections, for as long as the desk keeps its URL.
type line struct {
	poster *poster
	count  func(Outcome)
	log    *slog.Logger
	// stop ends the attempts, for which running waits.
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	desk   Desk
	outbox *outbox
	// refused has the ids of the events that the receiver has ever objected to.
	refused  map[string]bool
	failure  string
	receiver receiverState
}

func (s *Sender) newLine(ctx context.Context, d Desk) (_ *line, err error) {
	o := &s.options
	l := &line{desk: d, count: o.Count, log: o.Log, refused: map[string]bool{}}
	if d.District != "" {
		l.log = l.log.With("district", d.District)
	}
	if l.poster, err = newPoster(d.URL, d.Secret, o.Now, o.NowInDoubt); err != nil {
		return nil, err
	}
	if s.transport != nil {
		l.poster.client.Transport = s.transport
	}
	if l.outbox, err = newOutbox(o.Origin, d.Record, o.Hold); err != nil {
		return nil, err
	}
	l.ctx, l.stop = context.WithCancel(ctx)
	l.running.Go(func() { l.watchReceiver(l.ctx) })
	return l, nil
}

func (l *line) close() {
	l.stop()
	l.running.Wait()
}

// look gives the outbox a view, and begins the attempts that are due.
func (l *line) look(v *View) {
	l.mu.Lock()
	defer l.mu.Unlock()
	to := checksum(l.desk.URL)
	if v.Era != 0 {
		to += fmt.Sprint("/", v.Era)
	}
	l.outbox.look(time.Now(), v, to, l.desk.Wants)
	l.send()
}

// send must be called with the lock.
func (l *line) send() {
	for l.ctx.Err() == nil {
		at := l.outbox.next(time.Now())
		if at == nil {
			return
		}
		l.running.Go(func() {
			r := l.poster.post(l.ctx, at.notice)
			l.mu.Lock()
			defer l.mu.Unlock()
			l.outbox.done(time.Now(), at, r)
			l.attempted(at.notice.ID, r)
			l.send()
		})
	}
}

// attempted must be called with the lock.
func (l *line) attempted(id string, r reply) {
	if l.ctx.Err() != nil {
		return
	}
	l.count(r.outcome)
	l.failure, l.receiver.failure = "", ""
	if r.err != nil {
		l.failure = r.err.Error()
		l.log.Warn("webhook "+string(r.outcome), "event", id, "error", r.err)
	}
	if r.outcome == Refused {
		l.refused[id] = true
	}
}

func (l *line) state() api.Webhook {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := api.Webhook{Waiting: len(l.outbox.waiting), Refused: len(l.refused), Failure: cmp.Or(l.failure, l.receiver.failure)}
	if state.Failure != "" && l.desk.District != "" {
		state.Failure = l.desk.District + ": " + state.Failure
	}
	return state
}
