package httpapi

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/platform/bell"
)

// renewWithin is how long before a certificate expires it has an alarm. One with a short life has that only in the last
// quarter, since an automatic renewal comes with a third left.
const renewWithin = 14 * 24 * time.Hour

// RenewCertificate shows new connections another certificate.
func (s *Server) RenewCertificate(certificate *tls.Certificate) { s.certificate.Store(certificate) }

// showCertificate returns a tls.Config's GetCertificate, which shows first until it is renewed. That may be from a CA that the
// network does not know, or out of date, so a caller that trusts the network's gets the process's own, which never expires.
func (s *Server) showCertificate(first *tls.Certificate) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.certificate.CompareAndSwap(nil, first)
	insider := api.TrustProtocol(s.CA)
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if s.OwnCertificate != nil && slices.Contains(hello.SupportedProtos, insider) {
			return s.OwnCertificate, nil
		}
		return s.certificate.Load(), nil
	}
}

// watchCertificates keeps the alarms about the API's certificate and the webhook's, until ctx ends.
func (s *Server) watchCertificates(ctx context.Context) {
	for {
		now, self := s.webhook.TrueTime(), fmt.Sprint("control ", s.Index)
		var own alarm.Finding
		if shown := s.certificate.Load(); shown == s.OwnCertificate && s.CertificateUnread {
			own = alarm.Finding{Extent: alarm.Extent{Level: alarm.LevelDown}, Reason: fmt.Sprintf(
				"The --tls-cert or --tls-key of %s cannot be used, so clients that do not trust the network's CA refuse the API: write a good pair over them.", self)}
		} else if shown != nil {
			own = judgeCertificate(now, firstToExpire(shown), "The --tls-cert of "+self, "clients that do not trust the network's CA refuse the API")
		}
		s.Node.SawCertificate(s.Now(), "api", own)
		var receivers alarm.Finding
		if shown, known := s.webhook.ReceiversCertificate(); known {
			receivers = judgeCertificate(now, shown, "The certificate that a webhook's receiver shows "+self, "no alarm can be posted")
			s.Node.SawCertificate(s.Now(), "webhook", receivers)
		}
		s.certificateDue.Store(own.Level+receivers.Level > 0)
		s.Wake()
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(time.Second):
		}
	}
}

func firstToExpire(shown *tls.Certificate) *x509.Certificate {
	issuers, _ := x509.ParseCertificates(slices.Concat(shown.Certificate[1:]...)) // clients refuse any that cannot be read
	return webhook.FirstToExpire(append(issuers, shown.Leaf))
}

// judgeCertificate returns the level and reason of a certificate's alarm. They are zero if it needs none, or is nil.
func judgeCertificate(now time.Time, c *x509.Certificate, which, harm string) (f alarm.Finding) {
	switch {
	case c == nil:
	case now.After(c.NotAfter):
		f.Level, f.Reason = alarm.LevelDown, fmt.Sprintf("%s expired at %s, so %s: renew it.", which, c.NotAfter.Format(time.RFC3339), harm)
	case now.Before(c.NotBefore):
		f.Level, f.Reason = alarm.LevelDown, fmt.Sprintf("%s is not valid until %s, so %s.", which, c.NotBefore.Format(time.RFC3339), harm)
	case c.NotAfter.Sub(now) < min(renewWithin, c.NotAfter.Sub(c.NotBefore)/4):
		f.Level, f.Reason = alarm.LevelImpaired, fmt.Sprintf("%s expires at %s, and then %s: renew it.", which, c.NotAfter.Format(time.RFC3339), harm)
	}
	return f
}
