package ledger_test

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// The console's Follow asks for the sensor's series in the subregion of its latest reading.
func TestKnownIssueASensorHasNoRateJustAfterCrossingABorder(t *testing.T) {
	const sensor, periods = 1, 20
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	rateEndingIn := func(last int) *api.Rate {
		l, _ := ledger.Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{})
		for p := range roster.Period(periods) {
			subregion := 0
			if p == periods-1 {
				subregion = last
			}
			l.Enter([]ledger.Verified{reading(sensor, p, subregion, roster.ValueOf(float64(50+5*p+p%2)))})
		}
		end := plan.PeriodStart(periods) - 1e6
		q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, From: plan.Start, To: end, Watermark: end}
		q.Filter.Sensors = api.SensorSet{{sensor, sensor}}
		trend, _ := l.Trend(q, query.Stepping{Periods: 1}, last, ledger.Standing{Facts: availability.Sound()}, carryOn)
		return trend.Rate
	}
	if r := rateEndingIn(0); r == nil || r.Direction != api.Rising {
		t.Fatalf("a sensor that stays has the rate %+v", r)
	}
	known.IssueIf(t, rateEndingIn(1) == nil, "the same readings give no rate if the last was taken next door")
}
