package rate_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

const (
	period = 30 * time.Second
	noise  = 12.92
	// now is far from the epoch, where sums of squares lose their digits.
	now = roster.Time(1_800_000_000 * time.Second)
)

// water gives the mean pressure so many minutes before now.
type water func(ago float64) float64

func climbing(perMinute float64) water {
	return func(ago float64) float64 { return 50 - perMinute*ago }
}

// ramp gains so much in two minutes, and began to so many minutes ago.
func ramp(lift, began float64) water {
	return func(ago float64) float64 { return 50 + lift*max(0, min(1, (began-ago)/2)) }
}

type reading struct {
	sensor int
	taken  roster.Time
	value  float64
}

// readings returns those of some sensors over a time that ends now, newest first.
func readings(random *rand.Rand, sensors int, over time.Duration, w water) (all []reading) {
	for i := range sensors * int(over/period) {
		ago := period * time.Duration(i) / time.Duration(sensors)
		all = append(all, reading{i % sensors, now.Add(-ago), w(ago.Minutes()) + noise*random.NormFloat64()})
	}
	return all
}

func fitOf(all []reading) *rate.Fit {
	var fit rate.Fit
	for _, r := range all {
		fit.Add(rate.Of(r.taken, r.value))
	}
	return &fit
}

func latestOf(all []reading) *api.Rate {
	latest := rate.Until(now, period)
	for _, r := range all {
		latest.Add(rate.Of(r.taken, r.value))
	}
	return latest.Rate()
}

func TestTheLatestRateIsWhatTheWaterDoesNow(t *testing.T) {
	const tries = 300
	for name, c := range map[string]struct {
		sensors   int
		water     water
		direction api.Direction
		perMinute float64
		least     int
	}{
		"calm":                     {100, climbing(0), api.Steady, 0, tries - 1},
		"a flood":                  {100, ramp(23, 2), api.Rising, 11.5, tries - 1},
		"an ebb":                   {100, ramp(-23, 2), api.Falling, -11.5, tries - 1},
		"a boil":                   {16, ramp(70, 2), api.Rising, 35, tries - 1},
		"a slow rise":              {100, climbing(0.5), api.Rising, 0.5, tries * 9 / 10},
		"a flood that has crested": {100, ramp(23, 6), api.Steady, 0, tries * 9 / 10},
		"one sensor in a calm":     {1, climbing(0), api.Steady, 0, tries * 9 / 10},
	} {
		random, right := rand.New(rand.NewPCG(1, 2)), 0
		for range tries {
			if r := latestOf(readings(random, c.sensors, 20*time.Minute, c.water)); r.Direction == c.direction && math.Abs(r.PerMinute-c.perMinute) <= r.Margin && r.To == now.Stamp() {
				right++
			}
		}
		if right < c.least {
			t.Errorf("%s: right in %d of %d", name, right, tries)
		}
	}
}

func TestNoiseIsNoRiseHoweverFewTheReadings(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, sensors := range []int{2, 3, 6, 25} {
		claims := 0
		for range 20_000 {
			if fitOf(readings(random, sensors, rate.Window, climbing(0))).Rate().Clear() {
				claims++
			}
		}
		if claims > 5 {
			t.Errorf("%d sensors: %d claims", sensors, claims)
		}
	}
}

func TestNoRateWithoutEvidence(t *testing.T) {
	all := readings(rand.New(rand.NewPCG(5, 6)), 100, rate.Window, climbing(30))
	for name, few := range map[string][]reading{"none": nil, "half a minute": all[:100], "seven": {all[0], all[60], all[120], all[180], all[240], all[300], all[360]}} {
		if r := latestOf(few); r != nil {
			t.Errorf("%s: %+v", name, r)
		}
	}
	for i := range all {
		all[i].value = 50
	}
	if r := fitOf(all).Rate(); r.Direction != api.Steady || r.Margin == 0 || math.Signbit(r.PerMinute) {
		t.Errorf("of equal values: %+v", r)
	}
	all[0].value = 3000
	if r := fitOf(all).Rate(); r.Direction != api.Unclear {
		t.Errorf("of one wild value: %+v", r)
	}
}

func TestTotalsGiveAboutTheRateOfTheirReadings(t *testing.T) {
	all := readings(rand.New(rand.NewPCG(7, 8)), 100, rate.Window, climbing(12))
	var fit rate.Fit
	for i := 0; i < len(all); i += 100 {
		lowest, mean, highest := math.Inf(1), 0.0, math.Inf(-1)
		for _, r := range all[i : i+100] {
			lowest, mean, highest = min(lowest, r.value), mean+r.value/100, max(highest, r.value)
		}
		fit.Add(rate.OfTotals(all[i+99].taken, all[i].taken, 100, lowest, mean, highest))
	}
	if got, want := fit.Rate(), fitOf(all).Rate(); math.Abs(got.PerMinute-want.PerMinute) > 1 || math.Abs(got.Margin-want.Margin) > 1 || got.From != want.From || got.Readings != 400 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAStuckSensorDoesNotMakeAFloodSteady(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 100 {
		all := readings(random, 100, 20*time.Minute, ramp(30, 2))
		for i := 50; i < len(all); i += 100 {
			all[i].value = 3000
		}
		if r := latestOf(all); r.Direction != api.Unclear {
			t.Fatalf("%+v", r)
		}
	}
}
