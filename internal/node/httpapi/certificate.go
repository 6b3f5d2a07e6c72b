package httpapi

import "crypto/tls"

// RenewCertificate shows new connections another certificate, and has the other control processes checked against ca.
func (s *Server) RenewCertificate(certificate *tls.Certificate, ca string) error {
	s.certificate.Store(certificate)
	s.peerClients.mu.Lock()
	s.CA = ca
	s.peerClients.mu.Unlock()
	return s.redial(s.Node.Revisions.State())
}

// showCertificate returns a tls.Config's GetCertificate, which shows first until it is renewed.
func (s *Server) showCertificate(first *tls.Certificate) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.certificate.CompareAndSwap(nil, first)
	return func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.Load(), nil }
}
