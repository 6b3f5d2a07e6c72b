package transport

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
)

// exchange has both ends rely on datagrams, which takes three. Each is awaited,
// since a flood of them would fill the socket's buffer and lose the test's own.
func exchange(t *testing.T, caller, callee *end) {
	t.Helper()
	ours, theirs := caller.connTo(storage0).datagrams, callee.connTo(control0).datagrams
	ours.write([]byte("hello"))
	callee.expect(t, "control 0: hello (5)")
	theirs.write([]byte("hello"))
	caller.expect(t, "storage 0: hello (5)")
	ours.write([]byte("hello"))
	callee.expect(t, "control 0: hello (5)")
	if !ours.working() || !theirs.working() {
		t.Fatal("datagrams got through both ways, and are not relied on")
	}
}

func TestADatagramDoesNotWaitForTheStream(t *testing.T) {
	caller, callee := connect(t, must(NewCA()))
	exchange(t, caller, callee)
	stream := caller.connTo(storage0)
	stream.mu.Lock()
	defer stream.mu.Unlock()
	caller.SendDatagram(storage0, []byte("probe"))
	callee.expect(t, "control 0: probe (5)")
}

func TestTheStreamStandsInForDatagramsThatAreBlockedOneWay(t *testing.T) {
	caller, callee := connect(t, must(NewCA()))
	_ = caller.connTo(storage0).datagrams.socket.(*net.UDPConn).SetWriteDeadline(time.Unix(1, 0))
	for range 3 {
		callee.SendDatagram(control0, []byte("hello"))
		caller.expect(t, "storage 0: hello (5)", "storage 0: hello (5)")
		caller.SendDatagram(storage0, []byte("probe"))
		callee.expect(t, "control 0: probe (5)")
	}
}

func TestForgedReflectedAndReplayedDatagramsAreIgnored(t *testing.T) {
	caller, callee := connect(t, must(NewCA()))
	exchange(t, caller, callee)
	ours, theirs := caller.connTo(storage0).datagrams, callee.connTo(control0).datagrams
	callee.SendDatagram(control0, []byte("theirs"))
	caller.SendDatagram(storage0, []byte("once"))
	altered := bytes.Clone(ours.scratch)
	altered[datagramHeader-1]++
	for _, packet := range [][]byte{ours.scratch, altered, theirs.scratch, {}, {1, 2, 3}, make([]byte, 2*maxSealed)} {
		must(ours.socket.Write(packet))
	}
	caller.SendDatagram(storage0, []byte("last"))
	callee.expect(t, "control 0: once (4)", "control 0: last (4)")
}

func TestTheWindowTakesEachNumberOnceInAnyOrder(t *testing.T) {
	var w window
	for i, c := range []struct {
		number uint64
		fresh  bool
	}{{3, true}, {1, true}, {3, false}, {1, false}, {2, true}, {66, true}, {3, false}, {4, true}, {1000, true}, {65, false}, {999, true}} {
		if w.add(c.number) != c.fresh {
			t.Errorf("step %d: %+v", i, c)
		}
	}
}

func TestAnAnsweredDatagramGoesNoFurther(t *testing.T) {
	caller, callee := connect(t, must(NewCA()), func(o *Options) {
		o.Answer = func(_ message.Addr, frame, reply []byte) []byte {
			if string(frame) != "probe" {
				return nil
			}
			return append(reply, "status"...)
		}
	})
	caller.connTo(storage0).datagrams.write([]byte("probe"))
	caller.expect(t, "storage 0: status (6)", "storage 0: status (6)") // the stream still stands in
	caller.connTo(storage0).datagrams.write([]byte("other"))
	callee.expect(t, "control 0: other (5)")
}

// One goroutine reads every peer's datagrams, so it must not wait for any peer's stream.
func TestGatheredDatagramsPassABusyStreamAndOutliveAConnection(t *testing.T) {
	var received atomic.Pointer[string]
	busy, free, drained := make(chan struct{}), make(chan struct{}), make(chan string, 100)
	caller, callee := connect(t, must(NewCA()), func(o *Options) {
		if must(o.Identity.Names()) != control0 {
			return
		}
		o.Receive = func(_ message.Addr, frame []byte) {
			if string(frame) == "slow" {
				close(busy)
				<-free
			}
			received.Store(new(string(frame)))
		}
		o.Drained = func() {
			if last := received.Load(); last != nil {
				drained <- *last
			}
		}
	})
	gather := func(text string) {
		for callee.connTo(control0).datagrams.write([]byte(text)); <-drained != text; {
			continue
		}
	}
	callee.Send(control0, []byte("slow"))
	<-busy
	gather("first")
	close(free)

	caller.connTo(storage0).close()
	caller.expect(t, "down storage 0", "up storage 0")
	callee.expect(t, "down control 0", "up control 0")
	gather("second")
}
