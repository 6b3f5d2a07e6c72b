package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
)

const (
	recheckEvery = time.Second
	// slowPatience is for requests that are slow by nature, or that are logged
	// each time they are carried out.
	slowPatience = 2 * time.Second
	// giveUpAfter ends a request when no server has sent a byte for so long.
	giveUpAfter = 15 * time.Second
)

type server struct {
	base  string
	shard int
	// recheckAt is zero unless the server has failed, in which case the others are asked first. It is then
	// the time, in Unix nanoseconds, from which the server's health may be checked again.
	recheckAt atomic.Int64
	// answers counts its answers to queries.
	answers atomic.Uint64
	// servedAt, in Unix nanoseconds, is for onlyBusy.
	servedAt atomic.Int64
	load
	silence
}

func (s *server) well() bool { return s.recheckAt.Load() == 0 }

func (s *server) shun() { s.recheckAt.Store(time.Now().Add(recheckEvery).UnixNano()) }

// shunned reports whether a server has failed and not been seen well since.
// It finds out in the background, so that no query pays for a second look at
// a server that still hangs.
func (c *Client) shunned(s *server) bool {
	due := s.recheckAt.Load()
	if now := time.Now(); due != 0 && now.UnixNano() >= due && s.recheckAt.CompareAndSwap(due, now.Add(recheckEvery).UnixNano()) {
		c.check(s)
	} else if s.lagged.Load() {
		s.lagged.Store(false)
		c.check(s)
	}
	return due != 0
}

// order returns the servers to try for a request about the subregions: the
// replicas of one shard or else its standby, then two of the next, which can answer for the rest.
// The others follow, for when none of those answers at all.
func (c *Client) order(subregions []int) []*server {
	f := c.fleet.Load()
	shard, turn := f.home, 0
	if len(subregions) > 0 {
		shard = max(0, subregions[0]) / f.shardSize
	}
	if c.spread {
		turn = int(c.turn.Add(1) % uint64(f.replicas))
	}
	var own, busy, well, shunned, silent, far []*server
	for i := range f.servers {
		index := (shard+i/f.replicas)*f.replicas + (turn+i)%f.replicas
		switch s := f.servers[index%len(f.servers)]; {
		case i >= f.near():
			far = append(far, s)
		case c.shunned(s):
			switch {
			case s.onlyBusy() && f.soleShard(subregions) == s.shard:
				busy = append(busy, s)
			case s.silent():
				silent = append(silent, s)
			default:
				shunned = append(shunned, s)
			}
		case i < f.replicas:
			own = append(own, s)
		default:
			well = append(well, s)
		}
	}
	if shard < len(f.standbys) {
		// One that may sleep is a last resort, and gets no checks while a replica is well. One that has only marked a list is shunned too.
		switch standby := f.standbys[shard]; {
		case len(own) == 0 && !c.shunned(standby):
			own = append(own, standby)
		case len(own) == 0 || standby.well():
			far = append(far, standby)
		}
	}
	return slices.Concat(own, busy, well, shunned, silent, far)
}

// near is how many servers are tried even if one has answered. To ask every one would multiply an overload.
func (f *fleet) near() int { return f.replicas + 2 }

// Reply is the whole body of a response that is not a problem.
type Reply struct {
	// Status is 200, or 409 for an answer that is not complete as required, or 503 for
	// an unavailable one from a process that is cut off, if no other had a better one.
	Status int
	Header http.Header
	Body   []byte
	// Unheard is set on a degraded reply if some server gave none or had no time, and so may have a better one.
	Unheard bool
	// unread stands in for the Body of a long answer, if the request allows.
	unread io.Reader
}

// replaces reports whether a degraded reply is to be kept instead of an earlier one.
func (r *Reply) replaces(earlier *Reply) bool {
	if r.lastResort() {
		return earlier.lastResort() && api.DoubtsIn(r.Header) < api.DoubtsIn(earlier.Header)
	}
	return earlier.lastResort() || api.DoubtsIn(r.Header) <= api.DoubtsIn(earlier.Header)
}

// onlyLate reports whether a degraded reply is an answer that lacks nothing, from a server behind a poor link.
func (r *Reply) onlyLate() bool {
	label := api.Label(r.Header.Get(api.LabelHeader))
	return r.Header.Get(api.DegradedHeader) != "" && api.DoubtsIn(r.Header) == 0 && r.Status == http.StatusOK && label != "" && label != api.Unavailable
}

// lastResort reports whether a reply has the status 503 for more than the lack of another shard.
func (r *Reply) lastResort() bool {
	return r.Status == http.StatusServiceUnavailable && !api.DoubtsIn(r.Header).KeepShard()
}

type outcome struct {
	server *server
	reply  *Reply
	err    error
	took   time.Duration
}

