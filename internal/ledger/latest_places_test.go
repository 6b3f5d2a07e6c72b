package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// ground gives a sensor's mean reading so many metres into a subregion, or NaN if nothing arrives. Minute 0 is the present.
type ground func(id roster.SensorID, metres, minute float64) float64

func when(yes bool, value float64) float64 {
	if yes {
		return value
	}
	return 0
}

// grounds are alike in every subregion. Each has its true direction.
var grounds = []struct {
	name string
	is   api.Direction
	ground
}{
	{"calm", api.Steady, func(roster.SensorID, float64, float64) float64 { return 50 }},
	{"flood", api.Rising, func(_ roster.SensorID, _, minute float64) float64 { return 50 + 11.5*max(0, minute+3) }},
	{"slow rise", api.Rising, func(_ roster.SensorID, _, minute float64) float64 { return 60 + 0.5*minute }},
	{"ebb", api.Falling, func(_ roster.SensorID, _, minute float64) float64 { return 50 - 2*minute }},
	{"wet ground drowns its sensors", api.Steady, func(_ roster.SensorID, metres, minute float64) float64 {
		return 50 + when(metres < 150, 45+when(minute > -1.5, math.NaN()))
	}},
	{"it drowns them while all rises", api.Rising, func(_ roster.SensorID, metres, minute float64) float64 {
		return 40 + 8*max(0, minute+4) + when(metres < 150, 45+when(minute > -1.5, math.NaN()))
	}},
	{"the deepest sensors die", api.Steady, func(id roster.SensorID, _, minute float64) float64 {
		return 50 + when(id%6 == 1, 45+when(minute > -1.5, math.NaN()))
	}},
	{"sensors come to wet ground", api.Steady, func(id roster.SensorID, metres, minute float64) float64 {
		return 50 + when(metres < 150, 45+when(minute < -1.5 && id%8 != 1, math.NaN()))
	}},
	{"flood with a stuck sensor", api.Rising, func(id roster.SensorID, _, minute float64) float64 {
		return max(50+11.5*max(0, minute+3), when(id%200 == 101, 3000))
	}},
}

const walkedPeriods = 36

// walked returns a ledger of 18 minutes, in which pressure sensors roam at up to half a metre a second.
func walked(subregions int, seed uint64, g ground) (*ledger.Ledger, *roster.Plan) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, subregions))
	l, _ := ledger.Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: subregions - 1})
	random, at := rand.New(rand.NewPCG(seed, 1)), make([]float64, plan.Enrolled())
	for period := range roster.Period(walkedPeriods) {
		var all []ledger.Verified
		for id := roster.SensorID(1); int(id) < len(at); id += 2 {
			at[id] += 30*random.Float64() - 15
			x := min(math.Abs(2.5*float64(id)+at[id]), float64(subregions)*plan.Length-1)
			minute := plan.TimeOf(roster.Slot{Sensor: id, Period: period}).Sub(plan.PeriodStart(walkedPeriods)).Minutes()
			if mean := g(id, math.Mod(x, plan.Length), minute); !math.IsNaN(mean) {
				r := reading(id, period, int(x/plan.Length), roster.ValueOf(mean+13*random.NormFloat64()))
				r.X, all = uint8(int(x/plan.Length*256)), append(all, r)
			}
		}
		l.Enter(all)
	}
	return l, plan
}

func placesOf(tb testing.TB, l *ledger.Ledger, plan *roster.Plan, top int) []api.Place {
	return latestOf(tb, plan, latestAt(plan, plan.PeriodStart(walkedPeriods), api.Span(0, plan.Subregions()-1), query.Latest{Top: top, ByPlace: true}), l).Places
}

