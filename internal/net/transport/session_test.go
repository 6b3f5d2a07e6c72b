package transport

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/backhaul"
)

func (e *end) session() *session { return e.conn.Load().session.Load() }

func (s *session) isOnUDP() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onUDP
}

// forge seals a datagram as the session would, and does not send it.
func (s *session) forge(text string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	datagram, _ := s.sealer.seal([]byte(text), 0)
	return bytes.Clone(datagram)
}

// moveToDatagrams returns once both ends send them.
func moveToDatagrams(t testing.TB, node, control *end) {
	t.Helper()
	for !node.session().isOnUDP() {
		node.session().hail()
		time.Sleep(time.Millisecond)
	}
	node.send("hello")
	control.expect(t, control.conn.Load().Peer.String()+": hello (5)")
}

func datagramSession(t testing.TB, adjust ...func(*Options)) (node, control *end) {
	t.Helper()
	node, control = connectAs(t, must(NewCA()), storage0, adjust...)
	moveToDatagrams(t, node, control)
	return node, control
}

// elsewhere is a socket at another address, as a carrier's NAT may give a node at any time.
func elsewhere(t *testing.T, control *end) net.Conn {
	socket := must(net.Dial("udp", control.address()))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestPacketsLeaveTheTCPConnectionAndCostTheirSealAlone(t *testing.T) {
	node, control := datagramSession(t)
	for _, e := range []*end{node, control} {
		e.conn.Load().mu.Lock()
		defer e.conn.Load().mu.Unlock()
	}
	sent, received := node.meter.sent.Load(), node.meter.received.Load()
	largest := strings.Repeat("x", MaxPacket)
	node.send(largest)
	control.expect(t, "storage 0: xxxxxxxx (1200)")
	control.send(largest)
	node.expect(t, "control 0: xxxxxxxx (1200)")
	if sent, received = node.meter.sent.Load()-sent, node.meter.received.Load()-received; sent != 28+24+MaxPacket || received != 28+20+MaxPacket {
		t.Errorf("%d bytes went up and %d down", sent, received)
	}
}

func TestTCPCarriesEachPacketOnceWhereDatagramsAreBlocked(t *testing.T) {
	for _, blocked := range []string{"both ways", "towards the node"} {
		ca := must(NewCA())
		control := start(t, ca, control0, func(o *Options) {
			if blocked == "both ways" {
				_ = o.Datagrams.Close()
				o.Datagrams = nil
			}
		})
		control.Start()
		node := join(t, ca, storage0, control, control.address(), func(o *Options) {
			up := o.Up
			o.Up = func(c *Conn) { // it can open nothing
				c.session.Load().opening.Lock()
				c.session.Load().opener.aead = gcm(make([]byte, keySize))
				c.session.Load().opening.Unlock()
				up(c)
			}
		})
		for i := range 100 {
			node.send(fmt.Sprintf("up %03d", i))
			control.expect(t, fmt.Sprintf("storage 0: up %03d (6)", i))
			control.send(fmt.Sprintf("down %03d", i))
			node.expect(t, fmt.Sprintf("control 0: down %03d (8)", i))
		}
	}
}

func TestRepliesFollowTheNewestDatagramToAnotherAddress(t *testing.T) {
	node, control := datagramSession(t)
	first, second := elsewhere(t, control), elsewhere(t, control)
	overtaken := node.session().forge("late")
	for _, socket := range []net.Conn{first, second} {
		must(socket.Write(node.session().forge("moved")))
		control.expect(t, "storage 0: moved (5)")
	}
	must(first.Write(overtaken))
	control.expect(t, "storage 0: late (4)")

	control.send("there")
	buffer := make([]byte, maxSealed)
	node.session().takeDatagram(buffer[:must(second.Read(buffer))], netip.AddrPort{})
	node.expect(t, "control 0: there (5)")

	node.send("back")
	control.expect(t, "storage 0: back (4)")
	control.send("here")
	node.expect(t, "control 0: here (4)")
}

func TestAnIdleSessionLearnsTheAddressThatABusyOneHasSeen(t *testing.T) {
	ca := must(NewCA())
	controls := []*end{start(t, ca, control0), start(t, ca, control1)}
	node := start(t, ca, storage0, func(o *Options) {
		o.Resolve = func(to message.Addr) (string, error) { return controls[to.Index].address(), nil }
	})
	for i, control := range controls {
		control.Start()
		node.Start(message.ControlAddr(i))
		node.expect(t, fmt.Sprint("up control ", i))
		control.expect(t, "up storage 0")
		moveToDatagrams(t, node, control)
		// To the control process, the node's real address is now a new one.
		if err := connect(control.session().in.raw, elsewhere(t, control).LocalAddr().(*net.UDPAddr).AddrPort()); err != nil {
			t.Fatal(err)
		}
	}
	idle, busy := controls[0], controls[1]
	node.send("batch")
	busy.expect(t, "storage 0: batch (5)")
	busy.send("stored")
	node.expect(t, "control 1: stored (6)")
	for {
		idle.send("probe")
		select {
		case <-node.events:
			return
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestForgedReflectedAndReplayedDatagramsAreIgnored(t *testing.T) {
	node, control := datagramSession(t)
	once := node.session().forge("once")
	must(elsewhere(t, control).Write(once))
	control.expect(t, "storage 0: once (4)")

	altered := bytes.Clone(once)
	altered[idSize+numberSize-1]++
	reflected := append(bytes.Clone(once[:idSize]), control.session().forge("theirs")...)
	stranger := elsewhere(t, control)
	for _, datagram := range [][]byte{once, altered, reflected, {}, once[:idSize], once[:idSize+2], append(once, make([]byte, 2*maxSealed)...), node.session().forge("last")} {
		must(stranger.Write(datagram))
	}
	control.expect(t, "storage 0: last (4)")
}

func TestAReplayFromElsewhereTakesNoReplies(t *testing.T) {
	node, control := datagramSession(t)
	node.session().mu.Lock()
	replay := bytes.Clone(node.session().sealer.datagram)
	node.session().mu.Unlock()
	control.session().takeDatagram(replay, elsewhere(t, control).LocalAddr().(*net.UDPAddr).AddrPort())
	control.send("still")
	node.expect(t, "control 0: still (5)")
}

func TestTheWindowTakesEachNumberOnceInAnyOrder(t *testing.T) {
	var w window
	for i, c := range []struct {
		number uint32
		fresh  bool
	}{
		{3, true}, {1, true}, {3, false}, {1, false}, {2, true}, {66, true}, {3, false}, {4, true}, {1000, true}, {66, false}, {65, true},
		{1027, true}, {3, false}, {5, false}, {66, false}, {1 << 27, true}, {1<<27 - 958, true}, {1000, false}, {1<<27 - 958, false},
	} {
		if w.add(c.number) != c.fresh {
			t.Errorf("step %d: %+v", i, c)
		}
	}
}

func TestASessionEndsWhenItsKeyIsUsedUp(t *testing.T) {
	node, control := datagramSession(t)
	node.session().mu.Lock()
	node.session().sealer.number = maxNumber - 1
	node.session().mu.Unlock()
	node.send("last")
	control.expect(t, "storage 0: last (4)")
	node.send("too many")
	node.expect(t, "down control 0", "up control 0")
	control.expect(t, "down storage 0", "up storage 0")
	moveToDatagrams(t, node, control)
}

func TestACutLosesASessionsPacketsAndLeavesItOpen(t *testing.T) {
	node, control := datagramSession(t)
	node.Impair(Conditions{Mute: true})
	node.send("lost")
	control.send("heard")
	node.expect(t, "control 0: heard (5)")
	node.Impair(Conditions{Deaf: true})
	node.session().takeDatagram(control.session().forge("lost"), netip.AddrPort{})
	node.Impair(Conditions{})
	node.send("back")
	control.expect(t, "storage 0: back (4)")
	control.send("back")
	node.expect(t, "control 0: back (4)")
}

// While the handler is busy, one node sends far more than any buffer holds.
func TestAFloodLosesNoneOfAnotherNodesPacketsAndTakesOnlyItsTurn(t *testing.T) {
	const honest = 50
	ca := must(NewCA())
	control := start(t, ca, control0)
	control.Start()
	var nodes []*end
	for _, who := range []message.Addr{storage0, storage1} {
		nodes = append(nodes, join(t, ca, who, control, control.address()))
		moveToDatagrams(t, nodes[who.Index], control)
	}
	flood := strings.Repeat("x", MaxPacket)
	for range 8 * burstRoom / MaxPacket {
		nodes[0].send(flood)
	}
	for range honest {
		nodes[1].send("honest")
	}
	for heard, all := 0, 0; heard < honest; all++ {
		if <-control.events == "storage 1: honest (6)" {
			heard++
		} else if all > 4*honest && control.port.gatherer != nil {
			t.Fatalf("only %d of %d packets were the honest node's", heard, all)
		}
	}
}

func TestAnImitatedBackhaulWithoutJitterKeepsTheOrder(t *testing.T) {
	node, control := datagramSession(t, func(o *Options) { o.Detour = backhaul.Imitate(backhaul.Link{RoundTrip: 10 * time.Millisecond}) })
	for i := range 50 {
		node.send(fmt.Sprintf("%03d", i))
		control.send(fmt.Sprintf("%03d", i))
	}
	var up, down []string
	for len(up)+len(down) < 100 {
		select {
		case event := <-control.events:
			up = append(up, strings.TrimPrefix(event, "storage 0"))
		case event := <-node.events:
			down = append(down, strings.TrimPrefix(event, "control 0"))
		}
	}
	for i := range 50 {
		if want := fmt.Sprintf(": %03d (3)", i); up[i] != want || down[i] != want {
			t.Fatalf("packet %d: got %q and %q", i, up[i], down[i])
		}
	}
}

// BenchmarkProbe is a small packet to each of 18 nodes, and their replies.
func BenchmarkProbe(b *testing.B) {
	ca, replies := must(NewCA()), make(chan struct{}, 18)
	control := start(b, ca, control0, func(o *Options) {
		usual := o.Receive
		o.Receive = func(c *Conn, packet []byte) {
			if string(packet) == "hello" {
				usual(c, packet)
			} else {
				replies <- struct{}{}
			}
		}
	})
	control.Start()
	var conns []*Conn
	for i := range cap(replies) {
		node := join(b, ca, message.Addr{Role: message.Storage, Index: i}, control, control.address(), func(o *Options) { o.Receive = (*Conn).SendPacket })
		moveToDatagrams(b, node, control)
		conns = append(conns, control.conn.Load())
	}
	probe := make([]byte, 16)
	b.ReportAllocs()
	for b.Loop() {
		for _, c := range conns {
			c.SendPacket(probe)
		}
		for range conns {
			<-replies
		}
	}
}

func TestDatagramsCrossIPv6(t *testing.T) {
	listener, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip(err)
	}
	ca := must(NewCA())
	control := start(t, ca, control0, func(o *Options) {
		_, _ = o.Listener.Close(), o.Datagrams.Close()
		o.Listener, o.Datagrams = listener, must(ListenBeside(listener))
	})
	control.Start()
	node := join(t, ca, storage0, control, control.address())
	moveToDatagrams(t, node, control)
	control.send("back")
	node.expect(t, "control 0: back (4)")
}
