package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/levee/internal/net/transport"
)

// rereadEvery is how often `levee up` looks for a renewed certificate.
const rereadEvery = 5 * time.Second

// readCertificate returns the API's certificate and when it expires. One that no client would accept now comes with an error.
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
		err = fmt.Errorf("--tls-cert %s expired at %s: renew it", certFile, pair.Leaf.NotAfter.Format(time.RFC3339))
	case now.Before(pair.Leaf.NotBefore):
		err = fmt.Errorf("--tls-cert %s is not valid until %s: check this machine's clock", certFile, pair.Leaf.NotBefore.Format(time.RFC3339))
	}
	return id, pair.Leaf.NotAfter, err
}

// certificateWatch follows the files of --tls-cert and --tls-key.
type certificateWatch struct {
	certFile, keyFile string
	notify            func(string)

	served transport.Identity
	// trouble is what was last wrong with the files.
	trouble string
}

// first returns the certificate to start with, which is nil if there is none. A bad one keeps only a new network
// from starting. One that is on duty must take readings and post alarms, and raises one about this.
func (w *certificateWatch) first(now time.Time, onDuty bool) (*transport.Identity, error) {
	id, _, err := readCertificate(w.certFile, w.keyFile, now)
	if err != nil && !onDuty {
		return nil, err
	} else if err != nil {
		w.trouble = err.Error()
		w.notify(fmt.Sprintf("starting, though only clients that trust the network's CA can use the API: %v", err))
	}
	if id != nil {
		w.served = *id
	}
	return id, nil
}

// run looks at the files now and then, and at each hangup, until ctx ends.
func (w *certificateWatch) run(ctx context.Context, hangups <-chan os.Signal, renew func(transport.Identity)) {
	for tick := time.Tick(rereadEvery); ; {
		w.reread(time.Now(), renew)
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
		w.served = *id
		w.notify(fmt.Sprintf("serving the renewed --tls-cert %s, which is valid until %s", w.certFile, expires.Format(time.RFC3339)))
	}
}
