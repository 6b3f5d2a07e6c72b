package radiosim

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
)

const start = roster.Time(1_800_000_000e9)

// clearSky returns a world without loss, budget or sleep, in which the pressure is
// alarming in subregion 1 only.
func clearSky(t testing.TB, subregions int, mobility field.Mobility, change func(*roster.Config)) Options {
	t.Helper()
	c := roster.DefaultConfig(start, subregions)
	c.TransmitBudget, c.MAC = 0, roster.AlwaysOn
	if change != nil {
		change(&c)
	}
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	f, err := field.New(plan, 1, mobility, func(_ roster.Slot, x, _ float64) (roster.Value, bool) {
		if plan.SubregionAt(x) == 1 {
			return 900, true
		}
		return 400, true
	})
	if err != nil {
		t.Fatal(err)
	}
	o := Options{Field: f, Seed: 1, Config: DefaultConfig()}
	o.Config.Loss = 0
	// A test's reports are eight bytes: origin and sending.
	o.Identify = func(p []byte) (roster.SensorID, uint32, bool) {
		if len(p) != 8 {
			return 0, 0, false
		}
		return roster.SensorID(binary.BigEndian.Uint32(p)), binary.BigEndian.Uint32(p[4:]), true
	}
	return o
}

func testReport(origin transceiver.Addr, sending int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(origin)), uint32(sending))
}

// recorder is a station that notes what happens to it.
type recorder struct {
	heard         []transceiver.Frame
	wakes         []roster.Time
	acked, failed int
	onHear        func(transceiver.Frame)
}

func (r *recorder) Wake(now roster.Time) { r.wakes = append(r.wakes, now) }

func (r *recorder) Hear(_ roster.Time, f transceiver.Frame) {
	if r.heard = append(r.heard, f); r.onHear != nil {
		r.onHear(f)
	}
}

func (r *recorder) Sent(_ roster.Time, _ transceiver.Frame, acknowledged bool) {
	if acknowledged {
		r.acked++
	} else {
		r.failed++
	}
}

// world is a medium with a recorder at each of its own stations.
type world struct {
	*Medium
	at map[transceiver.Addr]*recorder
}

func newWorld(t testing.TB, o Options) *world {
	t.Helper()
	m, err := New(start, o)
	if err != nil {
		t.Fatal(err)
	}
	return populate(m)
}

func populate(m *Medium) *world {
	w := &world{m, map[transceiver.Addr]*recorder{}}
	for i := range m.nodes {
		if addr := m.nodes[i].addr; m.Owns(addr) {
			w.at[addr] = new(recorder)
			m.Attach(start, addr, w.at[addr])
		}
	}
	return w
}

func (w *world) send(from, to transceiver.Addr, payload []byte) {
	w.Port(from).Transmit(transceiver.Frame{From: from, To: to, Payload: payload})
}

func (w *world) wait(d time.Duration) { w.Run(w.now.Add(d)) }

// position is worked out without the medium.
func (w *world) position(addr transceiver.Addr) (x, y float64) {
	if s, ok := addr.Storage(); ok {
		return w.plan.StorageAt(s)
	}
	fix := w.Field.Locate(roster.SensorID(addr), w.now)
	return fix.X, fix.Y
}

func (w *world) distance(a, b transceiver.Addr) float64 {
	ax, ay := w.position(a)
	bx, by := w.position(b)
	return math.Hypot(ax-bx, ay-by)
}

// near returns the sensors that are clearly in range of a station.
func (w *world) near(addr transceiver.Addr) []transceiver.Addr {
	var found []transceiver.Addr
	for id := roster.SensorID(0); w.plan.Exists(id); id++ {
		if other := transceiver.OfSensor(id); other != addr && w.distance(addr, other) < w.plan.Range-1 {
			found = append(found, other)
		}
	}
	return found
}

func about(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %.4f, want %.4f ± %.4f", what, got, want, tolerance)
	}
}
