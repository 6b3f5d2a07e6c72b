package link

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/backhaul"
)

var node, control = message.StorageAddr(3), message.ControlAddr(0)

// cable is a node's End and a control process's, joined by a modelled backhaul in virtual time.
type cable struct {
	now     steady.Time
	line    backhaul.Line
	ends    [2]*End // by the way that each sends
	flying  []flight
	cut     bool
	doubles bool
	dropped [2]bool
	// take is given each message that has crossed.
	take func(way backhaul.Direction, m *message.Message)
}

type flight struct {
	at     steady.Time
	way    backhaul.Direction
	packet []byte
}

func newCable(l backhaul.Link) *cable {
	c := &cable{now: steady.Start, line: backhaul.Line{Link: l, Random: rand.New(rand.NewPCG(1, 2))}, take: func(backhaul.Direction, *message.Message) {}}
	for way, peer := range [2]message.Addr{control, node} {
		c.ends[way] = NewEnd(Options{Dials: peer == control, Drop: func(message.Addr) { c.dropped[way] = true }, Transmit: func(to message.Addr, packet []byte) {
			if len(packet) > MaxPacket {
				panic("a packet is too large")
			}
			if at, arrives := c.line.Datagram(roster.Time(c.now), backhaul.Direction(way), len(packet)); arrives && !c.cut && to == peer {
				c.flying = append(c.flying, flight{steady.Time(at), backhaul.Direction(way), bytes.Clone(packet)})
				if c.doubles {
					c.flying = append(c.flying, flight{steady.Time(at).Add(l.RoundTrip), backhaul.Direction(way), bytes.Clone(packet)})
				}
			}
		}})
		c.ends[way].Up(c.now, peer)
	}
	return c
}

func (c *cable) send(way backhaul.Direction, m *message.Message) {
	c.ends[way].Send([2]message.Addr{control, node}[way], m)
}

