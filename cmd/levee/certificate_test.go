package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
)

// issueCertificate writes one from a CA of its own, so nobody who trusts one trusts the next.
func issueCertificate(t *testing.T, certFile, keyFile string) (ca string) {
	t.Helper()
	return issueCertificateFor(t, "127.0.0.1", certFile, keyFile)
}

func issueCertificateFor(t *testing.T, name, certFile, keyFile string) (ca string) {
	t.Helper()
	issuer, err := transport.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	id, err := issuer.IssueServer(name)
	if err := errors.Join(err, os.WriteFile(certFile, []byte(id.Certificate), 0o600), os.WriteFile(keyFile, []byte(id.Key), 0o600)); err != nil {
		t.Fatal(err)
	}
	return id.CA
}

// seesTwin asks one replica, by a client that trusts only ca, whether the other is up.
func (r running) seesTwin(control int, ca string) bool {
	info := r.info()
	c, err := client.New(client.Config{Servers: info.Control[control:][:1], Token: info.Token, CA: ca})
	if err != nil {
		r.Fatal(err)
	}
	defer c.Close()
	status, err := c.Status(r.Context())
	return err == nil && status.Controls[1-control].State == api.ControlUp
}

func TestMachinesWithTheirOwnersCertificatesStillTrustEachOther(t *testing.T) {
	t.Parallel()
	s := &site{running{T: t, dir: t.TempDir()}, freePorts(t, 40), map[string]string{}, map[string]*command{}}
	levee(t, 0, "init", small, "--dir", s.dir, "--start-in", "1s", "--hosts", s.list("hq 0 control,radio,sensors", "a 1 storage,control", "b 2 storage", "c 3 storage"))
	var owners []string
	for _, host := range []string{"hq", "a"} {
		certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
		owners = append(owners, issueCertificate(t, certFile, keyFile))
		s.startWith([]string{"--tls-cert", certFile, "--tls-key", keyFile}, host)
	}
	s.start("b", "c")
	s.running = open(t, s.dir)
	for control, owner := range owners {
		eventually(t, "a replica shows its owner's certificate, and reaches its twin", func() bool { return s.seesTwin(control, owner) })
		eventually(t, "the network's own clients reach it", func() bool { return s.seesTwin(control, s.info().CA) })
	}
}

func aRenewedCertificateIsServed(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	issueCertificate(t, certFile, keyFile)
	c, r := up(t, t.TempDir(), small, "--tls-cert", certFile, "--tls-key", keyFile)
	renewed := issueCertificate(t, certFile, keyFile)
	if err := c.Process.Signal(syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	sees := func(control int) bool { return r.seesTwin(control, renewed) }
	eventually(t, "both replicas show it", func() bool { return sees(0) && sees(1) })

	// New connections must now be made, by a client from before and by the other replica.
	r.fault("kill control 0")
	r.ask(recent())
	eventually(t, "control 0 down", func() bool { return !sees(1) })
	r.fault("restart control 0")
	eventually(t, "the replicas reach each other", func() bool { return sees(0) && sees(1) })
}

func TestShardsOnOneMachineReachEachOtherUnderACertificateForItsPublicName(t *testing.T) {
	t.Parallel()
	certFile, keyFile := filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	issueCertificateFor(t, "*.levee.example", certFile, keyFile)
	_, r := up(t, t.TempDir(), small, "--set", "shard_size=2", "--tls-cert", certFile, "--tls-key", keyFile)
	r.awaitComplete()
	eventually(t, "a client that trusts this certificate", func() bool { return r.seesTwin(0, r.info().CA) })

	issueCertificateFor(t, "*.levee.example", certFile+"2", keyFile+"2")
	other, err := os.ReadFile(certFile + "2")
	if err != nil || r.seesTwin(0, string(other)) {
		t.Errorf("a client that trusts another certificate for that name takes this one (%v)", err)
	}

	issueCertificateFor(t, "old.example", certFile+"3", keyFile+"3")
	if old, err := os.ReadFile(certFile + "3"); err != nil {
		t.Fatal(err)
	} else {
		eventually(t, "a client that trusts another certificate first", func() bool { return r.seesTwin(0, string(old)+"\n"+r.info().CA) })
	}
}
