package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/net/transport"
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

func TestABadCertificateStopsOnlyANewNetwork(t *testing.T) {
	ca, err := transport.NewCA()
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	if err := errors.Join(err, os.WriteFile(certFile, []byte(ca.Certificate), 0o600), os.WriteFile(keyFile, []byte(ca.Key), 0o600)); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[string]string{certFile: "expired at", certFile + "-lost": "no such file"} {
		said, late := "", time.Date(10000, 1, 2, 0, 0, 0, 0, time.UTC)
		w := certificateWatch{certFile: file, keyFile: keyFile, notify: func(text string) { said = text }}
		if _, err := w.first(late, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a new network gets %v, want %q", err, want)
		}
		if id, err := w.first(late, true); err != nil || (id != nil) != (file == certFile) || !strings.Contains(said, want) {
			t.Errorf("one on duty gets %v, and is told %q, want %q", err, said, want)
		}
	}
}
