package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
)

func awaitRefusal(t *testing.T, l *Links, peer message.Addr, want string) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !strings.Contains(l.OtherRelease(peer), want); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatalf("got %q, want %q", l.OtherRelease(peer), want)
		}
	}
}

func TestAnotherReleaseIsRefusedByNameAndBacksOff(t *testing.T) {
	t.Parallel()
	ca := must(NewCA())
	control := start(t, ca, control0, func(o *Options) { o.release = "9.1.0" })
	control.Start()
	var dials atomic.Int64
	old := start(t, ca, storage0, func(o *Options) {
		o.release = "9.0.0"
		o.Resolve = func(message.Addr) (string, error) {
			dials.Add(1)
			return control.address(), nil
		}
	})
	old.Start(control0)
	awaitRefusal(t, control.Links, storage0, "storage 0 runs release 9.0.0, and is refused by release 9.1.0: upgrade")
	awaitRefusal(t, old.Links, control0, "control 0 runs release 9.1.0")
	if time.Sleep(time.Second); dials.Load() != 1 || len(old.events)+len(control.events) > 0 {
		t.Errorf("it has dialled %d times, and there are %d events", dials.Load(), len(old.events)+len(control.events))
	}
	join(t, ca, storage0, control, control.address(), func(o *Options) { o.release = "9.1.0" })
	if refusal := control.OtherRelease(storage0); refusal != "" {
		t.Errorf("after its upgrade: %s", refusal)
	}
}

func TestInAnUpgradeAnotherReleaseIsSoonDialledAgain(t *testing.T) {
	t.Parallel()
	ca := must(NewCA())
	control := start(t, ca, control0)
	control.Start()
	dials := make(chan bool, 100)
	start(t, ca, storage0, func(o *Options) {
		o.release, o.Upgrading = "9.0.0", true
		o.Resolve = func(message.Addr) (string, error) {
			dials <- true
			return control.address(), nil
		}
	}).Start(control0)
	<-dials
	select {
	case <-dials:
	case <-time.After(otherReleaseRedial / 2):
		t.Error("it has backed off")
	}
}

// Up to 0.4.0, a caller takes any four bytes for a welcome, and dials again within 2 s of a close.
func TestACallerThatNamesNoReleaseIsLeftWaiting(t *testing.T) {
	t.Parallel()
	ca := must(NewCA())
	control := start(t, ca, control0)
	control.Start()
	socket := must(net.Dial("tcp", control.address()))
	defer socket.Close()
	must(socket.Write([]byte{preface}))
	old := tls.Client(socket, must(must(ca.Issue(storage0)).Calling(ServerName(control0), 0)))
	if err := old.Handshake(); err != nil {
		t.Fatal(err)
	}
	awaitRefusal(t, control.Links, storage0, "storage 0 runs release 0.4.0 or earlier")
	_ = old.SetReadDeadline(time.Now().Add(time.Second))
	if n, err := old.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || len(control.events) > 0 {
		t.Errorf("it reads %d bytes (%v), and there are %d events", n, err, len(control.events))
	}
}

type lines chan string

func (l lines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestALinkThatCannotBeMadeIsLoggedWithItsCause(t *testing.T) {
	t.Parallel()
	logged := make(lines, 1)
	start(t, must(NewCA()), storage0, func(o *Options) {
		o.Log = slog.New(slog.NewTextHandler(logged, nil))
		o.Resolve = func(message.Addr) (string, error) { return "", errors.New("no name server answers") }
	}).Start(control0)
	select {
	case line := <-logged:
		if !strings.Contains(line, "no name server answers") {
			t.Error(line)
		}
	case <-time.After(time.Minute):
		t.Error("nothing is logged")
	}
}
