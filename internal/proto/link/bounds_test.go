package link

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/backhaul"
)

func TestOnlyANodesFramesAreMeasuredAndAnOversizeOneEndsNothing(t *testing.T) {
	for way, want := range map[backhaul.Direction]int{backhaul.Up: 1, backhaul.Down: 2} {
		c, got := newCable(backhaul.Link{RoundTrip: time.Millisecond}), 0
		c.take = func(backhaul.Direction, *message.Message) { got++ }
		c.send(way, &message.Message{Offer: make([]message.Holding, 1<<14)})
		c.run(time.Minute)
		c.send(way, &message.Message{Offer: make([]message.Holding, 1)})
		if c.run(time.Minute); got != want {
			t.Errorf("way %d: %d messages came, not %d", way, got, want)
		}
	}
}
