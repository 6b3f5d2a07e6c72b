package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/backhaul"
)

func TestJitterIsNotTakenForAQueue(t *testing.T) {
	for _, jitter := range []time.Duration{0, 200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			const size, seconds = 16 << 10, 120
			l := backhaul.Link{RoundTrip: time.Second - jitter, Jitter: jitter, Loss: 0.03, Mbits: 0.256}
			c, moved := newCable(l), 0
			var sentAt []steady.Time
			var trips []time.Duration
			c.take = func(way backhaul.Direction, m *message.Message) {
				switch {
				case m.Probe != nil:
					c.send(backhaul.Up, &message.Message{Status: &message.Status{Serial: m.Probe.Serial}})
				case m.Status != nil:
					trips = append(trips, c.now.Sub(sentAt[m.Status.Serial]))
				default:
					moved += size
					c.send(way, piece(0, size))
				}
			}
			for range 8 {
				c.send(backhaul.Up, piece(0, size))
			}
			for serial := range uint32(10 * seconds) {
				sentAt = append(sentAt, c.now)
				c.send(backhaul.Down, &message.Message{Probe: &message.Probe{Serial: serial}})
				c.run(100 * time.Millisecond)
			}
			slices.Sort(trips)
			used, trip := float64(moved)/(l.Mbits*1e6/8*seconds), trips[len(trips)*99/100]
			t.Logf("used %.0f%%; probes p99 %v", 100*used, trip)
			if used < 0.6 || trip > l.Longest()+500*time.Millisecond {
				t.Error("the link is underused, or its queue is long")
			}
		})
	}
}