// Do sends a request for a path with its parameters, and returns the first
// whole reply. It asks the next server as soon as one fails, or alongside one
// that has gone quiet, so a request may be carried out more than once; all of
// Levee's are safe to repeat. A refusal is returned as an *api.Problem.
func (c *Client) Do(ctx context.Context, method, path string, body []byte) (*Reply, error) {
	return c.do(ctx, c.forPath(method, path), c.patience, method, path, body)
}

// DoAction is Do for a request that changes something: a server that has stalled does not carry it out later.
// Do sees to that itself for every path under /v1/.
func (c *Client) DoAction(ctx context.Context, method, path string, body []byte) (*Reply, error) {
	return c.first(ctx, c.order(nil), c.patience, request{method: method, path: path, body: body, action: true})
}

func (c *Client) do(ctx context.Context, servers []*server, patience time.Duration, method, path string, body []byte) (*Reply, error) {
	return c.first(ctx, servers, patience, request{method: method, path: path, body: body})
}

// request is the same for every server.
type request struct {
	method, path, accept string
	body                 []byte
	stream, action       bool
	lastEventID          string
	// flowing, if set, is a body that is sent as it comes.
	flowing io.Reader
	// slow is set for one that is so by nature.
	slow bool
	// unread, if set, has the body of a long answer left to be read until this ends.
	unread context.Context
}

// first returns the first whole reply of any of the servers.
func (c *Client) first(ctx context.Context, servers []*server, patience time.Duration, req request) (*Reply, error) {
	stallAfter, answers := c.stallAfter(req, patience), servers[0].answers.Load()
	patient := func() time.Duration { return c.patientFor(patience) } // a degraded reply may be the first to tell the round trip
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := race{waiting: servers, unheard: len(servers), far: max(0, len(servers)-c.fleet.Load().near()), outcomes: make(chan outcome, len(servers)), progress: newProgress(), hedges: &c.hedges}
	req.slow = patience != c.patience
	defer r.account()
	r.ask = func(s *server) (*Reply, error) { return c.attempt(ctx, s, req, r.progress) }
	r.askNext()
	timer, stall := time.NewTimer(patient()), time.NewTimer(stallAfter)
	defer timer.Stop()
	defer stall.Stop()
	var abandoned <-chan struct{} // an attempt that does not linger ends by itself
	if req.mayLinger() {
		abandoned = ctx.Done()
	}
	for len(r.running) > 0 {
		select {
		case <-abandoned:
			return r.giveUp(ctx.Err())
		case o := <-r.outcomes:
			if ctx.Err() != nil {
				return r.giveUp(ctx.Err())
			}
			if overloaded(o.err) && c.fleet.Load().soleShard(req.subregions()) == o.server.shard {
				r.waiting, r.far = slices.DeleteFunc(slices.Clone(r.waiting), func(s *server) bool { return s.shard != o.server.shard }), 0
			}
			if overloaded(o.err) && o.server.shard == noShard {
				r.afterBusyGateway()
			}
			if r.settle(o) {
				r.winner = o.server
				return o.reply, r.unlessInForce(o.err)
			}
		case <-stall.C:
			if r.progress.quiet() >= stallAfter && servers[0].answers.Load() == answers && !r.hedge() {
				stall.Reset(hedgePoll)
			}
		case <-r.progress.trickles:
			if !r.hedge() {
				time.AfterFunc(hedgePoll, func() { r.progress.trickles <- struct{}{} })
			}
		case <-timer.C:
			quiet, patience := r.progress.quiet(), patient()
			if r.fallback != nil {
				patience = r.forBetter(patience)
			}
			if quiet >= giveUpAfter || quiet >= patience && r.fallback != nil {
				return r.giveUp(fmt.Errorf("%s sent nothing for %v", r.running[0].base, giveUpAfter))
			}
			if quiet >= patience {
				if quiet = 0; !r.hedge() {
					patience = hedgePoll
				}
			}
			timer.Reset(patience - quiet)
		}
	}
	return r.giveUp(nil)
}

// race is one request's attempts.
type race struct {
	ask              func(*server) (*Reply, error)
	waiting, running []*server
	outcomes         chan outcome
	progress         *progress
	failures         []error
	// fallback is the best of the degraded replies, which stands if no better comes. slowest is the longest that one took.
	fallback *Reply
	slowest  time.Duration
	// The last far of those waiting are asked only while none has answered.
	far      int
	answered bool
	// unheard counts those that have neither replied, nor refused for another reason than overload.
	unheard int
	// hedged are the servers that were asked alongside another, and winner is the one whose reply stands.
	hedges *hedges
	hedged []*server
	winner *server
	// metBusyGateway is set once a gateway has refused for overload.
	metBusyGateway bool
	// late is set once a hedge has been due.
	late bool
}

