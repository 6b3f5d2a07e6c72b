package query

import (
	"fmt"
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

func TestResolveAtItsEdges(t *testing.T) {
	config := roster.DefaultConfig(1e18, 4)
	config.Length = 256_000 // a position each km, from 0.5
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	now := plan.Start.Add(time.Hour)
	for want, adjust := range map[string]func(*api.Query){
		"[0 1 2 3] 59m0s":          func(q *api.Query) { q.To = now.Stamp() - 60_000 },
		"[0 3] 1h0m0s":             func(q *api.Query) { q.Subregions = []int{3, 0, 3} },
		"[1] 1h0m0s":               func(q *api.Query) { q.Subregions, q.Min, q.Max = []int{1}, new(80.0), new(80.0) },
		"[2] 1h0m0s":               func(q *api.Query) { q.KM = &api.KMRange{From: 767.5, To: 767.5} },
		"no subregion -1":          func(q *api.Query) { q.Subregions = []int{1, -1, 2} },
		"no subregion 4":           func(q *api.Query) { q.Subregions = []int{1, 4, 2} },
		"no reading can be within": func(q *api.Query) { q.Above, q.Below = new(80.0), new(80.1) },
		"must be before now":       func(q *api.Query) { q.From = now.Stamp() },
		"must be before to":        func(q *api.Query) { q.To = q.From },
		"not in the roster":        func(q *api.Query) { q.Sensors = api.SensorSet{{1<<32 + 1, 1<<32 + 1}} },
	} {
		q := api.Query{Kind: "pressure", From: plan.Start.Stamp()}
		adjust(&q)
		r, err := Resolve(plan, q, now, now)
		if got := fmt.Sprint(r.Subregions, r.To.Sub(r.From), err); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
