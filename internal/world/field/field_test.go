package field

import (
	"math"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

const start = roster.Time(1_800_000_000e9)

func newField(t testing.TB, m Mobility) *Field {
	t.Helper()
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 5))
	if err != nil {
		t.Fatal(err)
	}
	f, err := New(plan, 7, m, func(_ roster.Slot, x, _ float64) (roster.Value, bool) { return roster.ValueOf(x), true })
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestSensorsKeepToTheRoster(t *testing.T) {
	for name, m := range map[string]Mobility{
		"default":      DefaultMobility(),
		"one speed":    {MinSpeed: 1.5, MaxSpeed: 1.5, Roam: 400},
		"past reach":   {MinSpeed: 1, MaxSpeed: 1.5, Roam: 5000},
		"across only":  {MinSpeed: 0.5, MaxSpeed: 1.5},
		"never moving": {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newField(t, m)
			for id := roster.SensorID(0); f.plan.Exists(id); id += 37 {
				checkWalk(t, f, id)
			}
		})
	}
}

// checkWalk follows a sensor for two days, which is several tours.
func checkWalk(t *testing.T, f *Field, id roster.SensorID) {
	const step = 5 * time.Second
	s := f.Sensor(id)
	first := s.Locate(start)
	if home, _ := f.plan.Home(id); f.plan.SubregionAt(first.X) != home {
		t.Fatalf("sensor %d starts at %v, outside subregion %d", id, first.X, home)
	}
	last, steps, still := first, 0, 0
	for now := start; now < start.Add(48*time.Hour); now = now.Add(step) {
		fix := s.Locate(now)
		speed := math.Hypot(fix.VX, fix.VY)
		switch {
		case math.Hypot(fix.X-last.X, fix.Y-last.Y) > f.mobility.MaxSpeed*step.Seconds()+1e-6:
			t.Fatalf("sensor %d jumps from %v to %v", id, last, fix)
		case !f.plan.CanBeIn(id, int(math.Floor(fix.X/f.plan.Length))) || math.Abs(fix.X-first.X) > f.mobility.Roam+1e-6:
			t.Fatalf("sensor %d strays from %v to %v", id, first, fix)
		case fix.Y < -1e-6 || fix.Y > f.plan.Width+1e-6:
			t.Fatalf("sensor %d leaves the levee: %v", id, fix)
		case speed == 0:
			still++
		case speed < f.mobility.MinSpeed-1e-6 || speed > f.mobility.MaxSpeed+1e-6:
			t.Fatalf("sensor %d moves at %v m/s", id, speed)
		}
		if steps++; steps%997 == 0 && f.Locate(id, now) != fix {
			t.Fatalf("sensor %d at %v: %v when followed, %v when asked afresh", id, now, fix, f.Locate(id, now))
		}
		last = fix
	}
	if f.mobility.MaxSpeed > 0 && still > steps/50 {
		t.Errorf("sensor %d stands still for %d steps of %d", id, still, steps)
	}
}

func TestDensityStaysEvenToTheEnds(t *testing.T) {
	f := newField(t, DefaultMobility())
	const snapshots = 100
	var per50m [50]float64
	for id := range roster.SensorID(f.plan.Enrolled()) {
		s := f.Sensor(id)
		for i := range snapshots {
			per50m[int(s.Locate(start.Add(time.Duration(i)*10*time.Minute)).X/50)] += 1.0 / snapshots
		}
	}
	for i, sensors := range per50m {
		if sensors < 16 || sensors > 24 {
			t.Errorf("%.1f sensors in the 50 m from %d m, want about 20", sensors, 50*i)
		}
	}
}

func TestMeasureUsesThePositionWhenTheSlotWasDue(t *testing.T) {
	f := newField(t, DefaultMobility())
	s := f.Sensor(411)
	s.Locate(start.Add(20 * time.Hour))
	want := roster.ValueOf(f.Locate(411, f.plan.TimeOf(roster.Slot{Sensor: 411, Period: 9})).X)
	if got, ok := s.Measure(9); !ok || got != want {
		t.Errorf("measured %v, %v; want %v", got, ok, want)
	}
}

func TestBadMobilityIsNamed(t *testing.T) {
	plan := newField(t, Mobility{}).plan
	for want, m := range map[string]Mobility{
		"top speed": {MinSpeed: 1, MaxSpeed: 2},
		"min_speed": {MaxSpeed: 1},
		"roam":      {Roam: math.NaN()},
	} {
		if _, err := New(plan, 1, m, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want an error about %s", m, err, want)
		}
	}
}

func TestEndlessLeveeIsRefused(t *testing.T) {
	c := roster.DefaultConfig(start, 2000)
	c.Length = 1e5
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := New(plan, 1, DefaultMobility(), nil); err == nil || !strings.Contains(err.Error(), "200000 km") {
		t.Errorf("got %v, want an error about the length", err)
	}
}

func BenchmarkLocateAfresh(b *testing.B) {
	f := newField(b, DefaultMobility())
	for i := 0; b.Loop(); i++ {
		f.Locate(roster.SensorID(i%1000), start.Add(time.Duration(i%720)*time.Hour))
	}
}
