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

func TestNoMoreMayOvertakeAChunkThanAnHonestSenderHasUnderWay(t *testing.T) {
	var got assembly
	chunk := func(s stream, place int) []byte {
		return appendSized([]byte{byte(s), byte(place)}, make([]byte, maxSign-chunkHeader))
	}
	for s := range stream(3) {
		for place := span - 1; place >= 0; place-- {
			if _, ok := got.add(chunk(s, place)); !ok {
				t.Fatalf("stream %d: chunk %d is refused, though only the first packet of a span was lost", s, place)
			}
		}
	}
	for i := range 2 * span {
		if _, ok := got.add(chunk(stream(3+i%8), 1+i/8)); !ok {
			return
		}
	}
	t.Error("two spans of chunks wait for one packet to release them")
}
