package medium

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/field"
	"example.com/levee/internal/network"
)

const start = network.Time(1_800_000_000e9)

// clearSky returns a world without loss, budget or sleep, in which the pressure is
// alarming in subregion 1 only.
func clearSky(t testing.TB, subregions int, mobility field.Mobility, change func(*network.Config)) Options {
	t.Helper()
	c := network.DefaultConfig(start, subregions)
	c.TransmitBudget, c.MAC = 0, network.AlwaysOn
	if change != nil {
		change(&c)
	}
	plan, err := network.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	f, err := field.New(plan, 1, mobility, func(_ network.Slot, x, _ float64) (network.Value, bool) {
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
	o.Identify = func(p []byte) (network.SensorID, uint32, bool) {
		if len(p) != 8 {
			return 0, 0, false
		}
		return network.SensorID(binary.BigEndian.Uint32(p)), binary.BigEndian.Uint32(p[4:]), true
	}
	return o
}

func testReport(origin air.Addr, sending int) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(origin)), uint32(sending))
}

// recorder is a station that notes what happens to it.
type recorder struct {
	heard         []air.Frame
	wakes         []network.Time
	acked, failed int
	onHear        func(air.Frame)
}

func (r *recorder) Wake(now network.Time) { r.wakes = append(r.wakes, now) }

func (r *recorder) Hear(_ network.Time, f air.Frame) {
	if r.heard = append(r.heard, f); r.onHear != nil {
		r.onHear(f)
	}
}

func (r *recorder) Sent(_ network.Time, _ air.Frame, acknowledged bool) {
	if acknowledged {
		r.acked++
	} else {
		r.failed++
	}
}

// world is a medium with a recorder at each of its own stations.
type world struct {
	*Medium
	at map[air.Addr]*recorder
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
	w := &world{m, map[air.Addr]*recorder{}}
	for i := range m.nodes {
		if addr := m.nodes[i].addr; m.Owns(addr) {
			w.at[addr] = new(recorder)
			m.Attach(start, addr, w.at[addr])
		}
	}
	return w
}

func (w *world) send(from, to air.Addr, payload []byte) {
	w.Port(from).Transmit(air.Frame{From: from, To: to, Payload: payload})
}

func (w *world) wait(d time.Duration) { w.Run(w.now.Add(d)) }

// position is worked out without the medium.
func (w *world) position(addr air.Addr) (x, y float64) {
	if s, ok := addr.Storage(); ok {
		return w.plan.StorageAt(s)
	}
	fix := w.Field.Locate(network.SensorID(addr), w.now)
	return fix.X, fix.Y
}

func (w *world) distance(a, b air.Addr) float64 {
	ax, ay := w.position(a)
	bx, by := w.position(b)
	return math.Hypot(ax-bx, ay-by)
}

// near returns the sensors that are clearly in range of a station.
func (w *world) near(addr air.Addr) []air.Addr {
	var found []air.Addr
	for id := network.SensorID(0); w.plan.Exists(id); id++ {
		if other := air.OfSensor(id); other != addr && w.distance(addr, other) < w.plan.Range-1 {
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
