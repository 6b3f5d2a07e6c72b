package radiosim

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// The capture rule. A receiver stays with the first frame that it hears, and
// decodes it only if it is captureRatio times as strong as all that overlap it
// on its channel together. Strength falls with the cube of distance.
const (
	captureRatio = 2
	// interference is how far, in radio ranges, a sender can spoil a frame from
	// the edge of range: the cube root of captureRatio.
	interference = 1.26
)

// remembered is how long a transmission is kept after its end: longer than the
// longest frame, and than one from another zone takes to arrive.
const remembered = 30 * time.Millisecond

// transmission is one use of a channel: a wake-up signal from start, if the
// hearers sleep, and then a frame from data to end.
type transmission struct {
	start, data, end roster.Time
	position
	node    int32
	channel uint8
}

// channels is what is on the air, or just was, in bins along the levee.
type channels struct {
	bins [][]transmission
	// width is the farthest that a sender can be from another whose hearer it disturbs.
	width, reach int64
	// rivals is scratch space.
	rivals []transmission
}

func newChannels(l *line) channels {
	length := int64(l.length * perMetre)
	width := int64(float64(l.reach)*(1+interference)) + 1
	width = max(width, length/int64(len(l.receivers)))
	return channels{bins: make([][]transmission, length/width+3), width: width, reach: l.reach}
}

// near returns the bins that hold all that matters to a sender or its hearers.
func (c *channels) near(p position) [][]transmission {
	bin := int64(p.x) / c.width
	return c.bins[bin : bin+3]
}

func (c *channels) add(now roster.Time, t *transmission) {
	bin := &c.near(t.position)[1]
	kept := (*bin)[:0]
	for i := range *bin {
		if old := &(*bin)[i]; now.Sub(old.end) < remembered {
			kept = append(kept, *old)
		}
	}
	*bin = append(kept, *t)
}

// clear reports whether a sample that ends now finds no energy on a channel.
func (c *channels) clear(now roster.Time, at position, channel uint8) bool {
	for _, bin := range c.near(at) {
		for i := range bin {
			if t := &bin[i]; t.channel == channel && t.start < now && t.end > now.Add(-transceiver.Sample) && t.distance2(at) <= c.reach*c.reach {
				return false
			}
		}
	}
	return true
}

// overlapping returns the others near t that were on the air, on any channel,
// during its frame. The list is good until the next call.
func (c *channels) overlapping(t *transmission) []transmission {
	c.rivals = c.rivals[:0]
	for _, bin := range c.near(t.position) {
		for i := range bin {
			if o := &bin[i]; o.start < t.end && o.end > t.data && o.node != t.node {
				c.rivals = append(c.rivals, *o)
			}
		}
	}
	return c.rivals
}

// captures reports whether a hearer decodes t in spite of its rivals. It cannot
// while it is sending one of them.
func (c *channels) captures(hearer *receiver, t *transmission, rivals []transmission) bool {
	noise := 0.0
	for i := range rivals {
		switch r := &rivals[i]; {
		case r.node == hearer.node:
			return false
		case r.channel == t.channel && float64(r.distance2(hearer.position)) < interference*interference*float64(c.reach*c.reach):
			noise += r.strength(hearer.position)
		}
	}
	return noise == 0 || t.strength(hearer.position) >= captureRatio*noise
}

func (t *transmission) strength(at position) float64 {
	d2 := float64(max(perMetre*perMetre, t.distance2(at)))
	return 1 / (d2 * math.Sqrt(d2))
}
