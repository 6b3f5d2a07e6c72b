package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/levee/internal/proto/message"
)

var (
	storage0 = message.Addr{Role: message.Storage}
	storage1 = message.Addr{Role: message.Storage, Index: 1}
	control0 = message.Addr{Role: message.Control}
	control1 = message.Addr{Role: message.Control, Index: 1}
	sensors0 = message.Addr{Role: message.Sensors}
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
	// target is the address that it dials.
	target atomic.Pointer[string]
	// conn is the one that came up last.
	conn atomic.Pointer[Conn]
}

func start(t testing.TB, ca CA, self message.Addr, adjust ...func(*Options)) *end {
	t.Helper()
	e := &end{events: make(chan string, 1)}
	note := func(text string) {
		select {
		case e.events <- text:
		case <-e.ctx.Done():
		}
	}
	o := Options{
		Identity: must(ca.Issue(self)), Log: slog.New(slog.DiscardHandler),
		Resolve: func(message.Addr) (string, error) { return *e.target.Load(), nil },
		Handler: Handler{
			Accept:  func(from message.Addr) bool { return from.Role != message.Sensors },
			Receive: func(c *Conn, data []byte) { note(fmt.Sprintf("%s: %.8s (%d)", c.Peer, data, len(data))) },
			Up: func(c *Conn) {
				e.conn.Store(c)
				note("up " + c.Peer.String())
			},
			Down: func(c *Conn) { note("down " + c.Peer.String()) },
		},
	}
	if self.Role == message.Control {
		var err error
		if o.Listener, o.Datagrams, err = ListenOnLoopback(); err != nil {
			t.Fatal(err)
		}
	}
	for _, f := range adjust {
		f(&o)
	}
	e.Links = must(New(o))
	t.Cleanup(e.Close)
	return e
}

func (e *end) address() string { return e.options.Listener.Addr().String() }

func (e *end) send(text string) {
	if c := e.conn.Load(); c.isSession() {
		c.SendPacket([]byte(text))
	} else {
		c.SendFrames([]byte(text))
	}
}

