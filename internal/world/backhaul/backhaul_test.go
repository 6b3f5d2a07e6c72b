package backhaul

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func lineOf(l Link) *Line { return &Line{Link: l, Random: rand.New(rand.NewPCG(1, 2))} }

func TestPacketsAreDelayedAndLost(t *testing.T) {
	const sent = 20_000
	link := Named["storm-cellular"]
	link.Mbits = 0
	line, lost := lineOf(link), 0
	for range sent {
		at, arrives := line.Datagram(0, Up, 100)
		if took := time.Duration(at); took < link.RoundTrip/2 || took > link.Longest()/2 {
			t.Fatalf("a datagram took %v", took)
		}
		if !arrives {
			lost++
		}
	}
	if math.Abs(float64(lost)/sent-link.Loss) > 0.005 || line.Bytes != [2]int64{Up: sent * 152} {
		t.Errorf("%d lost, of %d, and %d bytes charged for", lost, sent, line.Bytes)
	}
}

func TestAPacketWaitsBehindThoseThatGoItsWay(t *testing.T) {
	line := lineOf(Link{Mbits: 0.256})
	for range 32 {
		line.Datagram(0, Up, 1000)
	}
	up, _ := line.Datagram(0, Up, 30)
	down, _ := line.Datagram(0, Down, 30)
	if second := roster.Time(time.Second); up < second || up > second*11/10 || down > second/10 {
		t.Errorf("up at %v, down at %v", time.Duration(up), time.Duration(down))
	}
}
