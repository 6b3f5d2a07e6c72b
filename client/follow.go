package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/export"
)

const (
	// streamQuiet is how long a stream's server may send nothing. One that is
	// well sends something every half second, even while it waits for storage.
	streamQuiet = 1250 * time.Millisecond
	// longestQuiet is for a stream that has nowhere else to go, or has only just
	// moved. Servers that are all busy are not helped by streams changing places.
	longestQuiet = 8 * time.Second
	// A label that comes lateLabel later than the promptest is not believed. Past
	// mostLate the events have queued up somewhere, and a new answer is the way to catch up.
	lateLabel = 1500 * time.Millisecond
	mostLate  = 8 * time.Second
	// The first label's own age counts too, beyond what a server may take for it: firstWait, and two round trips to storage.
	firstWait = 400 * time.Millisecond
	// Labels that are late alike, within lateAlike, from one lateSpell to the next may only be dated by a clock that has been set.
	lateSpell, lateAlike = 2 * time.Second, 250 * time.Millisecond
	// A server that sends no labels is left after unlabelledStay, and up to twice as much again.
	unlabelledStay = 5 * time.Second
	// degradedStay is how long to stay with a degraded server after trying another.
	degradedStay = 5 * time.Second
	// No row comes while a stream moves, and a flooded nation's first answer takes many seconds. So it leaves a degraded server
	// only once that has been so for degradedPerMove times as long as its first answer took. An answer that has grown
	// since counts degradedPerSize times, which for a flooded nation is 10 s: the server may be bringing no rows at all.
	degradedPerMove, degradedPerSize = 10, 3
)

var (
	errQuiet      = errors.New("it has stopped sending")
	errBehind     = errors.New("its events have fallen behind")
	errUnlabelled = errors.New("it has no time for the query")
	errDegraded   = errors.New("it has lost most of its storage nodes")
	errSevered    = errors.New("it cannot reach another shard")
	// errTooLarge is a refusal, since no other server would do better over the same link.
	errTooLarge = &api.Problem{Type: "about:blank", Title: http.StatusText(http.StatusBadRequest), Status: http.StatusBadRequest,
		Detail: "the stream is too large for this link: narrow the query"}
)

