package rate_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/rate"
)

// estimator is given readings, newest first. It returns its figure, and whether it shows that as a rise.
type estimator func(all []reading, random *rand.Rand) (perMinute float64, rising bool)

func last(all []reading, d time.Duration) []reading {
	if i := slices.IndexFunc(all, func(r reading) bool { return r.taken <= now.Add(-d) }); i >= 0 {
		return all[:i]
	}
	return all
}

func meanOf(all []reading) (minutes, value float64) {
	for _, r := range all {
		minutes, value = minutes+r.taken.Sub(now).Minutes()/float64(len(all)), value+r.value/float64(len(all))
	}
	return minutes, value
}

func verdict(r *api.Rate) (float64, bool) { return r.PerMinute, r.Direction == api.Rising }

// twoSteps is the gain from one step of a minute to the next, which has only begun. It shows any figure, so one over 5 counts as a rise.
func twoSteps(all []reading, random *rand.Rand) (float64, bool) {
	begun := time.Duration(1 + random.Int64N(int64(time.Minute)))
	newer := last(all, begun)
	_, before := meanOf(last(all, begun+time.Minute)[len(newer):])
	_, after := meanOf(newer)
	gain := (after - before) / ((begun + time.Minute) / 2).Minutes()
	return gain, gain > 5
}

func threeErrors(all []reading, _ *rand.Rand) (float64, bool) {
	slope, doubt := fitOf(last(all, rate.Window)).Slope()
	return slope, slope >= 3*doubt
}

// theilSen is the median of all pairs' slopes, with the Mann-Kendall test.
func theilSen(all []reading, _ *rand.Rand) (float64, bool) {
	all = last(all, rate.Window)
	var slopes []float64
	n, signs := float64(len(all)), 0.0
	for i, a := range all {
		for _, b := range all[:i] {
			slopes, signs = append(slopes, (b.value-a.value)/b.taken.Sub(a.taken).Minutes()), signs+math.Copysign(1, b.value-a.value)
		}
	}
	slices.Sort(slopes)
	return slopes[len(slopes)/2], signs > 4*math.Sqrt(n*(n-1)*(2*n+5)/18)
}

// untilContradicted lengthens the window until its rate leaves half the margin of a shorter one's.
func untilContradicted(all []reading, _ *rand.Rand) (float64, bool) {
	var found *api.Rate
	low, high := math.Inf(-1), math.Inf(1)
	for window := rate.Window; window <= 16*time.Minute && !found.Clear(); window *= 2 {
		r := fitOf(last(all, window)).Rate()
		if r.PerMinute < low || r.PerMinute > high {
			break
		}
		found, low, high = r, max(low, r.PerMinute-r.Margin/2), min(high, r.PerMinute+r.Margin/2)
	}
	return verdict(found)
}

// BenchmarkEstimators gives the table in journal/rates-of-rise.md. Run it with -benchtime 2000x.
func BenchmarkEstimators(b *testing.B) {
	over := func(window time.Duration) estimator {
		return func(all []reading, _ *rand.Rand) (float64, bool) { return verdict(fitOf(last(all, window)).Rate()) }
	}
	steady := func(w water) func(*rand.Rand) water { return func(*rand.Rand) water { return w } }
	for _, world := range []struct {
		name    string
		sensors int
		water   func(*rand.Rand) water
		truth   float64
		stuck   bool
	}{
		{"calm", 100, steady(climbing(0)), 0, false},
		{"calm-30m", 6, steady(climbing(0)), 0, false},
		{"flood", 100, steady(ramp(23, 2)), 11.5, false},
		{"flood-begun", 100, steady(ramp(23, 1)), 11.5, false},
		{"boil", 16, steady(ramp(70, 2)), 35, false},
		{"slow", 100, steady(climbing(0.5)), 0.5, false},
		{"crested", 16, func(random *rand.Rand) water { return ramp(70, 4+14*random.Float64()) }, 0, false},
		{"flood-stuck", 100, steady(ramp(23, 2)), 11.5, true},
	} {
		for i, estimate := range []estimator{twoSteps, threeErrors, over(rate.Window), over(16 * time.Minute), theilSen, untilContradicted,
			func(all []reading, _ *rand.Rand) (float64, bool) { return verdict(latestOf(all)) }} {
			name := []string{"two-steps", "three-errors", "2m", "16m", "theil-sen", "until-contradicted", "latest"}[i]
			b.Run(fmt.Sprint(world.name, "/", name), func(b *testing.B) {
				random := rand.New(rand.NewPCG(9, 9))
				var tries, rises, squares float64
				for b.Loop() {
					all := readings(random, world.sensors, 16*time.Minute, world.water(random))
					for i := range all {
						if world.stuck && all[i].sensor == 50 {
							all[i].value = 3000
						}
					}
					figure, rising := estimate(all, random)
					if tries, squares = tries+1, squares+(figure-world.truth)*(figure-world.truth); rising {
						rises++
					}
				}
				b.ReportMetric(100*rises/tries, "%rising")
				b.ReportMetric(math.Sqrt(squares/tries), "rms-error")
			})
		}
	}
}
