package radiosim

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Transmit time is judged over any window, which slides a bucket at a time.
const (
	window  = 5 * time.Minute
	bucket  = 10 * time.Second
	buckets = int64(window / bucket)
)

// maxHops is the last class in the figures by hop count, and holds all beyond it.
const maxHops = 16

// usage is one station's bytes on the air, with wake-up signals, headers,
// retries and link acks, and the time and charge that its radio has used.
type usage struct {
	// fresh is the bytes sent since the last survey, which adds them to the rest.
	fresh uint32
	// current is the bytes sent in the open bucket, recent those in the window
	// before it, and worst the most that recent has been.
	current, recent, worst uint32
	// flash is how long the flash has worked since the last survey.
	flash          time.Duration
	sent, received uint64
	// used covers the time that a sensor has been attached, and settled that
	// after the medium's settling. on is the seconds of used with the radio on.
	used, settled use
	on            float64
	// nextHop is who last took a report from the station, and routed is when.
	routed  roster.Time
	nextHop transceiver.Addr
}

type meter struct {
	Counts
	began, lastRead roster.Time
	// budget is the bytes that a sensor may send in a window.
	budget uint32
	// history[b%buckets][i] is the bytes that node i sent in closed bucket b.
	history  [buckets][]uint32
	closed   int64
	byHop    [maxHops]HopLoad
	forecast forecast
}

func newMeter(m *Medium) meter {
	t := meter{began: m.now, lastRead: m.now, budget: math.MaxUint32, forecast: newForecast(m)}
	if share := m.plan.TransmitBudget; share > 0 && share < 1 {
		t.budget = uint32(share * float64(window/transceiver.ByteTime))
	}
	for b := range t.history {
		t.history[b] = make([]uint32, len(m.nodes))
	}
	return t
}

// affords reports whether n may send so many bytes more. It counts the open
// bucket on top of a whole window, so no window at all can exceed the budget.
func (t *meter) affords(n *node, bytes uint32) bool {
	u := &n.usage
	return u.recent+u.current+u.fresh+bytes <= t.budget || !n.sensor || n.exempt || n.foreign
}

// used returns transceiver.Frame.Used.
func (t *meter) used(n *node) uint8 {
	if !n.sensor || n.exempt {
		return 0
	}
	u := &n.usage
	return uint8(min(255, 255*uint64(u.recent+u.current+u.fresh)/uint64(max(1, t.budget))))
}

// read collects what each station has sent and heard since the last reading.
func (t *meter) read(m *Medium) {
	elapsed := m.now.Sub(t.lastRead).Seconds()
	settled, idle := t.lastRead.Sub(t.began) >= settling, elapsed*m.schedule.IdleShare()
	t.lastRead = m.now
	for i := range m.nodes {
		n := &m.nodes[i]
		u, s := &n.usage, &m.line.receivers[n.lineIndex]
		sent, heard := uint64(u.fresh), uint64(s.heard)
		on := min(elapsed, idle+time.Duration(s.awake).Seconds())
		u.current += u.fresh
		u.fresh, s.heard, s.awake = 0, 0, 0
		if n.foreign {
			continue
		}
		u.sent += sent
		u.received += heard
		t.SentBytes += sent
		t.ReceivedBytes += heard
		if n.station == nil {
			continue
		}
		if n.sensor && !n.exempt {
			h := &t.byHop[min(m.hops(s), maxHops)-1]
			h.SensorSeconds += elapsed
			h.SentBytes += sent
			h.ReceivedBytes += heard
			h.OnSeconds += on
			u.on += on
			t.drain(m, n, m.Config.Battery.drawn(elapsed, on, airtime(uint32(sent)).Seconds(), u.flash.Seconds()), settled)
			u.flash = 0
		}
		m.publish(n)
	}
	for t.closed < int64(m.now.Sub(t.began)/bucket) {
		t.closeBucket(m.nodes)
	}
}

// drain takes charge from a sensor's battery, and switches the sensor off if that empties it.
func (t *meter) drain(m *Medium, n *node, drawn use, settled bool) {
	n.usage.used.add(drawn)
	if settled {
		x, _ := m.line.metres(&m.line.receivers[n.lineIndex])
		n.usage.settled.add(drawn)
		t.forecast.at(x).add(drawn)
	}
	if m.Config.Battery.flat(n.usage.used) {
		t.FlatBatteries++
		m.runOut(n)
	}
}

func (t *meter) closeBucket(nodes []node) {
	oldest := t.history[t.closed%buckets]
	t.closed++
	for i := range nodes {
		u := &nodes[i].usage
		u.recent += u.current - oldest[i]
		u.worst = max(u.worst, u.recent)
		oldest[i], u.current = u.current, 0
	}
}

// share turns the bytes of a window into a share of its time. Until a whole
// window has passed, it is a share of the time so far.
func (t *meter) share(bytes uint32) float64 {
	if t.closed == 0 {
		return 0
	}
	return float64(airtime(bytes)) / float64(time.Duration(min(t.closed, buckets))*bucket)
}

// hops returns the fewest hops that could join a receiver to a storage node.
func (m *Medium) hops(s *receiver) int {
	x, y := m.line.metres(s)
	sx, sy := m.plan.StorageAt(m.plan.SubregionAt(x))
	return 1 + int(math.Sqrt((x-sx)*(x-sx)+(y-sy)*(y-sy))/m.plan.Range)
}