// follow hands on one connection's events, and returns why it ended.
func (f *follower) follow(ctx context.Context, s *server) (why error) {
	if s == f.leftServer {
		f.leftServer = nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A first answer may be slow by nature, so each failure gives the next longer.
	quiet := time.AfterFunc(min(giveUpAfter, api.LabelPatience+f.size.extraWait()+time.Duration(f.failures-1)*time.Second), func() { cancel(errQuiet) })
	defer quiet.Stop()
	var asked atomic.Pointer[time.Time]
	asked.Store(new(time.Now()))
	connected := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { asked.Store(new(time.Now())) }}
	body, trip, err := f.client.openStream(httptrace.WithClientTrace(ctx, connected), s.base, f.path, f.id)
	if err != nil {
		return err
	}
	defer body.Close()

	if f.client.fleet.Load().isAway(s, f.subregions) {
		go f.awaitHome(ctx, func() { cancel(errAway) })
	}
	alone := len(f.client.fleet.Load().servers) == 1
	patience := func() time.Duration {
		if alone || time.Since(f.leftQuiet) < longestQuiet {
			return longestQuiet
		}
		return min(longestQuiet, streamQuiet+f.size.extraWait())
	}
	stay := unlabelledStay + rand.N(2*unlabelledStay)
	unlabelled := time.AfterFunc(math.MaxInt64, func() {
		if !alone {
			cancel(errUnlabelled)
		}
	})
	defer unlabelled.Stop()
	overdue := f.watchOverdue(ctx, s, func() { cancel(errUnlabelled) })
	defer overdue.timer.Stop()
	opening := time.AfterFunc(api.FirstAnswerPatience, func() { cancel(errTooLarge) })
	defer opening.Stop()
	lines := bufio.NewReaderSize(watchedReader{body, quiet, patience}, 16<<10)
	responded := time.Now()
	lag := lateness{began: responded}
	f.heldUp = 0
	if due := asked.Load().Add(firstWait + 2*trip); due.Before(lag.began) {
		lag.began = due
	}
	// While it looks for a better server than a degraded one, the first events wait for their label.
	comparing, held := f.comparing(), []api.Event(nil)
	// It goes on reading a degraded server until there is another to try.
	var degraded *api.Labeling
	// slowFirst is how much longer than usual the first answer took.
	var slowFirst time.Duration
	stayOn := func() {}
	defer func() {
		if stayOn(); errors.Is(context.Cause(ctx), errDegraded) {
			if why = errDegraded; degraded != nil {
				f.leftDegraded, f.leftServer, f.leftDoubts, why = time.Now(), s, degraded.Doubts, whyLeave(degraded)
			}
		}
	}()
	for {
		overdue.reading.Store(true)
		e, err := readEvent(lines)
		if overdue.reading.Store(false); err != nil {
			switch cause := context.Cause(ctx); {
			case errors.Is(cause, errTooLarge), errors.Is(cause, errAway):
				return cause
			case errors.Is(cause, errQuiet):
				f.leftQuiet, err = time.Now(), cause
			case errors.Is(cause, errUnlabelled):
				f.leftUnlabelled, err = time.Now(), cause
			}
			return fmt.Errorf("the stream broke: %w", err)
		}
		if opening.Stop() {
			slowFirst = max(0, time.Since(responded)-firstWait)
			unlabelled.Reset(giveUpAfter + 2*time.Since(lag.began)) // a slow first answer leaves more to catch up on
		}
		if f.size.add(e); e.Answer != nil {
			e.Broke = slices.Clip(f.broke)
		}
		if e.Answer != nil && f.id == "" && f.broken {
			f.missStart(e.Answer)
		}
		switch {
		case comparing && e.Label == nil:
			held = append(held, e)
			continue
		case comparing && e.Label.Doubts > f.leftDoubts:
			f.failures = 0
			return whyLeave(e.Label)
		}
		for _, earlier := range held {
			if !f.hand(ctx, arrival{event: earlier}) {
				return context.Cause(ctx)
			}
		}
		if comparing, held = false, nil; e.Label != nil {
			f.failures, f.missed, f.id = 0, f.missed.Join(e.Label.Missed), e.Label.ID
			late := lag.of(e.Label)
			switch {
			case late > mostLate+lag.backlog && lag.backlog-f.heldUp > mostLate: // behind from the start by the link's fault, and losing ground
				return errTooLarge
			case late > mostLate+lag.backlog, lag.stuck(late):
				return errBehind
			case late > lateLabel:
				continue
			}
			unlabelled.Reset(stay + f.size.extraWait())
			if !f.handLabel(ctx, e.Label, lateLabel-late) {
				continue
			}
			if overdue.labelled(max(slowFirst, f.size.extraWait())); !e.Label.Degraded {
				s.noteServed()
			}
		} else if !f.hand(ctx, arrival{event: e}) {
			return context.Cause(ctx)
		}
		switch {
		case e.Label == nil || alone || time.Since(f.leftDegraded) <= degradedStay:
		case !e.Label.Degraded:
			stayOn()
			degraded = nil
		case degraded == nil || degraded.Doubts != e.Label.Doubts:
			stayOn()
			degraded = &api.Labeling{Doubts: e.Label.Doubts}
			pause := max(degradedPerMove*slowFirst, degradedPerSize*f.size.extraWait())
			stayOn = f.scout(ctx, s, degraded.Doubts.KeepShard(), pause, func() { cancel(errDegraded) })
		}
	}
}

// scout calls leave once a degraded server may be left and a pause is over, unless it is stopped first.
func (f *follower) scout(ctx context.Context, degraded *server, keepShard bool, pause time.Duration, leave func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	again := time.Since(f.leftDegraded) < 2*degradedStay
	go func() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if f.awaitOther(ctx, degraded, keepShard, again) {
			leave()
		}
	}()
	return cancel
}

// comparing reports whether it has just left a degraded server, to which it can go back.
func (f *follower) comparing() bool {
	return f.leftServer != nil && time.Since(f.leftDegraded) < degradedStay
}

