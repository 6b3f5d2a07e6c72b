package link

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/backhaul"
)

// star is a node's End and those of several control processes, which share its backhaul.
type star struct {
	now      steady.Time
	line     backhaul.Line
	node     *End
	controls []*End
	arrivals map[int64][]func()
	// lostBeyond says whether a packet is lost between the backhaul and a control process.
	lostBeyond func(control int) bool
	// unread is how long control 0 leaves a packet lying.
	unread time.Duration
	// take is given each message that has reached one.
	take func(control int, m *message.Message)
}

func newStar(t *testing.T, l backhaul.Link, sessions int) *star {
	t.Helper()
	s := &star{now: steady.Start, line: backhaul.Line{Link: l, Random: rand.New(rand.NewPCG(1, 2))}, arrivals: map[int64][]func(){}, lostBeyond: func(int) bool { return false }}
	drop := func(message.Addr) { t.Fatal("a session has ended") }
	s.node = NewEnd(Options{Dials: true, Drop: drop, Transmit: func(to message.Addr, packet []byte) {
		s.carry(backhaul.Up, to.Index, packet, func(packet []byte) {
			for _, m := range s.controls[to.Index].Receive(s.now, node, packet) {
				s.take(to.Index, m)
			}
		})
	}})
	for i := range sessions {
		s.controls = append(s.controls, NewEnd(Options{Drop: drop, Transmit: func(_ message.Addr, packet []byte) {
			s.carry(backhaul.Down, i, packet, func(packet []byte) { s.node.Receive(s.now, message.ControlAddr(i), packet) })
		}}))
		s.controls[i].Up(s.now, node)
		s.node.Up(s.now, message.ControlAddr(i))
	}
	return s
}

func (s *star) carry(way backhaul.Direction, control int, packet []byte, arrive func([]byte)) {
	at, arrives := s.line.Datagram(roster.Time(s.now), way, len(packet))
	if control == 0 && way == backhaul.Up {
		at = at.Add(s.unread)
	}
	if ms, packet := time.Duration(at).Milliseconds()+1, bytes.Clone(packet); arrives && !s.lostBeyond(control) {
		s.arrivals[ms] = append(s.arrivals[ms], func() { arrive(packet) })
	}
}

func (s *star) run(d time.Duration) {
	for range d.Milliseconds() {
		s.now = s.now.Add(time.Millisecond)
		for _, arrive := range s.arrivals[time.Duration(s.now).Milliseconds()] {
			arrive()
		}
		s.node.Flush(s.now)
		for _, e := range s.controls {
			e.Flush(s.now)
		}
	}
}

// Both sites lead a flooded node for a few seconds after one has become poor.
func TestALossySiteHoldsUpNoOther(t *testing.T) {
	const every, tolerated = 200 * time.Millisecond, 650 * time.Millisecond // a query waits so long for a batch
	s, luck := newStar(t, backhaul.Named["cellular"], 2), rand.New(rand.NewPCG(3, 4))
	s.lostBeyond = func(control int) bool { return control == 0 && luck.Float64() < 0.2 }
	var sentAt []steady.Time
	timely := 0
	s.take = func(control int, m *message.Message) {
		if control == 1 && s.now.Sub(sentAt[m.SegmentReply.Serial]) < tolerated {
			timely++
		}
	}
	for serial := range uint64(500) {
		sentAt = append(sentAt, s.now)
		for i := range s.controls {
			s.node.Send(message.ControlAddr(i), piece(serial, 6000))
		}
		s.run(every)
	}
	if s.run(tolerated); timely < len(sentAt)*95/100 {
		t.Errorf("%d of %d batches reached the sound site in time", timely, len(sentAt))
	}
}

func TestAStarvedSiteHoldsUpNoOther(t *testing.T) {
	const every, tolerated = 200 * time.Millisecond, 650 * time.Millisecond
	for _, ms := range []int{100, 150, 200, 250, 300, 350, 400, 500, 1000} {
		unread := time.Duration(ms) * time.Millisecond
		s := newStar(t, backhaul.Named["cellular"], 2)
		var sentAt []steady.Time
		timely := 0
		s.take = func(control int, m *message.Message) {
			if control == 1 && s.now.Sub(sentAt[m.SegmentReply.Serial]) < tolerated {
				timely++
			}
		}
		for serial := range uint64(150) {
			if sentAt = append(sentAt, s.now); serial == 50 {
				s.unread = unread
			}
			for i := range s.controls {
				s.node.Send(message.ControlAddr(i), piece(serial, 6000))
			}
			s.run(every)
		}
		if s.run(tolerated); timely < len(sentAt)*95/100 {
			t.Errorf("%v unread: %d of %d batches reached the sound site in time", unread, timely, len(sentAt))
		}
	}
}

func TestALinkThatHasBecomeSlowerIsSoonUsedAgain(t *testing.T) {
	const size, seconds = 4 << 10, 10
	s, moved := newStar(t, backhaul.Named["cellular"], 1), 0
	s.take = func(int, *message.Message) {
		moved += size
		s.node.Send(control, piece(0, size))
	}
	for range 16 {
		s.node.Send(control, piece(0, size))
	}
	s.run(20 * time.Second)
	s.line.RoundTrip += 600 * time.Millisecond
	s.run(30 * time.Second)
	moved = 0
	s.run(seconds * time.Second)
	if windows := float64(moved) / seconds * s.line.RoundTrip.Seconds() / leastWindow; windows < 2 {
		t.Errorf("a round trip moves %.1f times the least window", windows)
	}
}

// At a shard's border several processes of a poor site turn to one node. They get too few packets through to show a round trip or a loss.
func TestSessionsThatStallHoldUpNoOther(t *testing.T) {
	const every, tolerated = 250 * time.Millisecond, 1200 * time.Millisecond
	s, luck := newStar(t, backhaul.Link{RoundTrip: 600 * time.Millisecond, Mbits: 0.512}, 4), rand.New(rand.NewPCG(3, 4))
	s.lostBeyond = func(control int) bool { return control > 0 && luck.Float64() < 0.3 }
	var sentAt []steady.Time
	timely := 0
	s.take = func(control int, m *message.Message) {
		if control == 0 && s.now.Sub(sentAt[m.SegmentReply.Serial]) < tolerated {
			timely++
		}
	}
	for serial := range uint64(30) {
		sentAt = append(sentAt, s.now)
		for i := range s.controls {
			s.node.Send(message.ControlAddr(i), piece(serial, 800))
		}
		s.run(every)
	}
	if s.run(tolerated); timely < len(sentAt)*9/10 {
		t.Errorf("%d of %d batches reached the sound site in time", timely, len(sentAt))
	}
}
