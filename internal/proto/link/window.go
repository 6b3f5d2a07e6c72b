package link

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
)

// Nobody knows a link's rate, and a modem will queue half a minute's packets
// before it drops one. So the window goes by delay, as LEDBAT's does: it widens
// while the round trip is near its quickest, and narrows once packets queue for
// longer than targetQueue. A probe waits behind no more than that.
const (
	targetQueue = 100 * time.Millisecond
	leastWindow = 2 * MaxPacket
)

// window is how many bytes may be on their way.
type window struct {
	bytes int
	// freeAt spreads a window's packets over a round trip. Sent together they would be a queue themselves.
	freeAt steady.Time
}

func newWindow() window { return window{bytes: 2 * leastWindow} }

func (w *window) change(by int) { w.bytes = min(max(w.bytes+by, leastWindow), span*MaxPacket) }

// acked changes the window by a third in each round trip at most, or halves it.
func (w *window) acked(size int, queued time.Duration, pressing bool) {
	room := float64(targetQueue-queued) / float64(targetQueue)
	if pressing || room < 0 {
		w.change(int(float64(size) * max(room/3, -0.5)))
	}
}

// lost hardly slows a link that loses a few packets in a hundred by chance. On one that
// drops its excess without queueing it, the window settles where a seventh are lost.
func (w *window) lost(size int) { w.change(-2 * size) }

// pace lets a packet, or a millisecond's worth, go early, since timers are no finer.
func (w *window) pace(now steady.Time, size int, trip time.Duration) {
	timeFor := func(bytes int) time.Duration { return trip * time.Duration(bytes) / time.Duration(w.bytes) }
	w.freeAt = max(w.freeAt, now.Add(-max(timeFor(MaxPacket), time.Millisecond))).Add(timeFor(size))
}

// roundTrip is what a session's acknowledgements show of the link.
type roundTrip struct {
	// mean and deviation are smoothed as in RFC 6298. mean is 0 before the first sample.
	mean, deviation time.Duration
	// latest is the last few samples. Their least shows a queue that stands, and not jitter.
	latest [4]time.Duration
	empty  steady.Least
}

// emptyMemory is how long a round trip counts as that of the empty link. It outlasts most
// backlogs, and a link that really has become slower is used only in part for that long.
const emptyMemory = 2 * time.Minute

func (t *roundTrip) add(now steady.Time, sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if t.mean == 0 {
		t.mean, t.deviation = sample, sample/2
	}
	t.deviation += ((sample - t.mean).Abs() - t.deviation) / 4
	t.mean += (sample - t.mean) / 8
	t.latest = [...]time.Duration{sample, t.latest[0], t.latest[1], t.latest[2]}
	t.empty.Add(now, sample, emptyMemory)
}

func (t *roundTrip) usual() time.Duration { return t.mean }

func (t *roundTrip) queued() time.Duration { return max(0, slices.Min(t.latest[:])-t.empty.Value()) }

// longest returns how long a round trip seldom exceeds. Until one is known, it allows for a satellite.
func (t *roundTrip) longest() time.Duration {
	if t.mean == 0 {
		return time.Second
	}
	return t.mean + max(4*t.deviation, t.mean/8+waitUnit)
}
