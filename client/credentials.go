package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
)

// rereadEvery is how long a client goes by what cluster.json said. It cannot wait to be
// refused: a control process that has been locked out still takes the old token.
const rereadEvery = 250 * time.Millisecond

// source is the cluster.json that a Config was read from, and the token, CA and servers that it had.
type source struct {
	dir, token, ca string
	// servers has them all, of which the first are so many replicas of shards.
	servers            []string
	controls, replicas int
}

// credentials is what a client shows the servers, and what it requires of them. Both change in a rekey.
type credentials struct {
	source source
	// rotates is set if the token is that of the cluster.json, and renews if the CA is.
	rotates, renews bool
	// resized is set if the servers are those of the cluster.json, and is given that when their number changes.
	resized func(Config) error
	noProxy bool
	through func(http.RoundTripper) http.RoundTripper
	// mostCalls is Config.MaxConnections.
	mostCalls int
	// tls trusts ca, or else the system's roots.
	ca  string
	tls *tls.Config

	current atomic.Pointer[access]
	// mu lets one caller read the file. rereadAt counts from began.
	mu       sync.Mutex
	began    time.Time
	rereadAt atomic.Int64
}

// access is one reading of the credentials, with its own connections. A new token is thus never sent
// over a connection whose certificate was checked by the old rules.
type access struct {
	token string
	// seats is keyed by the address that each server had when the client was made.
	seats map[string]seat
	// streams has small buffers, since a program may hold thousands.
	calls, streams *http.Client
}

// seat is where a server is now, and the least generation of its certificate.
type seat struct {
	address string
	oldest  int
}

// trustIn goes by the system's roots if there is no CA.
func trustIn(ca string) (*tls.Config, error) {
	if ca == "" {
		return &tls.Config{MinVersion: tls.VersionTLS12}, nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(ca)) {
		return nil, errors.New("the CA is not a PEM certificate")
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1", api.TrustProtocol(ca)}}, nil
}

// pinnedName returns a name that a trusted certificate shares with the one which a server has shown for another address, or "".
// A network on one machine is called at localhost, whichever name its owner's certificate is for.
func pinnedName(ca string, refusal error) string {
	other, found := errors.AsType[x509.HostnameError](refusal)
	for block, rest := pem.Decode([]byte(ca)); found && block != nil; block, rest = pem.Decode(rest) {
		pinned, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		names := pinned.DNSNames
		for _, ip := range pinned.IPAddresses {
			names = append(names, ip.String())
		}
		for _, name := range names {
			if name = strings.Replace(name, "*", "levee", 1); other.Certificate.VerifyHostname(name) == nil {
				return name
			}
		}
	}
	return ""
}

func newCredentials(config Config, trust *tls.Config) *credentials {
	c := &credentials{source: config.source, rotates: config.Token == config.source.token, renews: config.CA == config.source.ca,
		noProxy: config.NoProxy, through: config.Through, mostCalls: cmp.Or(max(0, config.MaxConnections), mostCalls), ca: config.CA, tls: trust, began: time.Now()}
	c.current.Store(c.newAccess(config.Token, seatsOf(config.all(), config)))
	return c
}

func seatsOf(first []string, now Config) map[string]seat {
	addressOf := func(server string) string {
		if u, err := url.Parse(server); err == nil {
			return u.Host
		}
		return ""
	}
	seats, servers := map[string]seat{}, now.all()
	for i, server := range first {
		s := seat{address: addressOf(servers[i])}
		if i < len(now.Generations) {
			s.oldest = now.Generations[i]
		}
		seats[addressOf(server)] = s
	}
	return seats
}

func (c *credentials) newAccess(token string, seats map[string]seat) *access {
	a := &access{token: token, seats: seats}
	a.calls, a.streams = &http.Client{Transport: c.newConnections(a, c.mostCalls, 64<<10, 4<<10)}, &http.Client{Transport: c.newConnections(a, 0, 4<<10, 1<<10)}
	return a
}

// get returns what cluster.json said at most rereadEvery ago.
func (c *credentials) get() *access {
	due := func() bool { return c.source.dir != "" && int64(time.Since(c.began)) >= c.rereadAt.Load() }
	if due() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if due() {
			c.reread(false)
		}
	}
	return c.current.Load()
}

// renew reads cluster.json at once, and reports whether it has changed since a request failed.
func (c *credentials) renew(failed *access) bool {
	if c.source.dir == "" {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.Load() == failed {
		c.reread(true)
	}
	return c.current.Load() != failed
}

// reread reads cluster.json again, and changes nothing while the file is missing. It takes a new token
// only once the old one has been refused, since the file has the new one a moment before the servers
// do.
func (c *credentials) reread(refused bool) {
	defer func() { c.rereadAt.Store(int64(time.Since(c.began) + rereadEvery)) }()
	config, err := ReadConfig(c.source.dir)
	if err != nil {
		return
	}
	old := c.current.Load()
	token, seats := old.token, maps.Clone(old.seats)
	if c.rotates && refused {
		token = config.Token
	}
	if len(config.all()) == len(c.source.servers) && len(config.Servers) == c.source.controls && config.Replicas == c.source.replicas {
		maps.Copy(seats, seatsOf(c.source.servers, config))
	} else if c.resized != nil && len(config.Servers) > 0 {
		// Their seats must be known first.
		maps.Copy(seats, seatsOf(config.all(), config))
		defer func() {
			if c.resized(config) == nil {
				c.source.servers, c.source.controls, c.source.replicas = config.all(), len(config.Servers), config.Replicas
			}
		}()
	}
	renewed := c.renews && config.CA != c.ca
	if renewed {
		trust, err := trustIn(config.CA)
		if err != nil {
			return
		}
		c.ca, c.tls = config.CA, trust
	}
	if renewed || token != old.token || !maps.Equal(seats, old.seats) {
		c.current.Store(c.newAccess(token, seats))
		old.closeIdle()
	}
}

func (a *access) closeIdle() {
	a.calls.CloseIdleConnections()
	a.streams.CloseIdleConnections()
}

// ErrOldCertificate means that a control process still runs with keys that have been replaced.
var ErrOldCertificate = errors.New("shows a certificate from before its rekey")

// check refuses a server's certificates from before its last move or rekey. One that the
// network's own CA did not make has no generation, and is its owner's to revoke.
func (a *access) check(first string, s *tls.ConnectionState) error {
	if s == nil || a.seats[first].oldest == 0 {
		return nil
	}
	subject := s.PeerCertificates[0].Subject
	if generation, _ := strconv.Atoi(subject.SerialNumber); subject.CommonName == "Levee API" && generation < a.seats[first].oldest {
		return fmt.Errorf("%s %w", a.seats[first].address, ErrOldCertificate)
	}
	return nil
}

// checkedBody ends a response, such as a stream, once its server has been locked out.
type checkedBody struct {
	io.ReadCloser
	credentials *credentials
	response    *http.Response
}

func (b checkedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.credentials.get().check(b.response.Request.URL.Host, b.response.TLS); refusal != nil {
		return 0, refusal
	}
	return n, err
}
