package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/net/transport"
)

func TestACertificateHasAnAlarmBeforeItExpiresButNotBeforeItsUsualRenewal(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		life, left int
		want       string
	}{{90, 30, ""}, {90, 13, "expires at"}, {90, -1, "expired at"}, {6, 2, ""}, {6, 1, "expires at"}, {90, 91, "not valid until"}} {
		certificate := &x509.Certificate{NotBefore: now.AddDate(0, 0, c.left-c.life), NotAfter: now.AddDate(0, 0, c.left)}
		if f := judgeCertificate(now, certificate, "It", "harm"); !strings.Contains(f.Reason, c.want) || (f.Level == 0) != (c.want == "") {
			t.Errorf("with %d of %d days left: %+v", c.left, c.life, f)
		}
	}
}

func TestAChainExpiresWithItsIssuer(t *testing.T) {
	issuer := must(transport.Identity(must(transport.NewCA())).KeyPair()).Leaf
	shown := &tls.Certificate{Leaf: &x509.Certificate{NotAfter: issuer.NotAfter.Add(time.Hour)}, Certificate: [][]byte{nil, issuer.Raw}}
	if first := firstToExpire(shown); !first.Equal(issuer) {
		t.Errorf("it goes by the one that expires at %v", first.NotAfter)
	}
}
