package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/levee/internal/node/transport"
)

const (
	// renewWithin is how long before a certificate expires `levee up` warns of it each day.
	renewWithin = 14 * 24 * time.Hour
	// rereadEvery is how often it looks for a renewed one.
	rereadEvery = 5 * time.Second
)

// readCertificate returns the API's certificate and when it expires. It refuses
// one that no client would accept now.
func readCertificate(certFile, keyFile string, now time.Time) (_ *transport.Identity, expires time.Time, _ error) {
	certificate, certErr := readUpTo(certFile, maxKeyFile)
	key, keyErr := readUpTo(keyFile, maxKeyFile)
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

// certificateWatch follows the files of --tls-cert and --tls-key.
type certificateWatch struct {
	certFile, keyFile string
	notify            func(string)

	served  transport.Identity
	expires time.Time
	// warnAt is when expiry may next be spoken of, and trouble what was last wrong with the files.
	warnAt  time.Time
	trouble string
}

// run looks at the files now and then, and at each hangup, until ctx ends.
func (w *certificateWatch) run(ctx context.Context, hangups <-chan os.Signal, renew func(transport.Identity)) {
	for tick := time.Tick(rereadEvery); ; {
		w.reread(time.Now(), renew)
		w.warn(time.Now())
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			w.notify("SIGHUP: reading --tls-cert again")
		case <-tick:
		}
	}
}

// reread keeps the served certificate while the files are unusable, as they are between the two writes of a renewal.
func (w *certificateWatch) reread(now time.Time, renew func(transport.Identity)) {
	id, expires, err := readCertificate(w.certFile, w.keyFile, now)
	if err != nil {
		if err.Error() != w.trouble {
			w.notify(fmt.Sprintf("still serving the old certificate: %v", err))
		}
		w.trouble = err.Error()
		return
	}
	w.trouble = ""
	if *id != w.served {
		renew(*id)
		w.served, w.expires, w.warnAt = *id, expires, now
		w.notify(fmt.Sprintf("serving the renewed --tls-cert %s, which is valid until %s", w.certFile, expires.Format(time.RFC3339)))
	}
}

// warn speaks once a day from renewWithin before the certificate expires, and when it does.
func (w *certificateWatch) warn(now time.Time) {
	left := w.expires.Sub(now)
	switch {
	case now.Before(w.warnAt) || left > renewWithin:
	case left <= 0:
		w.warnAt = now.Add(24 * time.Hour)
		w.notify(fmt.Sprintf("--tls-cert %s has expired, so clients refuse the API: write a renewed one over it", w.certFile))
	default:
		w.warnAt = now.Add(min(24*time.Hour, left))
		w.notify(fmt.Sprintf("--tls-cert %s expires at %s: write a renewed one over it", w.certFile, w.expires.Format(time.RFC3339)))
	}
}
