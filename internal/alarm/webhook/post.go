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
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
)

const (
	// timeout is the longest that Standard Webhooks advises.
	timeout = 30 * time.Second
	// maxRetryAfter keeps one reply from silencing the alarms for days.
	maxRetryAfter = time.Hour
)

// Outcome is what became of an attempt to deliver a notice.
type Outcome string

// The outcomes. Refused is an objection to the notice itself, and Failed is any other trouble.
const (
	Delivered Outcome = "delivered"
	Failed    Outcome = "failed"
	Refused   Outcome = "refused"
)

// reply is all that is known of how an attempt ended.
type reply struct {
	outcome Outcome
	err     error
	// turnedAway is set if the receiver surely has not acted on the notice.
	turnedAway bool
	// pause is how long the receiver wants to be sent nothing.
	pause time.Duration
}

// poster makes attempts at one receiver. It is safe for concurrent use.
type poster struct {
	url       string
	signer    *standardwebhooks.Webhook
	client    *http.Client
	connector *connector
	stamps    timestamps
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

func newPoster(address, secret string, now func() time.Time, inDoubt func() bool) (*poster, error) {
	signer, err := standardwebhooks.NewWebhook(secret)
	connector := newConnector()
	return &poster{url: address, connector: connector, signer: signer, stamps: timestamps{guess: now, inDoubt: inDoubt}, client: &http.Client{
		Timeout: timeout, Transport: connector,
		// A redirected POST would arrive as a GET, and count as delivered.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, err
}

func (p *poster) post(ctx context.Context, n *api.Notice) reply {
	now, source := p.stamps.now()
	req, err := p.request(ctx, n, now)
	if err != nil {
		return reply{outcome: Refused, err: err, turnedAway: true}
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return reply{outcome: Failed, err: errors.Unwrap(err)} // the wrapper would show the URL, which may hold a secret
	}
	_ = resp.Body.Close() // nothing in it is needed
	r := reply{outcome: outcomeOf(resp.StatusCode)}
	if r.outcome == Delivered {
		return r
	}
	r.err, r.turnedAway = fmt.Errorf("the receiver answered HTTP %d", resp.StatusCode), resp.StatusCode/100 == 4
	if r.outcome == Failed {
		r.pause = max(0, retryAfter(resp.Header))
	}
	if resp.StatusCode == http.StatusTooManyRequests {
		r.pause = max(r.pause, time.Second)
	} else {
		p.stamps.rejected(source, resp.Header)
	}
	return r
}

// request signs anew each time, since receivers reject an old timestamp.
func (p *poster) request(ctx context.Context, n *api.Notice, now time.Time) (*http.Request, error) {
	body, err := json.Marshal(n)
	if err != nil {
		return nil, err
	}
	signature, err := p.signer.Sign(n.ID, now, body)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url, bytes.NewReader(body))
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
