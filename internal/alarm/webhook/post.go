package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"golang.org/x/sync/semaphore"

	"example.com/levee/api"
)

const (
	// timeout is the longest that Standard Webhooks advises.
	timeout    = 30 * time.Second
	maxBackoff = 30 * time.Second
	// maxRetryAfter keeps one reply from silencing the alarms for days.
	maxRetryAfter = time.Hour
	maxInFlight   = 16
	// objectionPatience is how long a notice that the receiver objects to holds back its alarm's later ones,
	// and how often it is tried after those.
	objectionPatience = 2 * time.Minute
)

// poster sends one notice at a time for each caller, and retries it.
type poster struct {
	url       string
	signer    *standardwebhooks.Webhook
	client    *http.Client
	connector *connector
	inFlight  *semaphore.Weighted
	attempted func(id string, outcome Outcome, err error)
	stamps    timestamps

	mu sync.Mutex
	// notBefore follows from the receiver's Retry-After, which holds for every notice.
	notBefore time.Time
}

// None takes the place of a URL, to end a network's webhook.
const None = "none"

// CheckURL refuses an address that cannot be posted to. It does not quote it, since it may be a secret.
func CheckURL(address string) error {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("the webhook is not an http or https URL")
	}
	return nil
}

func newPoster(secret string, now func() time.Time, attempted func(string, Outcome, error)) (*poster, error) {
	signer, err := standardwebhooks.NewWebhook(secret)
	connector := newConnector()
	return &poster{connector: connector, signer: signer, stamps: timestamps{guess: now}, attempted: attempted, inFlight: semaphore.NewWeighted(maxInFlight), client: &http.Client{
		Timeout: timeout, Transport: connector,
		// A redirected POST would arrive as a GET, and count as delivered.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, err
}

// turnTo must not be called during a post.
func (p *poster) turnTo(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.url, p.notBefore = address, time.Time{}
}

// post tries until the notice is Delivered, or has been Refused at every attempt
// for so long. It has Failed only if ctx ends.
func (p *poster) post(ctx context.Context, n *api.Notice, patience time.Duration) Outcome {
	pauses := backoff.NewExponentialBackOff()
	pauses.MaxInterval = maxBackoff
	refusedSince := time.Now()
	outcome, err := backoff.Retry(ctx, func() (Outcome, error) {
		outcome, err := p.attempt(ctx, p.url, n)
		if ctx.Err() == nil {
			p.attempted(n.ID, outcome, err)
		}
		if outcome != Refused {
			refusedSince = time.Now()
		} else if time.Since(refusedSince) >= patience {
			return Refused, nil
		}
		return outcome, err
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(0))
	if err != nil {
		return Failed
	}
	return outcome
}

func (p *poster) attempt(ctx context.Context, to string, n *api.Notice) (Outcome, error) {
	if err := p.awaitTurn(ctx); err != nil {
		return Failed, err
	}
	defer p.inFlight.Release(1)
	now, source := p.stamps.now()
	req, err := p.request(ctx, to, n, now)
	if err != nil {
		return Refused, err
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return Failed, errors.Unwrap(err) // the wrapper would show the URL, which may hold a secret
	}
	_ = resp.Body.Close() // nothing in it is needed
	outcome := outcomeOf(resp.StatusCode)
	if outcome == Delivered {
		return outcome, nil
	}
	if p.stamps.rejected(source, resp.Header); outcome == Failed {
		p.pause(retryAfter(resp.Header))
	}
	return outcome, fmt.Errorf("the receiver answered HTTP %d", resp.StatusCode)
}

// request signs anew each time, since receivers reject an old timestamp.
func (p *poster) request(ctx context.Context, to string, n *api.Notice, now time.Time) (*http.Request, error) {
	body, err := json.Marshal(n)
	if err != nil {
		return nil, err
	}
	signature, err := p.signer.Sign(n.ID, now, body)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(body))
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Idempotency-Key", n.ID)
	req.Header.Set(standardwebhooks.HeaderWebhookID, n.ID)
	req.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	req.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	return req, nil
}

// outcomeOf takes only an objection to the body for a refusal. Any other error,
// such as 404 or 401, would meet the next notice too, and ends when someone mends the receiver.
func outcomeOf(status int) Outcome {
	switch {
	case status/100 == 2:
		return Delivered
	case status == http.StatusBadRequest || status == http.StatusConflict || status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity:
		return Refused
	}
	return Failed
}

// retryAfter reads the header, which gives seconds or a date.
func retryAfter(h http.Header) time.Duration {
	value := h.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if date, err := http.ParseTime(value); err == nil {
		return min(time.Until(date), maxRetryAfter)
	}
	return 0
}

func (p *poster) pause(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if until := time.Now().Add(d); until.After(p.notBefore) {
		p.notBefore = until
	}
}

// awaitTurn takes a place in flight, once the receiver wants to hear again.
func (p *poster) awaitTurn(ctx context.Context) error {
	if err := p.inFlight.Acquire(ctx, 1); err != nil {
		return err
	}
	for {
		p.mu.Lock()
		wait := time.Until(p.notBefore)
		p.mu.Unlock()
		if wait <= 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			p.inFlight.Release(1)
			return ctx.Err()
		case <-time.After(wait):
		}
	}
}
