package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

// ErrMayHaveActed comes from Forward when a server has taken a change's body, and has then failed without a reply.
var ErrMayHaveActed = errors.New("a server has taken the request, but has not replied")

var errHung = errors.New("it answers nothing")

// Forward is for a proxy. It sends a request with its own method, path and headers, and so with its own token, and
// returns the response unread. It moves on from a server that hangs, fails or answers 503, and never asks two at once.
// It stops at the second that is overloaded, since its own client will ask other proxies too.
// The body of a change goes to one server at most, so the change is never carried out twice.
func (c *Client) Forward(r *http.Request, body []byte, change bool) (*http.Response, error) {
	var failures []error
	refusedBefore := false
	for _, s := range c.order(nil) {
		if s.silent() {
			c.check(s)
			failures = append(failures, fmt.Errorf("%s: %w", s.base, errHung))
			continue
		}
		sent := &watchedBody{text: bytes.NewReader(body)}
		resp, err := c.forwardTo(s, r, sent, change)
		if r.Context().Err() != nil && err != nil {
			return nil, err
		}
		acted := change && sent.taken.Load()
		if err == nil && (resp.StatusCode != http.StatusServiceUnavailable || acted) {
			return resp, nil
		}
		if err == nil {
			err = problemOf(resp)
		}
		if overloadedEverywhere(err) {
			return nil, err
		}
		if s.shun(); acted {
			return nil, fmt.Errorf("%w: %w", ErrMayHaveActed, err)
		}
		failures = append(failures, fmt.Errorf("%s: %w", s.base, err))
		if overloaded(err) && refusedBefore {
			break
		}
		refusedBefore = refusedBefore || overloaded(err)
	}
	return nil, errors.Join(failures...)
}

// problemOf reads a refusal, and closes it.
func problemOf(resp *http.Response) error {
	defer resp.Body.Close()
	const longestProblem = 64 << 10
	text, _ := io.ReadAll(io.LimitReader(resp.Body, longestProblem)) // the status says enough without it
	return problemIn(resp.StatusCode, text)
}

// forwardTo waits for as long as the server answers the client's checks, since a request may be slow by nature.
func (c *Client) forwardTo(s *server, r *http.Request, body *watchedBody, change bool) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context())
	req, err := http.NewRequestWithContext(ctx, r.Method, s.base+r.URL.RequestURI(), nil)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	req.Header = r.Header.Clone()
	req.Header.Set("Accept-Encoding", cmp.Or(r.Header.Get("Accept-Encoding"), "identity")) // or the transport would unpack the reply
	if body.text.Len() > 0 {
		req.Body, req.ContentLength = io.NopCloser(body), int64(body.text.Len())
	}
	if change {
		req.Header.Set("Expect", "100-continue") // a server that refuses at once then never has the body
	}
	via := c.credentials.get().calls
	if strings.HasSuffix(r.URL.Path, "/stream") {
		via = c.credentials.get().streams
	}
	replied := make(chan struct{})
	defer close(replied)
	defer time.AfterFunc(c.patience, func() { c.cancelIfSilent(s, replied, cancel) }).Stop()
	resp, err := via.Transport.RoundTrip(req)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		cancel(nil)
		return nil, err
	}
	s.heardAt.Store(time.Now().UnixNano())
	resp.Body = cancellingBody{resp.Body, cancel}
	return resp, nil
}

// cancelIfSilent keeps checking a server until it has replied to a request. It checks the others too, since they may hang for the same cause.
func (c *Client) cancelIfSilent(s *server, replied <-chan struct{}, cancel context.CancelCauseFunc) {
	for !s.silent() {
		for _, each := range c.fleet.Load().servers {
			c.check(each)
		}
		select {
		case <-replied:
			return
		case <-time.After(scoutPoll):
		}
	}
	cancel(errHung)
}

// watchedBody notes that the transport has begun to send it.
type watchedBody struct {
	text  *bytes.Reader
	taken atomic.Bool
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.taken.Store(true)
	return b.text.Read(p)
}

// cancellingBody ends its request's context when it is closed.
type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
