package values

import (
	"hash/crc32"
	"math"
	"strings"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
)

func stormRiver() River {
	return River{Tide: 1.2, Lag: new(40 * time.Minute), Hydrograph: []Stage{{-3 * time.Hour, 0.5}, {time.Hour, 4}, {90 * time.Minute, 4.2}, {20 * time.Hour, -1}}}
}

// The closed form must agree with the equation that it solves, which is stepped through here a second at a time.
func TestPressureFollowsTheRiverThroughItsLag(t *testing.T) {
	c := DefaultConfig()
	c.River = stormRiver()
	c.River.Offset, c.River.Noise = new(0.0), new(0.0)
	s, head := source(t, c, 7), 0.0
	for at := -30 * time.Hour; at < 30*time.Hour; at += time.Second {
		head += (c.River.Level(at+time.Second/2) - head) * -math.Expm1(-1/c.River.Lag.Seconds())
		if end := at + time.Second; end > -10*time.Hour && end%(7*time.Minute) == 0 {
			got, _ := s.Measure(1, 700, roster.Time(end))
			if want := 50 + defaultResponse*kPaPerMetre*head; math.Abs(got.Float()-want) > 0.051 {
				t.Fatalf("at %v the pressure is %v, want %.2f", end, got.Float(), want)
			}
		}
	}
}

func TestTheLevelIsTheHydrographAndTheTide(t *testing.T) {
	r := River{Tide: 1, TidePeriod: 4 * time.Hour, Hydrograph: []Stage{{0, 1}, {2 * time.Hour, 3}}}
	for at, want := range map[time.Duration]float64{-time.Hour: 0, 0: 1, time.Hour: 3, 2 * time.Hour: 3, 7 * time.Hour: 2} {
		if got := r.Level(at); math.Abs(got-want) > 1e-9 {
			t.Errorf("at %v the level is %v, want %v", at, got, want)
		}
	}
}

// The past is made before its overrun is known, and the sensors then take its last slots again.
func TestARiverIsTheSameWhateverThePastsOverrun(t *testing.T) {
	c := DefaultConfig()
	c.River = stormRiver()
	making, running := source(t, c, 7), source(t, c, 7)
	making.GivePast(time.Hour, roster.Lifetime, nil)
	running.GivePast(time.Hour, 47*time.Second, nil)
	if differ(making, running) {
		t.Error("a sensor would give two versions of a reading")
	}
}

func TestAPlaceKeepsItsOffset(t *testing.T) {
	c := DefaultConfig()
	c.River = River{Hydrograph: []Stage{{}}}
	var now, later []float64
	for seed := range uint64(40) {
		s := source(t, c, seed)
		for x := 13.0; x < 5000; x += 171 {
			one, _ := s.Measure(1, x, 0)
			other, _ := s.Measure(3, x, roster.Time(9*time.Hour))
			now, later = append(now, one.Float()), append(later, other.Float())
		}
	}
	mean, spread := stat.MeanStdDev(now, nil)
	if math.Abs(mean-50) > 0.6 || math.Abs(spread-math.Hypot(defaultOffset, defaultNoise)) > 0.5 {
		t.Errorf("places have a mean of %.2f and a spread of %.2f", mean, spread)
	}
	if alike := stat.Correlation(now, later, nil); alike < 0.94 {
		t.Errorf("two readings of one place have a correlation of %.3f", alike)
	}
}

// The sum is that of the release before there was a river.
func TestWithoutARiverEverySeedGivesWhatItDid(t *testing.T) {
	c := DefaultConfig()
	c.Floods = []Surge{{Subregions: field.ListOf(1, 2), At: time.Minute, Rise: time.Minute, Share: 1}}
	c.Boils = []Boil{{KM: 0.2, Width: 200}}
	sum := crc32.NewIEEE()
	for seed := range uint64(3) {
		s := source(t, c, seed)
		for i := range 5000 {
			v, _ := s.Measure(roster.SensorID(i%200), float64(i%1700), roster.Time(i)*roster.Time(70*time.Millisecond))
			sum.Write([]byte{byte(v), byte(v >> 8)})
		}
	}
	if got := sum.Sum32(); got != 0x4e726147 {
		t.Errorf("the values add up to %#x", got)
	}
}

func TestABadRiverIsRefusedWithItsCause(t *testing.T) {
	for want, r := range map[string]River{
		"needs a tide or a hydrograph": {Lag: new(time.Hour)},
		"must ascend":                  {Hydrograph: []Stage{{time.Hour, 1}, {time.Hour, 2}}},
		"a level of 300":               {Hydrograph: []Stage{{0, 300}}},
		"a tide of -1":                 {Tide: -1},
		"response 2":                   {Tide: 1, Response: new(2.0)},
		"cannot be negative":           {Tide: 1, Lag: new(-time.Second)},
		"offset and noise":             {Tide: 1, Noise: new(-1.0)},
		"a minute or more":             {Tide: 1, Gauge: time.Second},
	} {
		c := DefaultConfig()
		c.River = r
		if err := c.Check(10); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
