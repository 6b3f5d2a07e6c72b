package link

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/world/backhaul"
)

// A site's narrow link queues half a minute of every node's packets, and loses them when it is mended.
func TestASessionSoonGoesOnOnceALongQueueHasGone(t *testing.T) {
	for offset := range time.Duration(20) {
		c, moved := newCable(backhaul.Link{RoundTrip: 100 * time.Millisecond}), 0
		c.take = func(backhaul.Direction, *message.Message) { moved++ }
		for serial := range uint64(600) {
			c.line.RoundTrip += 50 * time.Millisecond
			c.send(backhaul.Up, piece(serial, 2000))
			c.run(time.Second)
		}
		c.run(offset * time.Second)
		c.line.RoundTrip, c.flying, moved = 100*time.Millisecond, nil, 0
		if c.run(steady.Lapse + 2*time.Second); moved < 5 || c.dropped != [2]bool{} {
			t.Errorf("after %d s more, %d messages came, and the ends dropped the session: %v", offset, moved, c.dropped)
		}
	}
}
