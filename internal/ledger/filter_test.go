package ledger

import (
	"fmt"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestPositionsAndFilters(t *testing.T) {
	config := roster.DefaultConfig(1e15, 2)
	config.Sensors, config.TopSpeed = []int{8, 1}, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	reading := func(id roster.SensorID, p roster.Period, x uint8) *report.Report {
		return &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: p}, X: x, Value: 900, HasReading: true}}
	}
	// In the second period 1 has moved, 3 is only witnessed, and 5 is silent. 7 is never heard.
	l.Enter([]Verified{{Report: reading(1, 0, 0)}, {Report: reading(3, 0, 128)}, {Report: reading(5, 0, 255)},
		{Report: reading(1, 1, 51), Witnessed: []report.Claim{reading(3, 1, 0).Claim(plan)}}})

	for _, c := range []struct {
		filter query.Filter
		want   string
	}{
		{query.Filter{}, "gaps-explained 1/4: 1@0.101 gap 5@0.499 gap 7 gap 3@0.251"},
		{query.Filter{Sensors: api.SensorSet{{0, 2}}}, "complete 1/1: 1@0.101"},
		{query.Filter{Sensors: api.SensorSet{{3, 3}, {5, 5}}}, "gaps-explained 0/2: gap 5@0.499 gap 3@0.251"},
		// Where a sensor was last known rules no gap out.
		{query.Filter{KM: &api.KMRange{From: 0.101, To: 0.11}}, "gaps-explained 1/4: 1@0.101 gap 5@0.499 gap 7 gap 3@0.251"},
		{query.Filter{KM: &api.KMRange{From: 0, To: 0.1}}, "gaps-explained 0/3: gap 5@0.499 gap 7 gap 3@0.251"},
	} {
		end := plan.PeriodStart(2) - 1
		a := &api.Answer{Label: api.Complete}
		l.AppendPart(a, query.Query{Values: roster.AllValues, Filter: c.filter, From: plan.PeriodStart(1) - 1, To: end, Watermark: end}, 0, Standing{Facts: availability.Sound()})
		got := []string{fmt.Sprintf("%s %d/%d:", a.Label, a.Subregions[0].Delivered, a.Subregions[0].Expected)}
		for _, r := range a.Readings {
			got = append(got, fmt.Sprint(r.Sensor, "@", r.KM))
		}
		for _, g := range a.Gaps {
			got = append(got, fmt.Sprint("gap ", g.Sensor))
			if g.KM != nil {
				got[len(got)-1] += fmt.Sprint("@", *g.KM)
			}
		}
		if text := strings.Join(got, " "); text != c.want {
			t.Errorf("%+v: got %s, want %s", c.filter, text, c.want)
		}
	}
}
