package sim_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestANetworkWithAPastAnswersForItAndGoesOnWithoutAGapOrAnAlarm(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 4, Past: new(30*time.Hour + 7*time.Minute + 11*time.Second), Set: []string{
		"layout.sensors=30", "layout.length=100", "mobility.roam=80", "shard_size=2", "past.lost=0.002", "past.deaths=5", "past.alarms=40", "past.outages=2",
		"queries.rate=2", "queries.example=0.3", "queries.max_window=31h", "faults+={what: corrupt, who: storage 1, at: 150s, for: 5s}",
		"values.floods+={subregions: 2, at: 2m, share: 0.9}"}})
	if err != nil {
		t.Fatal(err)
	}
	var seen loadgen.Observation
	var long *loadgen.Exchange
	s, err := sim.New(sc, sim.Options{Observation: func(o loadgen.Observation) { seen = o }, Exchange: func(x *loadgen.Exchange) {
		if a := x.Answer; a != nil && a.Label == api.GapsExplained && len(a.Readings) > 0 && max(a.Readings[0].Time, a.Gaps[0].To) < sim.Start.Add(-time.Hour).Stamp() {
			long = new(*x)
			long.Answer = &api.Answer{Label: a.Label, Watermark: a.Watermark, From: a.From, To: a.To,
				Subregions: slices.Clone(a.Subregions), Gaps: slices.Clone(a.Gaps), Pending: slices.Clone(a.Pending), Readings: slices.Clone(a.Readings)}
		} else if a != nil && a.Label == api.GapsExplained && x.Query.Class == loadgen.Example && a.To < sim.Start.Add(2*time.Minute).Stamp() {
			t.Errorf("the past does not join the present: %+v", a.Gaps[0])
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Checker().Record(truth.Event{Event: truth.Repair, Who: truth.Cluster, At: sim.Start.Stamp()}) // as a cluster's start does
	if err := s.RunUntil(t.Context(), 2*time.Minute); err != nil {
		t.Fatal(err)
	}
	const alarms = 40 + 2 + 1
	if len(seen.Alarms) != alarms || len(seen.Actions) != alarms || slices.ContainsFunc(seen.Alarms, func(a api.Alarm) bool { return a.Closed == nil || a.Acknowledged == nil }) {
		t.Errorf("%d alarms and %d actions, want %d, all acknowledged and closed: %+v", len(seen.Alarms), len(seen.Actions), alarms, seen.Alarms)
	}
	if err := s.RunUntil(t.Context(), 4*time.Minute); err != nil {
		t.Fatal(err)
	}
	if r := s.Result(); r.BrokenPromises > 0 || r.Unchecked > 0 || r.HealthyComplete.Of == 0 || r.Alarms[api.Danger] != 1 || long == nil {
		t.Fatalf("want no broken promise, the scenario's flood after the past, and an answer with old gaps:\n%v", r)
	}

	for name, spoil := range map[string]func(*api.Answer){
		"nothing":        func(*api.Answer) {},
		"a missing row":  func(a *api.Answer) { a.Readings = a.Readings[1:] },
		"a wrong value":  func(a *api.Answer) { a.Readings[0].Value += 0.1 },
		"a repeated row": func(a *api.Answer) { a.Readings = slices.Insert(a.Readings, 0, a.Readings[0]) },
		"a wrong gap": func(a *api.Answer) {
			r := a.Readings[0]
			a.Gaps[0].Sensor, a.Gaps[0].From, a.Gaps[0].To = r.Sensor, r.Time, r.Time
		},
	} {
		x, a, before := *long, *long.Answer, s.Result().BrokenPromises
		a.Readings, a.Gaps, x.Answer = slices.Clone(a.Readings), slices.Clone(a.Gaps), &a
		spoil(&a)
		if s.Checker().Exchange(&x); (s.Result().BrokenPromises == before) != (name == "nothing") {
			t.Errorf("the checker misjudges %s in the past", name)
		}
	}
}

func TestAnInterruptEndsTheMakingOfAPast(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 2, Past: new(3 * time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := sim.Begin(ctx, sc, sim.Options{}); !errors.Is(err, context.Canceled) {
		t.Errorf("the past was made all the same: %v", err)
	}
}
