package daemon

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/catchup"
)

func TestACopyNearlyFillsItsLinkAndKeepsItsQueueShort(t *testing.T) {
	const length = time.Minute
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond} {
		for _, rate := range []time.Duration{1e6, 12e6, 125e6, catchup.CopyRate} {
			w, each := window{pieces: 1}, windowPiece*time.Second/rate
			var now, free, busy, longest time.Duration
			var sent, acks []time.Duration
			for ; now < length; sent, acks = sent[1:], acks[1:] {
				for len(sent) < int(w.pieces) {
					free, busy = max(free, now)+each, busy+each
					sent, acks, longest = append(sent, now), append(acks, free+roundTrip), max(longest, free-now)
				}
				now = acks[0]
				w.acknowledged(now - sent[0])
			}
			if busy < length*85/100 || longest > 150*time.Millisecond {
				t.Errorf("%v and %d B/s: busy for %v, with a queue of up to %v", roundTrip, rate, busy, longest)
			}
		}
	}
}
