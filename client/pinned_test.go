package client

import (
	"crypto/x509"
	"encoding/pem"
	"testing"

	"example.com/levee/internal/net/transport"
)

func TestAServerIsCheckedUnderANameOnlyIfATrustedCertificateHasItToo(t *testing.T) {
	issuer, err := transport.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	issue := func(name string) string {
		id, err := issuer.IssueServer(name)
		if err != nil {
			t.Fatal(err)
		}
		return id.Certificate
	}
	trusted := issue("other.example") + issue("levee.example")
	for name, want := range map[string]string{"levee.example": "levee.example", "stranger.example": ""} {
		block, _ := pem.Decode([]byte(issue(name)))
		renewed, err := x509.ParseCertificate(block.Bytes)
		if got := pinnedName(trusted, x509.HostnameError{Certificate: renewed, Host: "localhost"}); err != nil || got != want {
			t.Errorf("a certificate for %s is checked under %q (%v)", name, got, err)
		}
	}
}
