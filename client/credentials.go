package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"sync/atomic"
)

// source is the cluster.json that a Config was read from, and the token that it had.
type source struct{ dir, token string }

// credentials is what a client shows the servers, and what it requires of them. Both change in a rekey.
type credentials struct {
	// dir is set if the token is that of a cluster.json.
	dir     string
	current atomic.Pointer[access]
}

type access struct {
	bearer string
	// oldest has the least generation of each server's certificate, by address.
	oldest map[string]int
}

func newCredentials(config Config) *credentials {
	c := new(credentials)
	if config.Token == config.source.token {
		c.dir = config.source.dir
	}
	c.current.Store(accessOf(config))
	return c
}

func accessOf(config Config) *access {
	a := &access{"Bearer " + config.Token, map[string]int{}}
	for i, server := range config.Servers[:min(len(config.Servers), len(config.Generations))] {
		if u, err := url.Parse(server); err == nil {
			a.oldest[u.Host] = config.Generations[i]
		}
	}
	return a
}

// renew reads cluster.json again after a refusal, and reports whether the token has been rotated.
func (c *credentials) renew(refused string) bool {
	if c.dir == "" {
		return false
	}
	config, err := ReadConfig(c.dir)
	if err != nil || accessOf(config).bearer == refused {
		return false
	}
	c.current.Store(accessOf(config))
	return true
}

// dialer refuses a control process's certificates from before its last rekey. One
// that the network's own CA did not make has no generation, and is its owner's to revoke.
func (c *credentials) dialer(base *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		checked := base.Clone()
		checked.VerifyConnection = func(s tls.ConnectionState) error {
			subject := s.PeerCertificates[0].Subject
			if generation, _ := strconv.Atoi(subject.SerialNumber); subject.CommonName == "Levee API" && generation < c.current.Load().oldest[address] {
				return fmt.Errorf("%s shows a certificate from before its rekey", address)
			}
			return nil
		}
		return (&tls.Dialer{Config: checked}).DialContext(ctx, network, address)
	}
}