func (r *race) hasNext() bool { return len(r.waiting) > 0 && (!r.answered || len(r.waiting) > r.far) }

func (r *race) askNext() {
	if r.fallback != nil {
		r.dropSilent()
		defer r.noteLaggards()
	}
	if !r.hasNext() {
		return
	}
	s := r.waiting[0]
	r.waiting, r.running = r.waiting[1:], append(r.running, s)
	r.progress.mark()
	go func() {
		began := time.Now()
		reply, err := r.ask(s)
		r.outcomes <- outcome{s, reply, err, time.Since(began)}
	}()
}

// forBetter returns how long to wait for a better reply than a degraded one. It has as far to come,
// and may have more in it. Only a server that has already failed gets no time for that.
func (r *race) forBetter(patience time.Duration) time.Duration {
	if slices.ContainsFunc(r.running, (*server).well) {
		patience = max(patience, slowPatience)
	}
	return min(patience+2*r.slowest, giveUpAfter)
}

// settle reports whether an outcome ends the race. If not, it asks the next server.
func (r *race) settle(o outcome) bool {
	i := slices.Index(r.running, o.server)
	if i < 0 { // keepShard has dropped it
		return false
	}
	if o.err == nil || refused(o.err) {
		if r.answered = true; !overloaded(o.err) {
			r.unheard--
		}
	}
	switch {
	case o.err == nil && o.reply.onlyLate():
		o.server.shun()
		return true
	case o.err == nil && o.reply.Header.Get(api.DegradedHeader) != "":
		if r.slowest = max(r.slowest, o.took); r.fallback == nil || o.reply.replaces(r.fallback) {
			r.fallback, r.winner = o.reply, o.server
		}
		if api.DoubtsIn(o.reply.Header).KeepShard() {
			r.keepShard(o.server)
			return false
		}
	case o.err == nil || final(o.err) || overloadedEverywhere(o.err) && r.fallback == nil:
		for _, overtaken := range r.running[:i] {
			overtaken.shun()
		}
		return true
	default:
		r.failures = append(r.failures, fmt.Errorf("%s: %w", o.server.base, o.err))
	}
	if o.server.shun(); overloaded(o.err) {
		o.server.noteServed()
	} else {
		o.server.servedAt.Store(0)
	}
	r.running = slices.Delete(r.running, i, i+1)
	r.askNext()
	return false
}

// unlessInForce replaces the refusal of a token by an earlier server's word that the change is in force: the change may be what ended the token.
func (r *race) unlessInForce(err error) error {
	if p, ok := errors.AsType[*api.Problem](err); !ok || p.Status != http.StatusUnauthorized {
		return err
	}
	for _, earlier := range r.failures {
		if p, ok := errors.AsType[*api.Problem](earlier); ok && p.Type == api.UnstoredProblem {
			return earlier
		}
	}
	return err
}

// keepShard goes on with only the other replicas of a server that has answered. That one is not
// shunned, or the next request would go to another shard first.
func (r *race) keepShard(of *server) {
	dropped := func(s *server) bool { return s == of || s.shard != of.shard }
	r.waiting, r.running, r.far = slices.DeleteFunc(slices.Clone(r.waiting), dropped), slices.DeleteFunc(r.running, dropped), 0
	r.askNext()
}

func (r *race) giveUp(why error) (*Reply, error) {
	if r.fallback != nil {
		r.fallback.Unheard = r.unheard > 0
		return r.fallback, nil
	}
	return nil, errors.Join(append(r.failures, why)...)
}

func refused(err error) bool {
	_, is := errors.AsType[*api.Problem](err)
	return is
}

// final reports whether another server would refuse the request too.
func final(err error) bool {
	var p *api.Problem
	return errors.As(err, &p) && !p.Temporary()
}

