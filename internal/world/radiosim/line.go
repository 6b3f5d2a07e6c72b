package radiosim

import (
	"cmp"
	"slices"

	"example.com/levee/internal/proto/transceiver"
)

// perMetre is the resolution of positions in the line.
const perMetre = 16

// sideBySide is how many levees lie each beside the last, before one lies in line with the first again.
const sideBySide = 16

// position is a point on the levee, in units of 1/perMetre of a metre from the line's origin.
type position struct{ x, y int32 }

func (p position) distance2(q position) int64 {
	dx, dy := int64(p.x-q.x), int64(p.y-q.y)
	return dx*dx + dy*dy
}

// receiver is the state of one station that a nearby transmission reads or changes. It is kept
// apart from node, and small, so that a transmission touches little memory.
type receiver struct {
	position
	// engaged is when the radio last sent or received, or is about to.
	engaged timeRange
	// followUp is the last cell that the sensor listens in besides those of its turn.
	followUp transceiver.Cell
	// heard is the bytes that the station has received since the last survey, and
	// awake the nanoseconds that its radio has been on beyond its idle wake-ups.
	heard, awake uint32
	node         int32
	addr         transceiver.Addr
	turn         transceiver.Turn
	// sleeps is set if the radio is off between wake-ups.
	sensor, sleeps, deaf, foreign bool
}

// line has a receiver for every station, sorted along the levee as of the last survey. Those
// in range of a sender are a short run around its own, so visiting them all costs a few cache
// lines.
type line struct {
	receivers []receiver
	// origin is the x that receivers count from, and length how far they can go, in metres.
	origin, length float64
	reach          int64
	// apart is how far each levee lies to the side of the last, so that no frame is heard or felt across a break.
	apart int32
}

func newLine(m *Medium) line {
	covered := m.plan.Widen(m.known, m.plan.Reach)
	l := line{
		receivers: make([]receiver, len(m.nodes)),
		origin:    float64(covered.First) * m.plan.Length,
		length:    float64(covered.Len()) * m.plan.Length,
		reach:     int64(m.plan.Range * perMetre),
		apart:     int32((m.plan.Width + (1+interference)*m.plan.Range) * perMetre),
	}
	for i := range m.nodes {
		n := &m.nodes[i]
		l.receivers[i] = receiver{
			node: n.index, addr: n.addr, turn: m.schedule.TurnOf(n.addr),
			sensor: n.sensor, sleeps: m.schedule.Sleeps() && n.sensor && !n.exempt, deaf: true, foreign: n.foreign,
		}
		l.locate(&l.receivers[i], n, m)
	}
	slices.SortStableFunc(l.receivers, func(a, b receiver) int { return cmp.Compare(a.x, b.x) })
	for i, s := range l.receivers {
		m.nodes[s.node].lineIndex = int32(i)
	}
	return l
}

func (l *line) locate(s *receiver, n *node, m *Medium) {
	var fix transceiver.Fix
	if storage, ok := n.addr.Storage(); ok {
		fix.X, fix.Y = m.plan.StorageAt(storage)
	} else {
		fix = n.walk.Locate(m.now)
	}
	s.x, s.y = int32((fix.X-l.origin)*perMetre), int32(fix.Y*perMetre)
	if len(m.plan.Breaks) > 0 {
		s.y += l.apart * int32(m.plan.LeveeNumber(m.plan.SubregionAt(fix.X))%sideBySide)
	}
}

// metres returns the position of a receiver.
func (l *line) metres(s *receiver) (x, y float64) {
	return l.origin + float64(s.x)/perMetre, float64(s.y%l.apart) / perMetre
}

// move updates the positions. Few stations pass each other between surveys,
// so an insertion sort restores the order in about one pass.
func (l *line) move(m *Medium) {
	receivers := l.receivers
	for i := range m.nodes {
		n := &m.nodes[i]
		l.locate(&receivers[n.lineIndex], n, m)
	}
	for i := 1; i < len(receivers); i++ {
		if receivers[i-1].x <= receivers[i].x {
			continue
		}
		s, j := receivers[i], i
		for ; j > 0 && receivers[j-1].x > s.x; j-- {
			receivers[j] = receivers[j-1]
			m.nodes[receivers[j].node].lineIndex = int32(j)
		}
		receivers[j], m.nodes[s.node].lineIndex = s, int32(j)
	}
}

func (l *line) inRange(a, b *receiver) bool { return a.distance2(b.position) <= l.reach*l.reach }

// around returns the run of receivers that holds all in range of receiver i, itself included.
func (l *line) around(i int32) []receiver {
	receivers := l.receivers
	west, east := int64(receivers[i].x)-l.reach, int64(receivers[i].x)+l.reach
	first, end := int(i), int(i)+1
	for first > 0 && int64(receivers[first-1].x) >= west {
		first--
	}
	for end < len(receivers) && int64(receivers[end].x) <= east {
		end++
	}
	return receivers[first:end]
}
