package httpapi

import (
	"crypto/tls"
	"slices"

	"example.com/levee/api"
)

// RenewCertificate shows new connections another certificate, and has the other control processes checked against ca.
func (s *Server) RenewCertificate(certificate *tls.Certificate, ca string) error {
	s.certificate.Store(certificate)
	s.peers.trust(ca)
	return s.peers.redial(s.Node.Revisions.State())
}

// showCertificate returns a tls.Config's GetCertificate, which shows first until it is renewed. That may be
// from a CA that the network does not know, so a caller that trusts the network's gets the process's own.
func (s *Server) showCertificate(first *tls.Certificate) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.certificate.CompareAndSwap(nil, first)
	insider := api.TrustProtocol(s.peers.trusted())
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if s.OwnCertificate != nil && slices.Contains(hello.SupportedProtos, insider) {
			return s.OwnCertificate, nil
		}
		return s.certificate.Load(), nil
	}
}
