package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/node/transport"
)

func TestACertificateOutOfDateIsRefused(t *testing.T) {
	ca, err := transport.NewCA()
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	if err := errors.Join(err, os.WriteFile(certFile, []byte(ca.Certificate), 0o600), os.WriteFile(keyFile, []byte(ca.Key), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, expires, err := readCertificate(certFile, keyFile, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	for want, now := range map[string]time.Time{"expired at": expires.Add(time.Second), "not valid until": time.Unix(-1, 0)} {
		if _, _, err := readCertificate(certFile, keyFile, now); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("at %v: got %v, want %q", now, err, want)
		}
	}
}

func TestACertificateWarnsBeforeItExpires(t *testing.T) {
	for days, want := range map[int]string{30: "", 10: "expires at", -1: "has expired"} {
		got := ""
		w := certificateWatch{expires: time.Now().AddDate(0, 0, days), notify: func(text string) { got = text }}
		w.warn(time.Now())
		if !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("with %d days left: %q", days, got)
		}
	}
}
