package query

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestBoundsAreExactAgainstTenths(t *testing.T) {
	bounds := []float64{80, 80.05, 80.1, 79.95, 0.3, 0.1 + 0.2, -0.05, 0, 3276.7, 3276.65, -3276.8, 1e300, -1e300}
	for _, x := range bounds {
		for _, q := range []api.Query{{Above: &x}, {Below: &x}, {Min: &x}, {Max: &x}, {Min: &x, Max: &x}} {
			r := values(q)
			for v := int(roster.MinValue); v <= int(roster.MaxValue); v++ {
				if value := roster.Value(v); r.Contains(value) != q.Matches(value.Float()) {
					t.Fatalf("%v gives %v, which is wrong about %v", q.Values(), r, value.Float())
				}
			}
		}
	}
	if r := values(api.Query{Above: new(80.05), Max: new(90.0)}); r != (roster.Range{Min: 801, Max: 900}) {
		t.Errorf("above 80.05, max 90 gives %v", r)
	}
}

func TestResolve(t *testing.T) {
	now := roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 1_999_999, time.UTC))
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	got, err := Resolve(plan, api.Query{Kind: "moisture", Last: time.Minute}, now, now)
	whole := now - 999_999
	if err != nil || got.Kind != roster.Moisture || len(got.Subregions) != 4 || got.To != whole || got.Watermark != whole || got.From != whole.Add(-time.Minute) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, _ := Resolve(plan, api.Query{Kind: "moisture", Last: 1<<63 - 1}, now, now); got.From != 0 {
		t.Errorf("the longest window begins at %v", got.From)
	}
	_, err = Resolve(plan, api.Query{Kind: "moisture", Last: time.Minute, Subregions: []int{4, 1}}, now, now)
	if err == nil || !strings.Contains(err.Error(), "no subregion 4: this network has 0-3") {
		t.Errorf("got %v", err)
	}
}
