package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/levee/internal/platform/transport"
)

// renewWithin is how long before a certificate expires `levee up` warns of it each day.
const renewWithin = 14 * 24 * time.Hour

// readCertificate returns the API's certificate and when it expires. It refuses
// one that no client would accept now.
func readCertificate(certFile, keyFile string, now time.Time) (_ *transport.Identity, expires time.Time, _ error) {
	certificate, certErr := os.ReadFile(certFile)
	key, keyErr := os.ReadFile(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return nil, expires, err
	}
	id := &transport.Identity{Certificate: string(certificate), Key: string(key)}
	pair, err := id.KeyPair()
	switch {
	case err != nil:
		return nil, expires, fmt.Errorf("--tls-cert %s with --tls-key %s: %w", certFile, keyFile, err)
	case now.After(pair.Leaf.NotAfter):
		return nil, expires, fmt.Errorf("--tls-cert %s expired at %s: renew it", certFile, pair.Leaf.NotAfter.Format(time.RFC3339))
	case now.Before(pair.Leaf.NotBefore):
		return nil, expires, fmt.Errorf("--tls-cert %s is not valid until %s: check this machine's clock", certFile, pair.Leaf.NotBefore.Format(time.RFC3339))
	}
	return id, pair.Leaf.NotAfter, nil
}

// warnOfExpiry speaks once a day from renewWithin before a certificate expires, and when it does.
func warnOfExpiry(ctx context.Context, certFile string, expires time.Time, notify func(string)) {
	for {
		left, wait := time.Until(expires), 24*time.Hour
		switch {
		case left <= 0:
			notify(fmt.Sprintf("--tls-cert %s has expired, so clients refuse the API: renew it and start again", certFile))
		case left <= renewWithin:
			notify(fmt.Sprintf("--tls-cert %s expires at %s: renew it and start again", certFile, expires.Format(time.RFC3339)))
			wait = min(wait, left)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}
