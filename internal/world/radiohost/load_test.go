package radiohost

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// talker sends numbered frames to one partner, one at a time, and checks what it hears.
type talker struct {
	t             *testing.T
	port          transceiver.Port
	self, partner transceiver.Addr
	sent          uint32
	waiting       bool
	heard         map[transceiver.Addr]uint32
	// acked and delivered count this talker's frames. The partner adds to delivered.
	acked, delivered atomic.Int64
	all              map[transceiver.Addr]*talker
}

func (s *talker) Wake(roster.Time) {
	if !s.waiting {
		s.sent, s.waiting = s.sent+1, true
		s.port.Transmit(transceiver.Frame{From: s.self, To: s.partner, Payload: binary.BigEndian.AppendUint32(nil, s.sent)})
	}
}

func (s *talker) Hear(_ roster.Time, f transceiver.Frame) {
	n := binary.BigEndian.Uint32(f.Payload)
	if f.To != s.self || n <= s.heard[f.From] {
		s.t.Errorf("%d heard frame %d from %d to %d, after frame %d", s.self, n, f.From, f.To, s.heard[f.From])
	}
	s.heard[f.From] = n
	s.all[f.From].delivered.Add(1)
}

func (s *talker) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if n := binary.BigEndian.Uint32(f.Payload); !s.waiting || n != s.sent {
		s.t.Errorf("%d was told the outcome of frame %d, while at frame %d", s.self, n, s.sent)
	}
	if s.waiting = false; acknowledged {
		s.acked.Add(1)
	}
	s.port.WakeAt(now.Add(200 * time.Millisecond))
}

// partnerOf prefers a sensor of the other zone, if one is in range. A sleeper
// takes at most one frame a cell, so where radios sleep the talkers spread out.
func (l *levee) partnerOf(id roster.SensorID) transceiver.Addr {
	here := l.medium.Field.Locate(id, 0)
	home, member := l.Plan.Home(id)
	for _, zone := range []int{1 - home, home} {
		others := l.Plan.Members(zone)
		if l.Plan.MAC != roster.AlwaysOn {
			others = slices.Concat(others[member:], others[:member])
		}
		for _, other := range others {
			if fix := l.medium.Field.Locate(other, 0); other != id && math.Hypot(fix.X-here.X, fix.Y-here.Y) < l.Plan.Range-1 {
				return transceiver.OfSensor(other)
			}
		}
	}
	l.t.Fatalf("sensor %d has no neighbour", id)
	return 0
}

// Every sensor sends five frames a second over lossy links, ten times the real
// load, while the radios take turns to die.
func TestNoFrameIsRepeatedOrLeftHangingUnderLoad(t *testing.T) {
	for _, mac := range []roster.MAC{roster.AlwaysOn, roster.LowPower} {
		t.Run(string(mac), func(t *testing.T) { talkThroughRestarts(t, newLeveeWith(t, mac)) })
	}
}

func talkThroughRestarts(t *testing.T, l *levee) {
	l.medium.Config.Loss, l.medium.Config.Burst = 0.12, 300*time.Millisecond
	talkers := map[transceiver.Addr]*talker{}
	for id := roster.SensorID(0); l.Plan.Exists(id); id++ {
		addr := transceiver.OfSensor(id)
		talkers[addr] = &talker{t: t, self: addr, partner: l.partnerOf(id), heard: map[transceiver.Addr]uint32{}, all: talkers}
	}
	stops := []func(){l.radio(0), l.radio(1)}
	for zone := range stops {
		_, dial := l.links(message.Addr{Role: message.Sensors, Index: zone}, nil)
		l.start(func(ctx context.Context) error {
			return runSensors(ctx, SensorsOptions{l.Layout, l.Plan.Members(zone), dial, quiet}, func(id roster.SensorID, port transceiver.Port) transceiver.Station {
				s := talkers[transceiver.OfSensor(id)]
				s.port = port
				return s
			})
		})
	}
	for round := range 6 {
		stops[round%2]()
		stops[round%2] = l.radio(round % 2)
		if round%3 < 2 { // often the next dies before this one is fully back
			time.Sleep(time.Duration(round) * 30 * time.Millisecond)
			continue
		}
		before := map[*talker][2]int64{}
		for _, s := range talkers {
			before[s] = [2]int64{s.acked.Load(), s.delivered.Load()}
		}
		for s, was := range before {
			eventually(t, "every sensor getting through again", func() bool { return s.acked.Load() > was[0]+1 && s.delivered.Load() > was[1]+1 })
		}
	}
}
