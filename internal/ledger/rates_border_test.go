package ledger_test

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// rateOfWalker is for a sensor that takes all its readings in subregion first, but for one in last.
func rateOfWalker(t *testing.T, owned roster.Span, asked, first, last int) *api.Rate {
	const sensor, periods = 1, 20
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	l, _ := ledger.Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, owned)
	for p := range roster.Period(periods) {
		subregion := first
		if p == periods-1 {
			subregion = last
		}
		l.Enter([]ledger.Verified{reading(sensor, p, subregion, roster.ValueOf(float64(50+5*p+p%2)))})
		for other := range roster.SensorID(plan.Sensors[0] + plan.Sensors[1]) {
			if home, _ := plan.Home(other); other != sensor && plan.Kind(other) == plan.Kind(sensor) {
				l.Enter([]ledger.Verified{reading(other, p, home, roster.ValueOf(50))})
			}
		}
	}
	end := plan.PeriodStart(periods) - 1e6
	q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, From: plan.Start, To: end, Watermark: end}
	q.Filter.Sensors = api.SensorSet{{sensor, sensor}}
	trend, _ := l.Trend(q, query.Stepping{Periods: 1}, asked, ledger.Standing{Facts: availability.Sound()}, carryOn)
	return trend.Rate
}

// The console's Follow asks for the sensor's series in the subregion of its latest reading.
func TestASensorKeepsItsRateAcrossABorder(t *testing.T) {
	both := roster.Span{Last: 1}
	staying := rateOfWalker(t, both, 0, 0, 0)
	if staying == nil || staying.Direction != api.Rising {
		t.Fatalf("a sensor that stays has the rate %+v", staying)
	}
	for last := range 2 {
		for _, shard := range []roster.Span{both, {First: last, Last: last}} {
			if r := rateOfWalker(t, shard, last, 1-last, last); r == nil || *r != *staying {
				t.Errorf("just inside subregion %d of shard %v the rate is %+v, and not %+v", last, shard, r, staying)
			}
		}
	}
	if r := rateOfWalker(t, both, 1, 0, 0); r != nil {
		t.Errorf("a subregion in which it has not been has the rate %+v", r)
	}
}
