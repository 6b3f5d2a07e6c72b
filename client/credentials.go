package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
)

// source is the cluster.json that a Config was read from, and the token and servers that it had.
type source struct {
	dir, token string
	servers    []string
}

// credentials is what a client shows the servers, and what it requires of them. Both change in a rekey.
type credentials struct {
	// dir is set if the token is that of a cluster.json.
	dir string
	// listed is the cluster.json's directory and first addresses, if it named the servers.
	listed struct {
		dir       string
		addresses []string
	}
	current atomic.Pointer[access]
}

type access struct {
	bearer string
	// oldest has the least generation of each server's certificate, by address.
	oldest map[string]int
	// addresses has each server's, by index.
	addresses []string
}

func newCredentials(config Config) *credentials {
	c := new(credentials)
	if config.Token == config.source.token {
		c.dir = config.source.dir
	}
	c.current.Store(accessOf(config))
	if slices.Equal(config.Servers, config.source.servers) {
		c.listed.dir, c.listed.addresses = config.source.dir, c.current.Load().addresses
	}
	return c
}

func accessOf(config Config) *access {
	a := &access{bearer: "Bearer " + config.Token, oldest: map[string]int{}}
	for i, server := range config.Servers {
		var address string
		if u, err := url.Parse(server); err == nil {
			address = u.Host
		}
		a.addresses = append(a.addresses, address)
		if i < len(config.Generations) {
			a.oldest[address] = config.Generations[i]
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

// locate returns where a server is now, by cluster.json, and the least generation of its certificate.
func (c *credentials) locate(address string) (_ string, oldest int) {
	now := c.current.Load()
	if i := slices.Index(c.listed.addresses, address); i >= 0 {
		if config, err := ReadConfig(c.listed.dir); err == nil && len(config.Servers) == len(c.listed.addresses) {
			now = accessOf(config)
			address = now.addresses[i]
		}
	}
	return address, now.oldest[address]
}

// dialer follows a control process that has moved, and refuses its certificates from before that or its last rekey. One
// that the network's own CA did not make has no generation, and is its owner's to revoke.
func (c *credentials) dialer(base *tls.Config) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		address, oldest := c.locate(address)
		checked := base.Clone()
		checked.VerifyConnection = func(s tls.ConnectionState) error {
			subject := s.PeerCertificates[0].Subject
			if generation, _ := strconv.Atoi(subject.SerialNumber); subject.CommonName == "Levee API" && generation < oldest {
				return fmt.Errorf("%s shows a certificate from before its rekey", address)
			}
			return nil
		}
		return (&tls.Dialer{Config: checked}).DialContext(ctx, network, address)
	}
}
