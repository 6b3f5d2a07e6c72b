package roster

import (
	"math"
	"slices"
	"testing"
	"time"
)

func planOf(t *testing.T, sensors ...int) *Plan {
	t.Helper()
	c := DefaultConfig(1e18, 0)
	c.Sensors = sensors
	p, err := NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// Each setting is taken at its limit, and refused one step beyond.
func TestEverySettingHasItsLimits(t *testing.T) {
	for name, set := range map[string]func(c *Config, beyond int){
		"few sensors":      func(c *Config, by int) { c.Sensors[1] = 1 - by },
		"many sensors":     func(c *Config, by int) { c.Sensors, c.Spares = []int{1, MaxSensors - 3 + by}, 1 },
		"a sum that wraps": func(c *Config, by int) { c.Sensors = []int{max(1, by*math.MaxInt), max(1, by*math.MaxInt)} },
		"few subregions":   func(c *Config, by int) { c.Sensors = c.Sensors[by:] },
		"many subregions":  func(c *Config, by int) { c.Sensors = slices.Repeat([]int{1}, MaxSubregions+by) },
		"spares":           func(c *Config, by int) { c.Spares = -by },
		"short period":     func(c *Config, by int) { c.Period = time.Second - time.Duration(by)*time.Millisecond },
		"long period":      func(c *Config, by int) { c.Period = MaxPeriod + time.Duration(by)*time.Millisecond },
		"odd period":       func(c *Config, by int) { c.Period += time.Duration(by) },
		"odd start":        func(c *Config, by int) { c.Start += Time(by) },
		"length":           func(c *Config, by int) { c.Length = float64(1 - by) },
		"width":            func(c *Config, by int) { c.Width = float64(1 - by) },
		"range":            func(c *Config, by int) { c.Range = float64(1 - by) },
		"speed":            func(c *Config, by int) { c.TopSpeed = float64(-by) },
		"short reach":      func(c *Config, by int) { c.Reach = -by },
		"long reach":       func(c *Config, by int) { c.Reach = MaxReach + by },
		"lag":              func(c *Config, by int) { c.Lag = time.Duration(1 - by) },
		"deadline":         func(c *Config, by int) { c.Deadline = time.Duration(1 - by) },
		"retention":        func(c *Config, by int) { c.Retention = c.Lag + time.Duration(1-by) },
		"sealing":          func(c *Config, by int) { c.SealAfter = time.Minute - time.Duration(by) },
		"unset sealing":    func(c *Config, by int) { c.SealAfter, c.Sleep = time.Duration(by), Sleep{} },
		"few witnesses":    func(c *Config, by int) { c.Witnesses = -by },
		"many witnesses":   func(c *Config, by int) { c.Witnesses = MaxWitnesses + by },
		"encoding":         func(c *Config, by int) { c.Encoding = c.Encoding[by:] },
		"routing":          func(c *Config, by int) { c.Routing = c.Routing[by:] },
		"mac":              func(c *Config, by int) { c.MAC = c.MAC[by:] },
		"shard":            func(c *Config, by int) { c.ShardSize = 1 - by },
		"replicas":         func(c *Config, by int) { c.Replicas = 1 - by },
		"short wake":       func(c *Config, by int) { c.WakeInterval = 30*time.Millisecond - time.Duration(by) },
		"long wake":        func(c *Config, by int) { c.WakeInterval = time.Second + time.Duration(by) },
		"short guard":      func(c *Config, by int) { c.Guard = 200*time.Microsecond - time.Duration(by) },
		"long guard":       func(c *Config, by int) { c.Guard = 10*time.Millisecond + time.Duration(by) },
	} {
		for beyond := range 2 {
			c := DefaultConfig(0, 2)
			set(&c, beyond)
			if _, err := NewPlan(c); (err != nil) != (beyond > 0) {
				t.Errorf("%s, %d beyond its limit: %v", name, beyond, err)
			}
		}
	}
}

// A sensor that no subregion lists owes nothing, so its silence would be no gap.
func TestEverySensorIsAMemberOfJustItsHome(t *testing.T) {
	for _, p := range []*Plan{planOf(t, 3, 3, 3), planOf(t, 1, 5, 2, 4), planOf(t, 5, 1, 2, 9)} {
		var all SensorID
		for s := range p.Subregions() {
			for i, id := range p.Members(s) {
				if home, member := p.Home(id); home != s || member != i || p.Spare(id) != (i >= p.Sensors[s]) || !p.CanBeIn(id, s) || p.CanBeIn(id, s+2) {
					t.Errorf("%v: sensor %d is member %d of %d, not %d of %d", p.Sensors, id, member, home, i, s)
				}
				all++
			}
		}
		if !p.Exists(all-1) || p.Exists(all) || p.CanBeIn(all, p.Subregions()-1) {
			t.Errorf("%v: the roster does not end at its %d members", p.Sensors, all)
		}
	}
}

func TestWhoKeepsASubregion(t *testing.T) {
	two, four := planOf(t, 1, 1), planOf(t, 1, 1, 1, 1)
	got := [][]int{two.Holders(0), two.Holders(1), four.Holders(0), four.Holders(1), four.Holders(3), four.Held(0), four.Held(2)}
	if want := [][]int{{0, 1}, {1, 0}, {0, 1, 2}, {1, 0, 2}, {3, 2, 1}, {0, 1}, {0, 1, 2, 3}}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v", got)
	}
	if two.ID() == four.ID() {
		t.Error("two networks of one start share an id")
	}
	for s := range (Span{1, 2}).All {
		if !(Span{1, 2}).Contains(s) || (Span{1, 2}).Contains(s-1) {
			t.Error("a span does not begin with its first subregion")
		}
		break
	}
}

func TestPeriodsBeginAtTheStart(t *testing.T) {
	p := planOf(t, 1, 1)
	if got := []Period{p.PeriodAt(p.Start - 1), p.PeriodAt(p.Start), p.PeriodAt(p.PeriodStart(1))}; !slices.Equal(got, []Period{-1, 0, 1}) {
		t.Errorf("got %v", got)
	}
}

func TestEveryCellHasItsOwnKM(t *testing.T) {
	for length, want := range map[float64]float64{500: 0.503, 256: 0.258, 20: 0.02012} {
		p := &Plan{Config: Config{Length: length}}
		if km := p.KM(1, 1); km != want {
			t.Errorf("with subregions of %v m, it is at km %v", length, km)
		}
	}
}

func TestOnANarrowLeveeNeighboursAreAllWithinRangeAlongIt(t *testing.T) {
	c := Config{Length: 500, Width: 0.1, Range: 50}
	if n := c.Neighbours(200); math.Abs(n-40) > 0.01 {
		t.Errorf("got %v", n)
	}
}
