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

// No one session ever fills half of the window, and yet it must widen.
func TestManySessionsTogetherFillTheLink(t *testing.T) {
	const sessions, size, seconds = 8, 16 << 10, 60
	line := backhaul.Line{Link: backhaul.Named["satellite"], Random: rand.New(rand.NewPCG(1, 2))}
	now, moved := steady.Start, 0
	ends, arrivals := map[message.Addr]*End{}, map[int64][]func(){}
	var all []*End
	add := func(who message.Addr, way backhaul.Direction) {
		ends[who] = NewEnd(Options{Dials: who == node, Drop: func(message.Addr) { t.Fatal("a session has ended") }, Transmit: func(to message.Addr, packet []byte) {
			at, arrives := line.Datagram(roster.Time(now), way, len(packet))
			if ms, packet := time.Duration(at).Milliseconds()+1, bytes.Clone(packet); arrives {
				arrivals[ms] = append(arrivals[ms], func() {
					for range ends[to].Receive(now, who, packet) {
						moved += size
						ends[node].Send(to, piece(0, size))
					}
				})
			}
		}})
		all = append(all, ends[who])
	}
	add(node, backhaul.Up)
	for i := range sessions {
		peer := message.ControlAddr(i)
		add(peer, backhaul.Down)
		ends[peer].Up(now, node)
		ends[node].Up(now, peer)
		ends[node].Send(peer, piece(0, size))
		ends[node].Send(peer, piece(0, size))
	}
	for range 1000 * seconds {
		now = now.Add(time.Millisecond)
		for _, arrive := range arrivals[time.Duration(now).Milliseconds()] {
			arrive()
		}
		for _, e := range all {
			e.Flush(now)
		}
	}
	if used := float64(moved) / (line.Mbits * 1e6 / 8 * seconds); used < 0.6 {
		t.Errorf("they use %.0f%% of it", 100*used)
	}
}