func (e *end) expect(t testing.TB, events ...string) {
	t.Helper()
	for _, want := range events {
		if got := <-e.events; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

// join has a new process call control 0, which is at the address.
func join(t testing.TB, ca CA, who message.Addr, callee *end, address string, adjust ...func(*Options)) *end {
	t.Helper()
	caller := start(t, ca, who, adjust...)
	caller.target.Store(&address)
	caller.Start(control0)
	caller.expect(t, "up control 0")
	callee.expect(t, "up "+who.String())
	return caller
}

func connectAs(t testing.TB, ca CA, who message.Addr, adjust ...func(*Options)) (caller, callee *end) {
	t.Helper()
	callee = start(t, ca, control0)
	callee.Start()
	return join(t, ca, who, callee, callee.address(), adjust...), callee
}

func TestFramesKeepTheirOrderPastAFullSocket(t *testing.T) {
	caller, callee := connectAs(t, must(NewCA()), control1)
	var want []string
	for i, size := range []int{8, MaxFrame, 9, MaxFrame, 70000, 8, MaxFrame, 8} {
		caller.conn.Load().SendFrames(append(fmt.Appendf(nil, "%08d", i), make([]byte, size-8)...), []byte("and"))
		want = append(want, fmt.Sprintf("control 1: %08d (%d)", i, size), "control 1: and (3)")
	}
	callee.expect(t, want...)
}

func TestAPeerThatStopsReadingIsDroppedAndNeverBlocksTheSender(t *testing.T) {
	caller, _ := connectAs(t, must(NewCA()), control1)
	c := caller.conn.Load()
	for range 20 * maxBacklog / MaxFrame {
		c.SendFrames(make([]byte, MaxFrame))
	}
	caller.expect(t, "down control 0")
}

func TestRedialsARestartedPeer(t *testing.T) {
	for _, who := range []message.Addr{control1, storage0} {
		ca := must(NewCA())
		caller, callee := connectAs(t, ca, who)
		stale, again := caller.conn.Load(), start(t, ca, control0)
		again.Start()
		caller.target.Store(new(again.address()))
		callee.Close()
		caller.expect(t, "down control 0", "up control 0")
		if stale.isSession() {
			stale.SendPacket([]byte("stale"))
		}
		caller.send("again")
		again.expect(t, "up "+who.String(), who.String()+": again (5)")
	}
}

func TestACutIsSilentAndItsEndBreaksAConnectionForFrames(t *testing.T) {
	caller, callee := connectAs(t, must(NewCA()), control1)
	callee.Impair(Conditions{Mute: true})
	callee.send("lost")
	caller.send("heard")
	callee.expect(t, "control 1: heard (5)")

	callee.Impair(Conditions{})
	caller.expect(t, "down control 0", "up control 0")
	callee.expect(t, "down control 1", "up control 1")
	callee.send("back")
	caller.expect(t, "control 0: back (4)")
}

func TestNoCallCrossesACutOrPassesForAcceptedWhenRefused(t *testing.T) {
	ca := must(NewCA())
	callee := start(t, ca, control0)
	callee.Start()
	for name, c := range map[string]struct {
		who            message.Addr
		caller, callee Conditions
	}{
		"the caller is cut":   {who: storage0, caller: Conditions{Deaf: true}},
		"the callee is cut":   {who: storage0, callee: Conditions{Mute: true}},
		"a role not accepted": {who: sensors0},
	} {
		caller := start(t, ca, c.who)
		caller.target.Store(new(callee.address()))
		caller.Impair(c.caller)
		callee.Impair(c.callee)
		if _, err := caller.call(t.Context(), control0); err == nil {
			t.Errorf("%s, and the call went through", name)
		}
	}
}

func TestLinksAndAWebServerShareAPortThatSilentCallersCannotFill(t *testing.T) {
	ca, shared := must(NewCA()), must(net.Listen("tcp", "127.0.0.1:0"))
	links, web := Split(shared)
	links.(half).silent = NewSocketTable(minShare)
	callee := start(t, ca, control0, func(o *Options) {
		_ = o.Listener.Close()
		o.Listener = links
	})
	callee.Start()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	_ = server.Listener.Close()
	server.Listener = web
	server.StartTLS()
	defer server.Close()

	hungUp := make(chan struct{}, 3*minShare)
	for range cap(hungUp) {
		silent := must(net.Dial("tcp", callee.address()))
		defer func() { _ = silent.Close() }()
		go func() {
			_, _ = silent.Read(make([]byte, 1))
			hungUp <- struct{}{}
		}()
	}
	for range 2 * minShare {
		<-hungUp
	}
	join(t, ca, storage0, callee, callee.address()).send("hello")
	callee.expect(t, "storage 0: hello (5)")
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	if _ = response.Body.Close(); response.StatusCode != http.StatusNotFound {
		t.Errorf("the web server gave %s", response.Status)
	}
}

func TestOnlyTheRightCertificatesConnect(t *testing.T) {
	ca, other := must(NewCA()), must(NewCA())
	foreign := must(other.Issue(storage0))
	foreign.CA = ca.Certificate
	for name, c := range map[string]struct {
		caller   Identity
		to       message.Addr
		accepted bool
	}{
		"the right ones":         {must(ca.Issue(storage0)), control0, true},
		"another node answers":   {must(ca.Issue(storage0)), control1, false},
		"a role not accepted":    {must(ca.Issue(sensors0)), control0, false},
		"another cluster's CA":   {foreign, control0, false},
		"a web server's instead": {must(ca.IssueServer("localhost")), control0, false},
	} {
		t.Run(name, func(t *testing.T) {
			listener := start(t, ca, control0).ListenForStreams()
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
