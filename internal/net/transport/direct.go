package transport

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strconv"
	"strings"

	"example.com/levee/internal/proto/message"
)

// This file uses a process's certificates for plain TLS connections outside Links, such as those of
// `levee hosts apply`.

// Admitting returns the settings of a server that takes calls from one peer only. That may name one of the protocols.
func (id Identity) Admitting(caller message.Addr, protocols ...string) (*tls.Config, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	config.NextProtos = protocols
	config.VerifyConnection = func(s tls.ConnectionState) error {
		who, err := named(s.PeerCertificates[0])
		if err == nil && who != caller {
			err = fmt.Errorf("%s may not call", who)
		}
		return err
	}
	return config, nil
}

// AdmittingServers returns the settings of a server for one protocol, whose callers show a certificate from IssueServer.
func (id Identity) AdmittingServers(protocol string) (*tls.Config, error) {
	config, err := id.config()
	if err != nil {
		return nil, err
	}
	config.NextProtos, config.ClientAuth = []string{protocol}, tls.RequireAnyClientCert
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if s.NegotiatedProtocol != protocol {
			return fmt.Errorf("the caller does not speak %s", protocol)
		}
		_, err := s.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: config.RootCAs})
		return err
	}
	return config, nil
}

// ServerShown returns the host names and the generation of the certificate that a peer has shown.
func ServerShown(s tls.ConnectionState) (names []string, generation int) {
	return s.PeerCertificates[0].DNSNames, generationOf(s.PeerCertificates[0])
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
			return fmt.Errorf("its certificate for %s has been replaced: it needs the share that 'levee init --host NAME --out NEW' makes", name)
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
