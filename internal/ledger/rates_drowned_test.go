package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// field is one subregion of 100 pressure sensors that stand still.
type field struct {
	*ledger.Ledger
	plan *roster.Plan
}

// fieldOf enters 20 minutes of readings, which scatter by 2 kPa. Sensors count from 0, and NaN is no reading.
func fieldOf(t *testing.T, period time.Duration, mean func(sensor int, minute float64) float64) field {
	config := roster.DefaultConfig(1e15, 2)
	config.Period = period
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, _ := ledger.Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{})
	random := rand.New(rand.NewPCG(3, 3))
	for p := range roster.Period(20 * time.Minute / period) {
		var all []ledger.Verified
		for id := roster.SensorID(1); id < 200; id += 2 {
			if value := mean(int(id/2), plan.TimeOf(roster.Slot{Sensor: id, Period: p}).Sub(plan.Start).Minutes()); !math.IsNaN(value) {
				r := reading(id, p, 0, roster.ValueOf(value+2*random.NormFloat64()))
				r.X, all = uint8(id), append(all, r)
			}
			all = append(all, reading(200+id, p, 1, 500))
		}
		l.Enter(all)
	}
	return field{l, plan}
}

func (f field) trend(from, to time.Duration) api.Trend {
	end := f.plan.Start.Add(to - time.Millisecond)
	q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, From: f.plan.Start.Add(from - time.Millisecond), To: end, Watermark: end}
	trend, _ := f.Trend(q, query.Stepping{Periods: roster.Period(time.Minute / f.plan.Period)}, 0, ledger.Standing{Facts: availability.Sound()}, carryOn)
	return trend
}

func TestTheSurvivorsOfAFloodShowItsRise(t *testing.T) {
	for _, survivors := range []int{10, 40} {
		f := fieldOf(t, 30*time.Second, func(sensor int, minute float64) float64 {
			return 50 + when(minute > 10, 35+20*(minute-10)+when(sensor >= survivors, math.NaN()))
		})
		for end := 10*time.Minute + 40*time.Second; end < 20*time.Minute; end += 7 * time.Second {
			trend := f.trend(0, end)
			rates := []*api.Rate{trend.Rate}
			if last := trend.Steps[len(trend.Steps)-1]; last.Count > 0 {
				rates = append(rates, last.Rate)
			}
			for _, r := range rates {
				if r != nil && (r.Direction == api.Steady || r.Direction == api.Falling) ||
					end > 13*time.Minute && (r == nil || r.Direction != api.Rising || math.Abs(r.PerMinute-20) > r.Margin) {
					t.Fatalf("%d survivors, up to %v: %+v", survivors, end, r)
				}
			}
		}
	}
}

func TestNoOldRateStandsForReadingsThatHaveStopped(t *testing.T) {
	f := fieldOf(t, 30*time.Second, func(_ int, minute float64) float64 { return 50 + when(minute > 10 && minute < 15, math.NaN()) })
	for end := 10*time.Minute + 40*time.Second; end < 15*time.Minute+50*time.Second; end += 7 * time.Second {
		if trend := f.trend(0, end); trend.Rate != nil || trend.Steps[len(trend.Steps)-1].Rate != nil {
			t.Fatalf("up to %v: %+v, and the last step %+v", end, trend.Rate, trend.Steps[len(trend.Steps)-1].Rate)
		}
	}
}

func TestAFewSensorsThatDrownOrReturnFakeNoChange(t *testing.T) {
	for _, period := range []time.Duration{5 * time.Second, 30 * time.Second} {
		for _, inBoil := range []int{3, 6} {
			f := fieldOf(t, period, func(sensor int, minute float64) float64 {
				return 50 + when(sensor < inBoil, 90+when(minute > 5 && minute < 14, math.NaN()))
			})
			for end := 2 * time.Minute; end < 20*time.Minute; end += 13 * time.Second {
				trend := f.trend(0, end)
				if last := trend.Steps[len(trend.Steps)-1].Rate; trend.Rate == nil || trend.Rate.Clear() || last.Clear() {
					t.Fatalf("%d sensors every %v, up to %v: %+v, and the last step %+v", inBoil, period, end, trend.Rate, last)
				}
			}
		}
	}
}

func TestARateNeedsAMinuteOfReadingsAtAnyPeriod(t *testing.T) {
	f := fieldOf(t, 5*time.Second, func(int, float64) float64 { return 50 })
	for window, rated := range map[time.Duration]bool{15 * time.Second: false, 55 * time.Second: false, 65 * time.Second: true} {
		if r := f.trend(0, window).Rate; (r != nil) != rated {
			t.Errorf("%v give %+v", window, r)
		}
	}
}

// hiddenBoils returns how many of 100 boils of 30 m lie in a steady place, once they have risen for so long by the watermark.
func hiddenBoils(t *testing.T, age time.Duration) (steady int) {
	began := (age + roster.DefaultConfig(1e15, 2).Lag).Minutes()
	l, plan := walked(100, 1, func(_ roster.SensorID, metres, minute float64) float64 {
		return 50 + when(math.Abs(metres-200) < 15, 35*max(0, minute+began))
	})
	for _, p := range placesOf(t, l, plan, 0) {
		if p.KM.Contains(0.5*float64(p.Subregion)+0.2) && p.Direction == api.Steady {
			steady++
		}
	}
	return steady
}

func TestAYoungBoilSeldomLeavesItsSubregionSteady(t *testing.T) {
	for age, most := range map[time.Duration]int{time.Minute: 20, 80 * time.Second: 5} {
		steady := hiddenBoils(t, age)
		if t.Logf("after %v, %d of 100 lie in a steady place", age, steady); steady > most {
			t.Fail()
		}
	}
}

// Its six readings are then 9 kPa higher on average, and each scatters by 13.
func TestKnownIssueABoilHidesInASteadySubregionForItsFirstMinute(t *testing.T) {
	found := ""
	if steady := hiddenBoils(t, 30*time.Second); steady > 5 {
		found = fmt.Sprint(steady, " of 100 lie in a steady place")
	}
	known.Issue(t, found)
}

func TestAWindowAfterTheWatermarkHasNoRate(t *testing.T) {
	f := fieldOf(t, 30*time.Second, func(int, float64) float64 { return 50 })
	at := f.plan.PeriodStart(10)
	q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, Watermark: at.Add(5 * time.Second), From: at.Add(15 * time.Second), To: at.Add(18 * time.Second)}
	if trend, _ := f.Trend(q, query.Stepping{Periods: 2}, 0, ledger.Standing{Facts: availability.Sound()}, carryOn); trend.Rate != nil || trend.Label != api.Unavailable {
		t.Errorf("%+v", trend)
	}
}