// handLabel passes one over if the caller has not taken it in time, and keeps what it has missed for the next.
func (f *follower) handLabel(ctx context.Context, label *api.Labeling, within time.Duration) (taken bool) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	label.Missed = f.missed
	if taken = f.hand(ctx, arrival{event: api.Event{Label: label}, stale: time.Now().Add(within)}); taken {
		f.missed = nil
	}
	return taken
}

func whyLeave(degraded *api.Labeling) error {
	if degraded.Doubts.KeepShard() {
		return errSevered
	}
	return errDegraded
}

// lateness tells how much later a connection's labels come than they could, whatever the server's clock says.
type lateness struct {
	// began is when the response did, or should have. The first label had been made by then, so the wait for it counts as late.
	began time.Time
	// promptest has the difference between the two clocks in it.
	promptest time.Duration
	// backlog is that wait, while the events that queued behind the first answer are still coming.
	backlog time.Duration
	started bool
	// least is the least lateness of the spell that began at spell, and leastBefore that of the one before.
	spell              time.Time
	least, leastBefore time.Duration
}

// stuck reports whether the labels stay too late, and neither catch up nor fall further behind. Only a new connection tells why.
func (l *lateness) stuck(late time.Duration) bool {
	if time.Since(l.spell) < lateSpell {
		l.least = min(l.least, late)
		return false
	}
	stuck := min(l.least, l.leastBefore) > lateLabel && (l.least-l.leastBefore).Abs() < lateAlike && l.backlog <= mostLate
	l.spell, l.least, l.leastBefore = time.Now(), late, l.least
	return stuck
}

func (l *lateness) of(label *api.Labeling) time.Duration {
	age := time.Since(label.Asked.UTC())
	if !l.started {
		l.started, l.backlog = true, time.Since(l.began)
		l.promptest = age - l.backlog
	}
	l.promptest = min(l.promptest, age)
	l.backlog = min(l.backlog, age-l.promptest)
	return age - l.promptest
}

// openStream also returns the round trip to storage that this response gives. That of the client's other answers may be an overloaded server's own delay.
func (c *Client) openStream(ctx context.Context, base, path, id string) (_ io.ReadCloser, trip time.Duration, _ error) {
	var n need
	defer n.end()
	resp, err := c.send(n.traced(ctx, new(httptrace.ClientTrace)), base, request{method: http.MethodGet, path: path, stream: true, lastEventID: id})
	if err != nil {
		return nil, 0, err
	}
	if resp.StatusCode == http.StatusOK {
		c.noteRoundTrip(resp.Header)
		return resp.Body, roundTripIn(resp.Header), nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<20)) // the status alone will do
	return nil, 0, problemIn(resp.StatusCode, text)
}

// watchedReader runs a timer only while it waits for bytes.
type watchedReader struct {
	io.Reader
	quiet *time.Timer
	limit func() time.Duration
}

func (r watchedReader) Read(b []byte) (int, error) {
	r.quiet.Reset(r.limit())
	defer r.quiet.Stop()
	return r.Reader.Read(b)
}

// readEvent returns the next server-sent event that it knows. One that is cut off is an error.
func readEvent(lines *bufio.Reader) (e api.Event, err error) {
	var name string
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return e, err
		}
		field, value, _ := bytes.Cut(bytes.TrimSpace(line), []byte(":"))
		switch string(field) {
		case "":
			if e.Label != nil {
				return e, nil
			}
		case "id": // Levee's follows a label's data
			if e.Label != nil {
				e.Label.ID = string(bytes.TrimSpace(value))
			}
		case "event":
			name = string(bytes.TrimSpace(value))
		case "data": // Levee's is always one line
			switch name {
			case api.AnswerEvent:
				e.Answer = new(api.Answer)
				return e, notJSON(export.ReadJSON(value, e.Answer))
			case api.ChangeEvent:
				e.Change = new(api.Change)
				return e, notJSON(export.ReadChange(value, e.Change))
			case api.LabelEvent:
				if err := Decode(value, &e.Label); err != nil {
					return e, err
				}
			}
		}
	}
}
