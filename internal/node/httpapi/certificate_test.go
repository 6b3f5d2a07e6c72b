package httpapi

import (
	"crypto/x509"
	"strings"
	"testing"
	"time"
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
