package transport

import (
	"crypto/tls"
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/message"
)

// This file uses a process's certificates for plain TLS connections outside Links, such as those of
// `levee hosts apply`.

// Admitting returns the settings of a server that takes calls from one peer only.
func (id Identity) Admitting(caller message.Addr) (*tls.Config, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	config.VerifyConnection = func(s tls.ConnectionState) error {
		who, err := named(s.PeerCertificates[0])
		if err == nil && who != caller {
			err = fmt.Errorf("%s may not call", who)
		}
		return err
	}
	return config, nil
}

// Calling returns the settings of a client that requires a certificate with that name, and of that generation or a later.
func (id Identity) Calling(name string, generation int) (*tls.Config, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	config.ServerName = name
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if generationOf(s.PeerCertificates[0]) < generation {
			return fmt.Errorf("its certificate for %s has been replaced", name)
		}
		return nil
	}
	return config, nil
}

// Addressee is the inverse of ServerName.
func Addressee(name string) (_ message.Addr, ok bool) {
	role, number, _ := strings.Cut(strings.TrimSuffix(name, ".invalid"), "-")
	index, err := strconv.Atoi(number)
	return message.Addr{Role: message.Role(role), Index: index}, err == nil
}

// Servers returns the host names and addresses that a web server's certificate is for.
func (id Identity) Servers() (names []string) {
	pair, err := id.KeyPair()
	if err != nil {
		return nil
	}
	for _, ip := range pair.Leaf.IPAddresses {
		names = append(names, ip.String())
	}
	return append(names, pair.Leaf.DNSNames...)
}
