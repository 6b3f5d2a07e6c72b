package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func (r running) awaitStatus(text string) {
	r.Helper()
	eventually(r.T, "a status with "+text, func() bool { return strings.Contains(levee(r.T, 0, "status", "--dir", r.dir), text) })
}

// killAndAwaitRestart needs --stop-on-death, which gives a notice first.
func (r running) killAndAwaitRestart(index int) {
	r.Helper()
	old := r.pid(message.Storage, index)
	if err := syscall.Kill(old, syscall.SIGKILL); err != nil {
		r.Fatal(err)
	}
	eventually(r.T, "the process started again", func() bool { return r.pid(message.Storage, index) != old && alive(r.pid(message.Storage, index)) })
	r.awaitComplete()
}

func TestANetworkOutlastsItsOutputTerminalLogAndProgramFile(t *testing.T) {
	t.Parallel()
	dir, release := t.TempDir(), t.TempDir()
	pipe := filepath.Join(t.TempDir(), "output")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := os.OpenFile(pipe, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := beginBy(t, func(program string, args ...string) *exec.Cmd {
		const script = `cp "$1" "$2" && out=$3 program=$2 && shift 3 && exec "$program" "$@" >"$out" 2>&1`
		return exec.Command("sh", append([]string{"-c", script, "sh", program, filepath.Join(release, "levee"), pipe}, args...)...)
	}, "up", small, "--dir", dir, "--listen", "127.0.0.1:0", "--stop-on-death")
	awaitReady(t, c, dir)
	r := open(t, dir)

	// The pipe is full, and the program's file is gone.
	_ = reader.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	_, _ = reader.Write(make([]byte, 4<<20))
	if err := os.RemoveAll(release); err != nil {
		t.Fatal(err)
	}
	r.killAndAwaitRestart(0)
	r.awaitStatus("at control 0, control 1, storage 0-3, nothing takes the output")

	// The pipe and the terminal are gone, and one log cannot be opened.
	log := filepath.Join(dir, "control", "1", "log")
	if err := errors.Join(reader.Close(), c.Process.Signal(syscall.SIGHUP), os.Remove(log), os.Mkdir(log, 0o700)); err != nil {
		t.Fatal(err)
	}
	r.killAndAwaitRestart(1)
	r.fault("restart control 1")
	r.awaitStatus("at control 1, the log cannot be written")
	if status := c.end(syscall.SIGTERM); status != 0 {
		t.Errorf("levee up ended with status %d", status)
	}
}

// writeCertificate writes one of 90 days, which has so many left.
func writeCertificate(t *testing.T, days int, certFile, keyFile string) {
	t.Helper()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"levee.example"}, NotBefore: time.Now().AddDate(0, 0, days-90), NotAfter: time.Now().AddDate(0, 0, days)}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certErr, keyErr, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// awaitCertificateAlarm waits for an open one with some words, or for none to be open.
func (r running) awaitCertificateAlarm(words string) {
	r.Helper()
	eventually(r.T, "a certificate alarm that says: "+words, func() bool {
		list, err := r.client.Alarms(r.Context())
		return err == nil && (words != "") == slices.ContainsFunc(list.Alarms, func(a api.Alarm) bool {
			return a.Kind == api.Certificate && a.Closed == nil && strings.Contains(a.Reason, words)
		})
	})
}

func TestABadCertificateHasAnAlarmAndCostsOnlyItsOwnClients(t *testing.T) {
	t.Parallel()
	dir, certFile, keyFile := t.TempDir(), filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	flags := []string{small, "--set", "shard_size=2", "--tls-cert", certFile, "--tls-key", keyFile}
	writeCertificate(t, 10, certFile, keyFile)
	c, r := up(t, dir, flags...)
	r.awaitCertificateAlarm("expires at")
	r.awaitStatus("a certificate needs renewing")

	for _, bad := range []struct {
		words string
		spoil func()
	}{{"expired at", func() { writeCertificate(t, -1, certFile, keyFile) }}, {"cannot be used", func() { _ = os.Remove(keyFile) }}} {
		c.end(syscall.SIGTERM)
		bad.spoil()
		c, r = up(t, dir, flags...)
		r.awaitComplete() // across both shards
		r.awaitStatus("control    4 of 4 up")
		r.awaitCertificateAlarm(bad.words)
	}
	writeCertificate(t, 60, certFile, keyFile)
	r.awaitCertificateAlarm("")
}