func TestAPlacesTrendIsThatOfTheWaterAndNotOfItsSensors(t *testing.T) {
	for _, g := range grounds {
		l, plan := walked(8, 1, g.ground)
		var right, all int
		for _, p := range placesOf(t, l, plan, 0) {
			if all += p.Census.Reporting; p.Direction == g.is {
				right += p.Census.Reporting
			} else if p.Rate.Clear() {
				t.Errorf("%s: km %v has %+v", g.name, p.KM, p.Rate)
			}
		}
		if 10*right < 7*all {
			t.Errorf("%s: only the places of %d sensors in %d are %s", g.name, right, all, g.is)
		}
	}
}

func TestTheTopPlacesAreTheFirstOfAllWithTheSameRates(t *testing.T) {
	l, plan := walked(8, 1, grounds[1].ground)
	if top, all := placesOf(t, l, plan, 3), placesOf(t, l, plan, 0); !reflect.DeepEqual(top, all[:3]) || *all[0].Mean <= *all[7].Mean {
		t.Errorf("the top is %+v of %+v", top, all)
	}
}

func boil(drownsAt float64) ground {
	return func(_ roster.SensorID, metres, minute float64) float64 {
		return 50 + when(math.Abs(metres-230) < 20, 35*max(0, minute+3)) + when(math.Abs(metres-230) < 80 && minute > drownsAt, math.NaN())
	}
}

func TestABoilIsAPlaceOfItsOwnEvenOnceItHasDrownedItsSensors(t *testing.T) {
	for drownsAt, direction := range map[float64]api.Direction{1: api.Rising, -1: api.Unclear} {
		l, plan := walked(4, 1, boil(drownsAt))
		p := placesOf(t, l, plan, 1)[0]
		if from, to := math.Mod(p.KM.From, 0.5), math.Mod(p.KM.To, 0.5); from < 0.18 || to > 0.28 || to <= from || p.Direction != direction || p.Census.Blind() != (drownsAt < 0) {
			t.Errorf("drowning at %v: the worst place is %+v with %+v", drownsAt, p, p.Rate)
		}
		length := 0.0
		for _, p := range placesOf(t, l, plan, 0) {
			length += p.KM.To - p.KM.From
		}
		if math.Abs(length-2) > 1e-9 {
			t.Errorf("the places cover %v km of 2", length)
		}
	}
}

func TestAPlaceWithNoFairSampleOfThePresentHasNoTrend(t *testing.T) {
	for name, g := range map[string]ground{
		"an outage": func(_ roster.SensorID, _, minute float64) float64 { return 50 + when(minute > -1, math.NaN()) },
		"alarming readings first": func(id roster.SensorID, _, minute float64) float64 {
			return 70 + when(minute >= -1, 50+when(id%10 != 1, math.NaN()))
		},
	} {
		l, plan := walked(2, 1, g)
		for _, p := range placesOf(t, l, plan, 0) {
			if p.Rate != nil || p.Direction != api.Unclear {
				t.Errorf("%s: km %v is %s by %+v", name, p.KM, p.Direction, p.Rate)
			}
		}
	}
}

// BenchmarkTrends prints the share of the reporting sensors that are in a place of each direction, beside that by a series.
func BenchmarkTrends(b *testing.B) {
	for _, g := range grounds {
		byPlace, bySeries, byStep, places := map[api.Direction]float64{}, map[api.Direction]float64{}, map[api.Direction]float64{}, 0
		for seed := range b.N {
			l, plan := walked(200, uint64(100+seed), g.ground)
			q := latestAt(plan, plan.PeriodStart(walkedPeriods), api.Span(0, 199), query.Latest{ByPlace: true})
			found := latestOf(b, plan, q, l)
			q.From, q.To, places = plan.Start, q.Watermark-1e6, places+len(found.Places)
			for _, p := range found.Places {
				trend, _ := l.Trend(q, query.Stepping{Periods: 2}, p.Subregion, ledger.Standing{Facts: availability.Sound()}, carryOn)
				share := 100 * float64(p.Census.Reporting) / float64(found.Census.Reporting*b.N)
				byPlace[p.Direction] += share
				bySeries[trend.Rate.Direction] += share
				byStep[trend.Steps[len(trend.Steps)-1].Rate.Direction] += share
			}
		}
		fmt.Printf("%s: %.3f places a subregion, %.1f; series %.1f; its last step %.1f\n", g.name, float64(places)/float64(200*b.N), shares(byPlace), shares(bySeries), shares(byStep))
	}
}

