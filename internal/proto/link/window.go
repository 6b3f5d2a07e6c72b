package link

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
)

// Nobody knows a link's rate, and a modem will queue half a minute's packets
// before it drops one. So the window goes by delay, as LEDBAT's does: it widens
// while packets cross about as quickly as ever, and narrows once they queue for
// longer than targetQueue. A probe waits behind little more than that, each way.
const (
	targetQueue = 80 * time.Millisecond
	leastWindow = 2 * MaxPacket
	// mostJitter keeps a pause, or a peer's false times, from excusing a long queue.
	mostJitter = 400 * time.Millisecond
)

// window is how many bytes may be on their way.
type window struct {
	bytes int
	// freeAt spreads a window's packets over a round trip. Sent together they would be a queue themselves.
	freeAt steady.Time
}

func newWindow() window { return window{bytes: 2 * leastWindow} }

func (w *window) change(by int) { w.bytes = min(max(w.bytes+by, leastWindow), span*MaxPacket) }

// acked widens the window by a sixth in each round trip at most, and narrows it by a quarter. More would overshoot.
func (w *window) acked(size int, queued time.Duration, pressing bool) {
	room := float64(targetQueue-queued) / float64(targetQueue)
	if pressing || room < 0 {
		w.change(int(float64(size) * max(room/6, -0.25)))
	}
}

// lost hardly slows a link that loses a few packets in a hundred by chance. On one that
// drops its excess without queueing it, the window settles where a seventh are lost.
func (w *window) lost(size int) { w.change(-size) }

// pace lets a packet, or a millisecond's worth, go early, since timers are no finer.
func (w *window) pace(now steady.Time, size int, trip time.Duration) {
	timeFor := func(bytes int) time.Duration { return trip * time.Duration(bytes) / time.Duration(w.bytes) }
	w.freeAt = max(w.freeAt, now.Add(-max(timeFor(MaxPacket), time.Millisecond))).Add(timeFor(size))
}

// delay is how long a session's packets take one way. The round trip would not do: a backlog
// each way would then hold back the other. The two clocks differ, so only changes mean anything.
type delay struct {
	// latest is the last few samples, newest first. Their least shows a queue that stands, and not jitter.
	latest [3]time.Duration
	empty  steady.Least
	// jitter is the mean step from one sample to the next, as in RFC 3550. A queue changes slowly, so it adds little to that.
	jitter time.Duration
	// stillSince is when the delay last jumped.
	stillSince steady.Time
}

// millis is a time as an ack gives it.
func millis(t steady.Time) uint16 { return uint16(time.Duration(t).Milliseconds()) }

// add takes a packet's arrival less its departure, which wraps round.
func (d *delay) add(now steady.Time, took uint16, narrowest bool) {
	sample := d.latest[0] + time.Duration(int16(took-millis(steady.Time(d.latest[0]))))*time.Millisecond
	if !d.empty.Known() {
		d.latest = [...]time.Duration{sample, sample, sample}
	}
	step := (sample - d.latest[0]).Abs()
	if step > targetQueue {
		d.stillSince = now
	}
	d.jitter += (min(step, mostJitter) - d.jitter) / 16
	d.latest = [...]time.Duration{sample, d.latest[0], d.latest[1]}
	d.empty.Add(now, sample, d.memory(now, narrowest))
}

// memory returns how long the delay of an empty link is remembered. That outlasts most backlogs.
// But a delay that stands still while the window is at its least is no queue of this End's: the way has become longer.
// On a link so narrow that even the least window is a queue, the delay jumps with each packet's size and place.
func (d *delay) memory(now steady.Time, narrowest bool) time.Duration {
	if narrowest && now.Sub(d.stillSince) >= 2*steady.Lapse {
		return steady.Lapse
	}
	return 2 * steady.Seldom
}

// queued leaves out what jitter explains: even the least of a few samples is later than the least of all by about that much.
func (d *delay) queued() time.Duration {
	return max(0, slices.Min(d.latest[:])-d.empty.Value()-d.jitter)
}

// roundTrip is smoothed as in RFC 6298. mean is 0 before the first sample.
type roundTrip struct{ mean, deviation time.Duration }

func (t *roundTrip) add(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	if t.mean == 0 {
		t.mean, t.deviation = sample, sample/2
	}
	t.deviation += ((sample - t.mean).Abs() - t.deviation) / 4
	t.mean += (sample - t.mean) / 8
}

// outdatedBy reports whether a sample shows that a long queue has gone. The mean would take dozens of samples to follow, and sets their pace.
// A shorter mean may be right: on a narrow link, small packets cross far sooner than full ones.
func (t *roundTrip) outdatedBy(sample time.Duration) bool {
	return t.mean > steady.Lapse && t.mean > 4*sample
}

// longest returns how long a round trip seldom exceeds. Until one is known, it allows for a satellite.
func (t *roundTrip) longest() time.Duration {
	if t.mean == 0 {
		return time.Second
	}
	return t.mean + max(4*t.deviation, t.mean/8+waitUnit)
}
