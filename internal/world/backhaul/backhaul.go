// Package backhaul imitates a storage node's link to the rest of the network, or a control site's.
// The simulator and the cluster use the same model: a queue that empties at the
// link's rate, then delay, jitter and loss, each drawn anew for every packet.
package backhaul

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Link describes one such link. The zero Link slows nothing.
type Link struct {
	RoundTrip time.Duration `yaml:"round_trip"`
	// Jitter is the most that chance adds to a round trip, half of it each way.
	Jitter time.Duration `yaml:"jitter"`
	// Loss is the share of packets lost, each way.
	Loss float64 `yaml:"loss"`
	// Mbits is the rate in Mbit/s, each way, or 0 for no limit.
	Mbits float64 `yaml:"mbits"`
}

// Named are the links that a scenario can ask for by name.
var Named = map[string]Link{
	"cellular":       {RoundTrip: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.01, Mbits: 2},
	"storm-cellular": {RoundTrip: 150 * time.Millisecond, Jitter: 60 * time.Millisecond, Loss: 0.03, Mbits: 0.256},
	"satellite":      {RoundTrip: 600 * time.Millisecond, Loss: 0.01, Mbits: 0.512},
}

// Name returns the link's among Named, or else its settings.
func (l Link) Name() string {
	for name, named := range Named {
		if l == named {
			return name
		}
	}
	return fmt.Sprintf("%v+%v, %g%% loss, %g Mbit/s", l.RoundTrip, l.Jitter, 100*l.Loss, l.Mbits)
}

// Check says what is wrong with the link. Its owner's name, as in "the backhaul's", begins the error.
func (l Link) Check(whose string) error {
	switch {
	case l.RoundTrip < 0 || l.Jitter < 0 || !(l.Mbits >= 0):
		return errors.New(whose + " round_trip, jitter and mbits cannot be negative")
	case l.Mbits > 0 && l.Mbits < 0.001:
		return errors.New(whose + " mbits must be 0.001 at least, or 0 for no limit")
	case !(l.Loss >= 0 && l.Loss <= 0.5):
		return errors.New(whose + " loss is a share from 0 to 0.5, such as 0.03 for 3%")
	}
	return nil
}

// Longest returns the round trip with all its jitter.
func (l Link) Longest() time.Duration { return l.RoundTrip + l.Jitter }

// SharedBy returns one of so many equal parts of the link.
func (l Link) SharedBy(users int) Link {
	l.Mbits /= float64(users)
	return l
}

const (
	// What IP and UDP add to a packet, and the seal each way.
	headers          = 28
	sealUp, sealDown = 24, 20

	// maxQueued is the bytes that may wait for the link, and longestQueue for how long,
	// as in a modem with far too large a buffer. More are lost.
	maxQueued    = 16 << 20
	longestQueue = 30 * time.Second

	// TCP sends segments of so many bytes, and so many more for its headers and those of IP and TLS.
	segment, segmentHeaders = 1400, 80
	// It repeats a lost one after a round trip and leastTimeout, and then waits twice as long each time, up to mostTimeout.
	leastTimeout, mostTimeout = 200 * time.Millisecond, 2 * time.Second
	// A connection breaks if something would take longer than this to cross.
	longestCrossing = 10 * time.Second
)

// Handshake is about how many bytes go up and then down, in each round trip of a new session.
var Handshake = [][2]int{{10, 10}, {330, 850}, {710, 30}}

// Direction is one way of a link.
type Direction int

// Up is away from the storage node or site.
const (
	Up Direction = iota
	Down
)

// Line is a Link in use. Calls must come in order of time.
type Line struct {
	Link
	Random *rand.Rand
	// Bytes counts all that has been put on the line each way, headers included.
	Bytes [2]int64
	// free is when each way's queue will be empty.
	free [2]roster.Time
}

// Datagram returns when a packet that is sent now comes out at the other end, if it does.
func (l *Line) Datagram(now roster.Time, way Direction, size int) (_ roster.Time, arrives bool) {
	if l.full(now, way) {
		return 0, false
	}
	return l.enqueue(now, way, size+headers+[...]int{Up: sealUp, Down: sealDown}[way]).Add(l.delay()), !l.lost()
}

// Stream returns how long so many bytes of a TCP connection take to cross, unless the connection breaks.
// The caller keeps them in order.
func (l *Line) Stream(now roster.Time, way Direction, size int) (took time.Duration, crosses bool) {
	if l.free[way].Sub(now) > longestCrossing {
		return 0, false
	}
	for ; size > 0; size -= segment {
		bytes, stall := min(size, segment)+segmentHeaders, time.Duration(0)
		for timeout := l.RoundTrip + leastTimeout; l.lost(); timeout *= 2 {
			l.enqueue(now, way, bytes)
			stall += min(timeout, mostTimeout)
		}
		took = max(took, l.enqueue(now, way, bytes).Sub(now)+l.delay()+stall)
	}
	return took, took <= longestCrossing
}

func (l *Line) full(now roster.Time, way Direction) bool {
	return l.Mbits > 0 && l.free[way].Sub(now) > min(l.sending(maxQueued), longestQueue)
}

// enqueue returns when the packet's last bit will have left.
func (l *Line) enqueue(now roster.Time, way Direction, size int) roster.Time {
	l.Bytes[way] += int64(size)
	l.free[way] = max(l.free[way], now).Add(l.sending(size))
	return l.free[way]
}

func (l *Line) sending(bytes int) time.Duration {
	if l.Mbits == 0 {
		return 0
	}
	return time.Duration(float64(8*bytes) / l.Mbits * float64(time.Microsecond))
}

func (l *Line) delay() time.Duration {
	return (l.RoundTrip + time.Duration(l.Random.Int64N(int64(l.Jitter)+1))) / 2
}

func (l *Line) lost() bool { return l.Random.Float64() < l.Loss }
