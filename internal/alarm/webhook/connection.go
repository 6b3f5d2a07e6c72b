package webhook

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/platform/dial"
)

// An https receiver is called without a post once in checkEvery, so that its trouble shows before an alarm needs it.
// That is once in recheckEvery while it fails, or its certificate has less than a month left.
const checkEvery, recheckEvery, nearExpiry = time.Hour, time.Minute, 30 * 24 * time.Hour

// connector gives each attempt a connection of its own. Hours may pass between two alarms, and one
// that is kept so long may have died without a word, or lead to where the receiver no longer is.
type connector struct {
	current atomic.Pointer[http.Transport]
}

func newConnector() *connector {
	c := new(connector)
	c.trust(nil)
	return c
}

func (c *connector) trust(roots *x509.CertPool) {
	// A transport goes on connecting after its request has ended, so each step needs a limit of its own.
	c.current.Store(&http.Transport{
		Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, ForceAttemptHTTP2: true,
		TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: timeout,
		// Over plain HTTP, a stranger at a name's old address could take an alarm.
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dial.Fresh(ctx, &net.Dialer{Timeout: timeout}, address)
		},
	})
}

func (c *connector) RoundTrip(r *http.Request) (*http.Response, error) {
	return c.current.Load().RoundTrip(r)
}

// presentRoots adds to the system's roots those that it has gained. Go reads them only once, and a process may outlive the receiver's CA.
func presentRoots() *x509.CertPool {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil
	}
	for _, usual := range []string{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"} {
		if bundle, err := os.ReadFile(cmp.Or(os.Getenv("SSL_CERT_FILE"), usual)); err == nil {
			roots.AppendCertsFromPEM(bundle)
			break
		}
	}
	return roots
}

// check makes a connection and sends nothing. It returns the certificate that it was shown, if any, even one that it refused.
func (c *connector) check(ctx context.Context, to *url.URL) (*x509.Certificate, error) {
	c.trust(presentRoots())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var shown atomic.Pointer[x509.Certificate]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeDone: func(s tls.ConnectionState, err error) {
		if refusal, found := errors.AsType[*tls.CertificateVerificationError](err); found {
			shown.Store(FirstToExpire(refusal.UnverifiedCertificates))
		} else if err == nil {
			shown.Store(FirstToExpire(s.VerifiedChains[0]))
		}
	}})
	conn, err := c.current.Load().NewClientConn(ctx, to.Scheme, net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), "443")))
	if err == nil {
		_ = conn.Close()
	}
	return shown.Load(), err
}

// FirstToExpire returns the certificate that ends a chain's validity, which may be a CA's.
func FirstToExpire(chain []*x509.Certificate) *x509.Certificate {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
}

// receiverState is what the checks of one address have found.
type receiverState struct {
	// known is set once certificate is the receiver's, or there can be none.
	known       bool
	certificate *x509.Certificate
	failure     string
}

// watchReceiver checks the line's address until ctx ends.
func (l *line) watchReceiver(ctx context.Context) {
	to, err := url.Parse(l.poster.url)
	found := receiverState{known: err != nil || to.Scheme != "https"}
	if l.noteReceiver(found); found.known {
		return
	}
	for checked := (time.Time{}); ctx.Err() == nil; sleep(ctx, recheckEvery) {
		if found.known && l.state().Failure == "" && time.Until(found.certificate.NotAfter) > nearExpiry && time.Since(checked) < checkEvery {
			continue
		}
		shown, err := l.poster.connector.check(ctx, to)
		if checked, found.failure = time.Now(), ""; err != nil && ctx.Err() == nil {
			found.failure = err.Error()
			l.log.Warn("the webhook cannot be reached", "error", err)
		}
		if shown != nil {
			found.known, found.certificate = true, shown
		}
		l.noteReceiver(found)
	}
}

func (l *line) noteReceiver(found receiverState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.receiver = found
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
