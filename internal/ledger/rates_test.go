package ledger_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// watered returns ten minutes of noisy readings about a mean, but for those that have not arrived.
func watered(t *testing.T, mean func(minute float64) float64, arrived func(minute, value float64) bool) func(end time.Duration, periods roster.Period) api.Trend {
	h, random := newHours(t, 1, false), rand.New(rand.NewPCG(2, 2))
	for period := range roster.Period(20) {
		var all []ledger.Verified
		for id := range roster.SensorID(200) {
			minute := h.plan.TimeOf(roster.Slot{Sensor: id, Period: period}).Sub(h.plan.Start).Minutes()
			if value := mean(minute) + 13*random.NormFloat64(); arrived(minute, value) {
				all = append(all, reading(id, period, 0, roster.ValueOf(value)))
			}
		}
		h.Enter(all)
	}
	return func(end time.Duration, periods roster.Period) api.Trend {
		q := query.Query{Values: roster.AllValues, From: h.plan.Start - 1e6, To: h.plan.Start.Add(end), Watermark: h.now}
		trend, _ := h.Trend(q, query.Stepping{Periods: periods, Normal: h.plan.Scales[roster.Pressure].Normal}, 0, ledger.Standing{Facts: availability.Sound()}, carryOn)
		return trend
	}
}

func always(_, _ float64) bool { return true }

func TestASliverOfAStepHasTheRateOfTheLastMinutes(t *testing.T) {
	for perMinute, direction := range map[float64]api.Direction{0: api.Steady, 12: api.Rising} {
		trendUpTo := watered(t, func(minute float64) float64 { return 50 + perMinute*max(0, minute-3) }, always)
		for sliver := 400 * time.Millisecond; sliver < 10*time.Second; sliver += 400 * time.Millisecond {
			inMinutes, whole := trendUpTo(6*time.Minute+sliver, 2), trendUpTo(6*time.Minute+sliver, 100)
			last := inMinutes.Steps[6]
			for _, r := range []*api.Rate{last.Rate, inMinutes.Rate, whole.Rate} {
				if r == nil || r.Direction != direction || math.Abs(r.PerMinute-perMinute) > r.Margin || r.To <= last.From {
					t.Fatalf("%v after a step, at %v a minute: %+v", sliver, perMinute, r)
				}
			}
		}
	}
}

func TestAlarmingReadingsThatArriveFirstAreNoRise(t *testing.T) {
	trend := watered(t, func(float64) float64 { return 73 }, func(minute, value float64) bool { return minute < 4 || value > 80 })(5*time.Minute-time.Millisecond, 2)
	if last := trend.Steps[4]; last.Count == 0 || last.Rate != nil && last.Rate.Direction != api.Unclear || trend.Rate != nil {
		t.Errorf("the last step has %+v, and the trend %+v", last.Rate, trend.Rate)
	}
}

func TestASeriesRateIsThatOfTheWaterAndNotOfItsSensors(t *testing.T) {
	for _, g := range grounds[:len(grounds)-1] { // one line cannot see past a stuck sensor
		l, plan := walked(8, 1, g.ground)
		end, right := plan.PeriodStart(walkedPeriods)-1e6, 0
		for s := range 8 {
			q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, From: plan.Start, To: end, Watermark: end}
			trend, _ := l.Trend(q, query.Stepping{Periods: 1}, s, ledger.Standing{Facts: availability.Sound()}, carryOn)
			if trend.Rate.Direction == g.is {
				right++
			}
			steps := trend.Steps[walkedPeriods-3:]
			for _, r := range []*api.Rate{trend.Rate, steps[0].Rate, steps[1].Rate, steps[2].Rate} {
				if r.Clear() && r.Direction != g.is {
					t.Errorf("%s: subregion %d has %+v", g.name, s, r)
				}
			}
		}
		if right < 7 {
			t.Errorf("%s: only %d subregions of 8 are %s", g.name, right, g.is)
		}
	}
}
