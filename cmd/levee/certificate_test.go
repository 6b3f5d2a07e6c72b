package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/transport"
)

func aRenewedCertificateIsServed(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	// Each is from a CA of its own, so nobody who trusts one trusts the next.
	issue := func() (ca string) {
		t.Helper()
		issuer, err := transport.NewCA()
		if err != nil {
			t.Fatal(err)
		}
		id, err := issuer.IssueServer("127.0.0.1")
		if err := errors.Join(err, os.WriteFile(certFile, []byte(id.Certificate), 0o600), os.WriteFile(keyFile, []byte(id.Key), 0o600)); err != nil {
			t.Fatal(err)
		}
		return id.CA
	}
	issue()
	c, r := up(t, t.TempDir(), small, "--tls-cert", certFile, "--tls-key", keyFile)
	renewed := issue()
	if err := c.Process.Signal(syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	// sees asks one replica, by a client that trusts only the new certificate, whether the other is up.
	sees := func(control int) bool {
		info := r.info()
		outsider, err := client.New(client.Config{Servers: info.Control[control:][:1], Token: info.Token, CA: renewed})
		if err != nil {
			t.Fatal(err)
		}
		defer outsider.Close()
		status, err := outsider.Status(t.Context())
		return err == nil && status.Controls[1-control].State == api.ControlUp
	}
	eventually(t, "both replicas show it", func() bool { return sees(0) && sees(1) })

	// New connections must now be made, by a client from before and by the other replica.
	r.fault("kill control 0")
	r.ask(recent())
	eventually(t, "control 0 down", func() bool { return !sees(1) })
	r.fault("restart control 0")
	eventually(t, "the replicas reach each other", func() bool { return sees(0) && sees(1) })
}
