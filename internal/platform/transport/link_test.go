package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/message"
)

var (
	storage0 = message.Addr{Role: message.Storage}
	storage1 = message.Addr{Role: message.Storage, Index: 1}
	control0 = message.Addr{Role: message.Control}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// end is one process, whose Handler's calls become lines of text.
type end struct {
	*Links
	events chan string
	target atomic.Pointer[end]
}

func start(t *testing.T, ca CA, self message.Addr, adjust ...func(*Options)) *end {
	t.Helper()
	e := &end{events: make(chan string, 1)}
	note := func(text string) {
		select {
		case e.events <- text:
		case <-e.ctx.Done():
		}
	}
	o := Options{
		Identity: must(ca.Issue(self)), Log: slog.New(slog.DiscardHandler), Listener: must(net.Listen("tcp", "127.0.0.1:0")),
		Resolve: func(message.Addr) (string, error) { return e.target.Load().options.Listener.Addr().String(), nil },
		Handler: Handler{
			Accept:  func(from message.Addr) bool { return from.Role == message.Control },
			Receive: func(from message.Addr, frame []byte) { note(fmt.Sprintf("%s: %.8s (%d)", from, frame, len(frame))) },
			Up:      func(who message.Addr) { note("up " + who.String()) },
			Down:    func(who message.Addr) { note("down " + who.String()) },
		},
	}
	for _, f := range adjust {
		f(&o)
	}
	e.Links = must(New(o))
	t.Cleanup(e.Close)
	return e
}

func (e *end) expect(t *testing.T, events ...string) {
	t.Helper()
	for _, want := range events {
		if got := <-e.events; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func connect(t *testing.T, ca CA, adjust ...func(*Options)) (caller, callee *end) {
	t.Helper()
	caller, callee = start(t, ca, control0, adjust...), start(t, ca, storage0, adjust...)
	caller.target.Store(callee)
	callee.Start()
	caller.Start(storage0)
	caller.expect(t, "up storage 0")
	callee.expect(t, "up control 0")
	return caller, callee
}

func TestFramesKeepTheirOrderPastAFullSocket(t *testing.T) {
	for _, imitated := range []backhaul.Link{{}, {RoundTrip: 10 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.001, Mbits: 1000}} {
		caller, callee := connect(t, must(NewCA()), func(o *Options) { o.Backhaul = imitated })
		var want []string
		for i, size := range []int{8, MaxFrame, 9, MaxFrame, 70000, 8, MaxFrame, 8} {
			caller.Send(storage0, append(fmt.Appendf(nil, "%08d", i), make([]byte, size-8)...))
			want = append(want, fmt.Sprintf("control 0: %08d (%d)", i, size))
		}
		callee.expect(t, want...)
	}
}

func TestAPeerThatStopsReadingIsDroppedAndNeverBlocksTheSender(t *testing.T) {
	caller, _ := connect(t, must(NewCA()))
	for range 20 * maxBacklog / MaxFrame {
		caller.Send(storage0, make([]byte, MaxFrame))
	}
	caller.expect(t, "down storage 0")
}

func TestRedialsARestartedPeer(t *testing.T) {
	ca := must(NewCA())
	caller, callee := connect(t, ca)
	again := start(t, ca, storage0)
	again.Start()
	caller.target.Store(again)
	callee.Close()
	caller.expect(t, "down storage 0", "up storage 0")
	caller.Send(storage0, []byte("again"))
	again.expect(t, "up control 0", "control 0: again (5)")
}

func TestACutIsSilentAndItsEndBreaksTheConnection(t *testing.T) {
	caller, callee := connect(t, must(NewCA()))
	callee.Impair(func(message.Addr) Conditions { return Conditions{Mute: true} })
	callee.Send(control0, []byte("lost"))
	caller.Send(storage0, []byte("heard"))
	callee.expect(t, "control 0: heard (5)")

	callee.Impair(func(message.Addr) Conditions { return Conditions{} })
	caller.expect(t, "down storage 0", "up storage 0")
	callee.expect(t, "down control 0", "up control 0")
	callee.Send(control0, []byte("back"))
	caller.expect(t, "storage 0: back (4)")
}

func TestOnlyTheRightCertificatesConnect(t *testing.T) {
	ca, other := must(NewCA()), must(NewCA())
	foreign := must(other.Issue(control0))
	foreign.CA = ca.Certificate
	for name, c := range map[string]struct {
		caller   Identity
		to       message.Addr
		accepted bool
	}{
		"the right ones":         {must(ca.Issue(control0)), storage0, true},
		"another node answers":   {must(ca.Issue(control0)), storage1, false},
		"a role not accepted":    {must(ca.Issue(storage1)), storage0, false},
		"another cluster's CA":   {foreign, storage0, false},
		"a web server's instead": {must(ca.IssueServer("localhost")), storage0, false},
	} {
		t.Run(name, func(t *testing.T) {
			listener := start(t, ca, storage0).ListenForStreams()
			go func() {
				if stream, err := listener.Accept(); err == nil {
					_, _ = stream.Write([]byte{1})
					<-t.Context().Done()
					_ = stream.Close()
				}
			}()
			caller := must(New(Options{Identity: c.caller, Resolve: func(message.Addr) (string, error) { return listener.Addr().String(), nil }}))
			stream, err := caller.DialStream(context.Background(), c.to)
			if err == nil {
				_, err = stream.Read(make([]byte, 1))
				_ = stream.Close()
			}
			if (err == nil) != c.accepted {
				t.Fatalf("accepted should be %v; the error is %v", c.accepted, err)
			}
		})
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 'h', 'i', 0, 0, 0, 0, 0, 0, 0, 9, 1})
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var read []byte
		err := ReadFrames(bytes.NewReader(stream), func(frame []byte) {
			read = append(binary.BigEndian.AppendUint32(read, uint32(len(frame))), frame...)
		})
		if err == nil || !bytes.HasPrefix(stream, read) {
			t.Fatalf("read %x of %x, and then: %v", read, stream, err)
		}
	})
}