func (c *Client) send(ctx context.Context, base string, r request) (*http.Response, error) {
	method, body := r.method, r.body
	path, form := moveListToForm(r.path)
	if form != "" {
		method, body = http.MethodPost, []byte(form)
	}
	req, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if r.flowing != nil {
		req.Body, req.GetBody, req.ContentLength = io.NopCloser(r.flowing), nil, -1
	}
	if form != "" {
		req.Header.Set("Content-Type", api.FormContentType)
	}
	shown := c.credentials.get()
	req.Header.Set("Authorization", "Bearer "+shown.token)
	req.Header.Set("User-Agent", c.agent)
	req.Header.Set(api.ProgressHeader, "1")
	if c.era != 0 {
		req.Header.Set(api.EraHeader, strconv.Itoa(c.era))
	}
	if r.lastEventID != "" {
		req.Header.Set(api.LastEventIDHeader, r.lastEventID)
	}
	if r.accept != "" {
		req.Header.Set("Accept", r.accept)
	}
	if r.body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	if r.body != nil && (r.action || strings.Contains(req.URL.Path, "/v1/")) {
		// A server that has stalled gets no body, so it cannot carry out an action
		// after this client has moved on.
		req.Header.Set("Expect", "100-continue")
	}
	via := shown.calls
	if r.stream {
		via = shown.streams
	}
	resp, err := via.Do(req)
	if err != nil {
		return nil, cmp.Or(errors.Unwrap(err), err) // the wrapper only repeats the URL
	}
	if resp.StatusCode == http.StatusUnauthorized && c.credentials.renew(shown) {
		_ = resp.Body.Close()
		return c.send(ctx, base, r)
	}
	if resp.TLS != nil {
		resp.Body = checkedBody{resp.Body, c.credentials, resp}
	}
	return resp, nil
}

func (c *Client) attempt(ctx context.Context, s *server, r request, p *progress) (*Reply, error) {
	if race := ctx; r.unread != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(r.unread)
		defer context.AfterFunc(race, cancel)()
	}
	s.open.Add(1)
	defer s.open.Add(-1)
	sent := time.Now()
	var n need
	wanted, lingers := ctx, r.mayLinger() && strings.HasPrefix(s.base, "https:")
	if lingers {
		var release func()
		ctx, release = n.linger(wanted, &p.long)
		defer release()
	}
	resp, err := c.send(n.traced(ctx, &httptrace.ClientTrace{Got1xxResponse: p.interim}), s.base, r)
	if n.end(); err != nil {
		return nil, err
	}
	if s.heardAt.Store(time.Now().UnixNano()); lingers {
		if resp.Body = (&lingeringBody{resp.Body, wanted, resp.ContentLength}); wanted.Err() != nil {
			return nil, errors.Join(wanted.Err(), resp.Body.Close())
		}
	}
	if r.unread != nil && readingsIn(resp.Header) > mostWhole {
		return &Reply{Status: resp.StatusCode, Header: resp.Header, unread: resp.Body}, nil
	}
	defer resp.Body.Close()
	body := io.Reader(resp.Body)
	if resp.Header.Get(api.LabelHeader) != "" {
		c.noteAnswer(s, r, time.Since(sent))
		if readingsIn(resp.Header) <= mostWhole { // a longer one is made as it is sent
			body = c.timeBody(body, p)
		}
	}
	c.noteRoundTrip(resp.Header)
	c.noteLoad(s, resp.Header)

	size := min(resp.ContentLength, 64<<20)
	if resp.Uncompressed {
		size = 64 << 10
	}
	whole := newBody(size)
	if _, err := whole.ReadFrom(progressReader{body, p}); err != nil {
		return nil, fmt.Errorf("the reply was cut off after %d bytes: %w", whole.Len(), err)
	}
	if resp.StatusCode == http.StatusOK || resp.Header.Get(api.LabelHeader) != "" {
		if resp.Header.Get(api.LabelHeader) != "" && resp.Header.Get(api.DegradedHeader) == "" {
			s.noteServed()
		}
		return &Reply{Status: resp.StatusCode, Header: resp.Header, Body: whole.Bytes()}, nil
	}
	return nil, problemIn(resp.StatusCode, whole.Bytes())
}

// problemIn reads a refusal. A proxy's error page is no problem document; its status line stands in.
func problemIn(status int, body []byte) *api.Problem {
	problem := &api.Problem{Detail: http.StatusText(status)}
	_ = json.Unmarshal(body, problem)
	problem.Status = status
	return problem
}

// progress is when a request last started an attempt or received a byte.
type progress struct {
	began time.Time
	last  atomic.Int64 // since began
	// trickles gets one word, if an answer comes too slowly.
	trickles    chan struct{}
	trickleOnce sync.Once
	// bodies counts the answers that have begun to come.
	bodies atomic.Int32
	// long is set once a server has said that the work is.
	long atomic.Bool
}

func newProgress() *progress { return &progress{began: time.Now(), trickles: make(chan struct{}, 1)} }

func (p *progress) mark() { p.last.Store(int64(time.Since(p.began))) }

// interim takes the word of a server that a long query is getting on.
func (p *progress) interim(status int, _ textproto.MIMEHeader) error {
	if status == http.StatusProcessing {
		p.long.Store(true)
		p.mark()
	}
	return nil
}

func (p *progress) quiet() time.Duration { return time.Since(p.began) - time.Duration(p.last.Load()) }

type progressReader struct {
	io.Reader
	progress *progress
}

func (r progressReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 {
		r.progress.mark()
	}
	return n, err
}