// shares are rising, steady, falling and unclear.
func shares(of map[api.Direction]float64) []float64 {
	return []float64{of[api.Rising], of[api.Steady], of[api.Falling], of[api.Unclear]}
}

// BenchmarkLatest is the whole network, from the parts to the JSON.
func BenchmarkLatest(b *testing.B) {
	for _, g := range []int{0, 1, 6} {
		l, plan := walked(200, 1, grounds[g].ground)
		for _, wanted := range []query.Latest{{}, {Top: 10}, {ByPlace: true}, {Top: 10, ByPlace: true}} {
			b.Run(fmt.Sprintf("%s/%+v", grounds[g].name, wanted), func(b *testing.B) {
				var text []byte
				for b.Loop() {
					text, _ = export.LatestFormats["json"](text[:0], latestOf(b, plan, latestAt(plan, plan.PeriodStart(walkedPeriods), api.Span(0, 199), wanted), l), nil)
				}
				b.ReportMetric(float64(len(text)), "bytes")
			})
		}
	}
}

// BenchmarkBoils prints how often a boil of 30 m is a place of its own, and its direction then, by how long it has risen at 35 kPa a minute.
// The last has long stood at only 30 kPa, so it is found when its readings happen to be high.
func BenchmarkBoils(b *testing.B) {
	for _, minutes := range []float64{0, 1, 1.5, 2, 3, 60} {
		found := map[api.Direction]float64{}
		for seed := range b.N {
			l, plan := walked(200, uint64(100+seed), func(_ roster.SensorID, metres, minute float64) float64 {
				return 50 + when(math.Abs(metres-200-3*float64(seed)) < 15, min(35*max(0, minute+minutes), 30+when(minutes < 60, 1000)))
			})
			for _, p := range placesOf(b, l, plan, 0) {
				found[p.Direction] += when(p.KM.To-p.KM.From < 0.1, 0.5/float64(b.N))
			}
		}
		fmt.Printf("after %v minutes: %.1f\n", minutes, shares(found))
	}
}

func TestAYoungBoilsOwnPlaceIsNotSteady(t *testing.T) {
	l, plan := walked(40, 1, func(_ roster.SensorID, metres, minute float64) float64 {
		return 50 + when(math.Abs(metres-200) < 15, 35*max(0, minute+1))
	})
	found := map[api.Direction]int{}
	for _, p := range placesOf(t, l, plan, 0) {
		if p.KM.To-p.KM.From < 0.1 {
			found[p.Direction]++
		}
	}
	if found[api.Steady]+found[api.Falling] > 0 || found[api.Unclear] == 0 {
		t.Error(found)
	}
}

// They are few, and mostly alarming, as if they were the first of a backlog. But they are all that are in service.
func TestAFloodAmongTheFewThatAreNotRetiredHasItsRate(t *testing.T) {
	retired := func(id roster.SensorID) bool { return id/2%10 > 3 }
	l, plan := walked(2, 1, func(id roster.SensorID, _, minute float64) float64 {
		return 50 + when(retired(id), math.NaN()) + when(minute > -1, 60+60*(minute+1))
	})
	for id := roster.SensorID(1); int(id) < plan.Enrolled(); id += 2 {
		if retired(id) {
			l.Obey(l.NewOrder(plan.Start, plan.Start, id, ledger.Retire))
		}
	}
	if place := placesOf(t, l, plan, 0)[0]; place.Direction != api.Rising {
		t.Errorf("it is %q, with the rate %+v", place.Direction, place.Rate)
	}
}
