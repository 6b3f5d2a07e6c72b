package values

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/logfile"
)

func source(t *testing.T, c Config, seed uint64) *Source {
	t.Helper()
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 10))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(c, seed, plan)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// wantAlarming checks the share of pressure readings above 80 kPa, to four standard errors.
func wantAlarming(t *testing.T, s *Source, x float64, at time.Duration, want float64) {
	t.Helper()
	const n = 40_000
	above := 0.0
	for i := range roster.SensorID(n) {
		if v, _ := s.Measure(2*i+1, x, roster.Time(at)); v > 800 {
			above++
		}
	}
	if got := above / n; math.Abs(got-want) > 4*math.Sqrt(want*(1-want)/n) {
		t.Errorf("at %v m and %v, %.4f are alarming, want %v", x, at, got, want)
	}
}

func TestCalmSeepageAndFlood(t *testing.T) {
	c := DefaultConfig()
	c.Seepage = []Surge{{Subregions: field.ListOf(1), At: time.Minute, For: time.Minute, Share: 0.1}}
	c.Floods = []Surge{{Subregions: field.ListOf(4, 5, 6), Speed: 10, Rise: 10 * time.Second, Share: 0.33}}
	s := source(t, c, 7)
	for _, want := range []struct {
		x       float64
		seconds time.Duration
		share   float64
	}{
		{100, 0, 0.01}, {4900, 90, 0.01},
		{700, 59, 0.01}, {700, 60, 0.1}, {499, 90, 0.01}, {700, 120, 0.01},
		{2000, 10, 0.33}, {3000, 100, 0.01}, {3000, 110, 0.33}, {3600, 1000, 0.01},
	} {
		wantAlarming(t, s, want.x, want.seconds*time.Second, want.share)
	}
}

func TestValuesFollowTheSeed(t *testing.T) {
	series := func(seed uint64) (all []roster.Value) {
		s := source(t, DefaultConfig(), seed)
		for p := range roster.Period(20) {
			v, _ := s.Probe(roster.Slot{Sensor: 3, Period: p}, 0, 0)
			all = append(all, v)
		}
		return all
	}
	if first := series(1); !slices.Equal(first, series(1)) || slices.Equal(first, series(2)) {
		t.Error("values must depend on the seed, and on nothing else")
	}
}

func replay(t *testing.T, text string) Replay {
	t.Helper()
	path := filepath.Join(t.TempDir(), "well.csv")
	if err := os.WriteFile(path, []byte("time,p\n"+text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Replay{File: path, Spec: logfile.Spec{Column: "p", Unit: "kPa", Zone: "UTC"}}
}

func TestReplayHoldsLoopsAndLeavesHoles(t *testing.T) {
	r := replay(t, "2024-01-01 00:00,10\n2024-01-01 00:10,20\n2024-01-01 00:20,NAN\n2024-01-01 00:30,40\n2024-01-01 01:30,50\n")
	r.From, r.Speed, r.Subregions = "2024-01-01 00:10", 60, field.ListOf(0)
	c := DefaultConfig()
	c.Replays = []Replay{r}
	s := source(t, c, 1)
	const none = -1
	for second, want := range map[time.Duration]roster.Value{0: 200, 9: 200, 10: none, 20: 400, 34: 400, 35: none, 80: 500, 90: 100} {
		v, ok := s.Measure(1, 0, roster.Time(second*time.Second))
		if ok != (want != none) || ok && v != want {
			t.Errorf("after %d s: %v, %v; want %v", second, v, ok, want)
		}
	}
	hole := roster.Time(10 * time.Second)
	_, moisture := s.Measure(0, 0, hole)
	if _, elsewhere := s.Measure(1, 600, hole); !moisture || !elsewhere {
		t.Error("the replay reached another kind or subregion")
	}
}

func TestSeepageLiftsAReplayToItsShare(t *testing.T) {
	text := ""
	for day := range 10 {
		text += time.Date(2024, 1, 1+day, 0, 0, 0, 0, time.UTC).Format("2006-01-02,2\n")
	}
	r := replay(t, text)
	r.Stagger = 240 * time.Hour
	c := DefaultConfig()
	c.Replays, c.Seepage = []Replay{r}, []Surge{{Subregions: field.ListOf(1), Share: 0.2}}
	s := source(t, c, 1)
	wantAlarming(t, s, 0, 0, 0)
	wantAlarming(t, s, 600, 0, 0.2)
}