func (c *cable) run(d time.Duration) {
	for end := c.now.Add(d); ; {
		next := end
		for _, e := range c.ends {
			e.Flush(c.now)
			next = min(next, max(e.Due(), c.now+1))
		}
		slices.SortStableFunc(c.flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
		if len(c.flying) > 0 && c.flying[0].at <= next {
			f := c.flying[0]
			c.now, c.flying = max(c.now, f.at), c.flying[1:]
			for _, m := range c.ends[1-f.way].Receive(c.now, [2]message.Addr{node, control}[f.way], f.packet) {
				c.take(f.way, m)
			}
		} else if c.now = next; next == end {
			return
		}
	}
}

// piece is a message of the lowest class, and receipts one of the highest that is resent.
func piece(serial uint64, size int) *message.Message {
	return &message.Message{SegmentReply: &segment.Reply{Serial: serial, Bytes: bytes.Repeat([]byte{byte(serial)}, size)}}
}

func receipts(peer, count int) *message.Message {
	return &message.Message{Receipts: &message.Receipts{Peer: peer, List: make([]report.Receipt, count)}}
}

func TestAStreamDeliversEachMessageOnceAndInOrder(t *testing.T) {
	c := newCable(backhaul.Link{RoundTrip: 50 * time.Millisecond, Jitter: 100 * time.Millisecond, Loss: 0.15})
	c.doubles = true
	sizes := rand.New(rand.NewPCG(3, 4))
	var sent, got []*message.Message
	c.take = func(_ backhaul.Direction, m *message.Message) { got = append(got, m) }
	for serial := range uint64(2000) {
		sent = append(sent, piece(serial, 1+sizes.IntN(1<<sizes.IntN(14))))
		c.send(backhaul.Up, sent[serial])
		c.run(200 * time.Millisecond)
	}
	c.run(time.Minute)
	if !slices.EqualFunc(sent, got, func(a, b *message.Message) bool { return bytes.Equal(message.Encode(a), message.Encode(b)) }) {
		t.Fatalf("%d were sent, and %d came, or not the same", len(sent), len(got))
	}
}

func TestNumbersWrapRound(t *testing.T) {
	c := newCable(backhaul.Link{RoundTrip: time.Millisecond, Loss: 0.01})
	next := uint64(0)
	c.take = func(_ backhaul.Direction, m *message.Message) {
		if m.SegmentReply.Serial != next {
			t.Fatalf("message %d came in place of %d", m.SegmentReply.Serial, next)
		}
		next++
	}
	const count = 70_000
	for serial := range uint64(count) {
		c.send(backhaul.Up, piece(serial, 1))
		c.run(20 * time.Millisecond)
	}
	if c.run(time.Second); next != count {
		t.Fatalf("%d of %d came", next, count)
	}
}

// A backlog each way must use most of any link, and leave probes and fresh messages a short queue.
func TestABacklogFillsTheLinkButNotItsQueue(t *testing.T) {
	links := map[string]backhaul.Link{"short and narrow": {RoundTrip: 5 * time.Millisecond, Mbits: 0.256}}
	for name, l := range backhaul.Named {
		links[name] = l
	}
	for name, l := range links {
		t.Run(name, func(t *testing.T) {
			const tolerated = 500 * time.Millisecond // a node counts as down once its replies are 650 ms late
			const size, seconds = 16 << 10, 60
			c := newCable(l)
			var moved [2]int
			var trips, fresh []time.Duration
			var sentAt []steady.Time
			c.take = func(way backhaul.Direction, m *message.Message) {
				switch {
				case m.Probe != nil:
					c.send(backhaul.Up, &message.Message{Status: &message.Status{Serial: m.Probe.Serial}})
				case m.Status != nil:
					trips = append(trips, c.now.Sub(sentAt[m.Status.Serial]))
				case m.Receipts != nil:
					fresh = append(fresh, c.now.Sub(sentAt[10*len(fresh)]))
				default:
					moved[way] += size
					c.send(way, piece(0, size))
				}
			}
			for range 8 {
				c.send(backhaul.Up, piece(0, size))
				c.send(backhaul.Down, piece(0, size))
			}
			for serial := range uint32(10 * seconds) {
				sentAt = append(sentAt, c.now)
				c.send(backhaul.Down, &message.Message{Probe: &message.Probe{Serial: serial}})
				if serial%10 == 0 {
					c.send(backhaul.Up, receipts(0, 10))
				}
				c.run(100 * time.Millisecond)
			}
			slices.Sort(trips)
			slices.Sort(fresh)
			rate := l.Mbits * 1e6 / 8 * seconds
			up, down, trip, oneWay := float64(moved[0])/rate, float64(moved[1])/rate, trips[len(trips)*99/100], fresh[len(fresh)*9/10]
			t.Logf("used %.0f%% up and %.0f%% down; probes p99 %v; fresh messages p90 %v", 100*up, 100*down, trip, oneWay)
			if min(up, down) < 0.6 || trip > l.Longest()+tolerated || oneWay > l.Longest()/2+tolerated {
				t.Error("the link is underused, or its queue is long")
			}
		})
	}
}

func TestANeighboursJunkDelaysOnlyItself(t *testing.T) {
	c := newCable(backhaul.Named["storm-cellular"])
	junk, honest := 0, 0
	c.take = func(_ backhaul.Direction, m *message.Message) {
		if m.Receipts != nil && m.Receipts.Peer == 2 {
			junk++
		} else {
			honest++
		}
	}
	for range 1000 {
		c.send(backhaul.Down, receipts(2, 100))
	}
	c.send(backhaul.Down, receipts(4, 1))
	c.send(backhaul.Down, piece(0, 100))
	if c.run(2 * time.Second); honest != 2 || junk > 20 {
		t.Fatalf("%d of 2 honest messages came, after %d of junk", honest, junk)
	}
	if c.run(time.Minute); junk*len(message.Encode(receipts(2, 100))) > 2*maxQueued {
		t.Fatalf("%d messages of junk were queued", junk)
	}
}

func TestASessionOutlivesAShortCutAndNotALongOne(t *testing.T) {
	for cut, ends := range map[time.Duration]bool{5 * time.Second: false, 20 * time.Second: true} {
		c := newCable(backhaul.Named["satellite"])
		came := 0
		c.take = func(backhaul.Direction, *message.Message) { came++ }
		c.cut = true
		c.send(backhaul.Up, piece(1, 5000))
		c.run(cut)
		c.cut = false
		if c.run(10 * time.Second); c.dropped[backhaul.Up] != ends || (came == 1) == ends {
			t.Errorf("after a cut of %v: dropped %v, and %d came", cut, c.dropped[backhaul.Up], came)
		}
	}
}

func TestAPausedProcessKeepsItsSessions(t *testing.T) {
	c := newCable(backhaul.Named["cellular"])
	c.send(backhaul.Up, piece(1, 10))
	c.ends[backhaul.Up].Flush(c.now)
	c.now = c.now.Add(time.Minute)
	if c.run(5 * time.Second); c.dropped != [2]bool{} {
		t.Fatalf("dropped: %v", c.dropped)
	}
}

func TestASilentPeerLeavesTheWindowToTheOthers(t *testing.T) {
	c := newCable(backhaul.Named["cellular"])
	gone, came := message.ControlAddr(1), 0
	c.take = func(backhaul.Direction, *message.Message) { came++ }
	c.ends[backhaul.Up].Up(c.now, gone)
	c.ends[backhaul.Up].Send(gone, piece(1, 100_000))
	c.run(10 * time.Millisecond)
	c.send(backhaul.Up, receipts(0, 1))
	if c.run(200 * time.Millisecond); came != 1 {
		t.Fatal("a message waits behind those for a peer that is gone")
	}
}

func TestAnIdleSessionCostsLittleAndAnnouncesANewAddress(t *testing.T) {
	c := newCable(backhaul.Link{RoundTrip: 80 * time.Millisecond})
	c.ends[backhaul.Up].Up(c.now, message.ControlAddr(1)) // its probes keep the node from being lonely
	probe := (&packet{sign: message.Encode(&message.Message{Probe: &message.Probe{}})}).appendTo(nil)
	for range 600 {
		c.ends[backhaul.Up].Receive(c.now, message.ControlAddr(1), probe)
		c.run(time.Second)
	}
	idle := c.line.Bytes
	if sum := idle[0] + idle[1]; sum == 0 || sum > 600*6 || c.dropped != [2]bool{} {
		t.Fatalf("ten idle minutes took %d bytes; dropped: %v", sum, c.dropped)
	}
	if c.run(steady.Lapse); c.line.Bytes[backhaul.Up] == idle[backhaul.Up] {
		t.Fatal("a node that nobody probes sends nothing")
	}
}

func FuzzReceive(f *testing.F) {
	f.Add((&packet{numbered: true, acks: true, ack: ack{next: 1, beyond: 6}, chunks: []byte{5, 0, 2, 1, 0xa0}, sign: []byte{0xa0}}).appendTo(nil))
	f.Add([]byte{flagNumbered, 0, 1, 3, 200, 0, 0})
	f.Fuzz(func(t *testing.T, packet []byte) {
		c := newCable(backhaul.Named["cellular"])
		c.send(backhaul.Down, piece(1, 5000))
		c.ends[backhaul.Down].Flush(c.now)
		c.ends[backhaul.Down].Receive(c.now, node, packet)
		c.run(3 * time.Second)
		if s := c.ends[backhaul.Down].session(node); s != nil && (s.sent.flying < 0 || s.in.held > maxAssembling) {
			t.Fatalf("%d bytes on their way, and %d held", s.sent.flying, s.in.held)
		}
	})
}
