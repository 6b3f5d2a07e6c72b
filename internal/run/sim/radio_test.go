package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestSensorsWithFlatBatteriesAreDeadAndNeverComplete(t *testing.T) {
	t.Parallel()
	sc := small(t, "faults: [{what: restart, who: sensors 0, at: 100s}]")
	// Enough for a minute and a half of listening.
	sc.Protocol.MAC, sc.Radio.Battery.Capacity = roster.AlwaysOn, 18.8*90/3600
	var lastProduced time.Duration
	s := tellWith(t, sc, sim.Options{Truth: sinkFunc(func(e truth.Event) {
		if e.Event == truth.Produced {
			lastProduced = time.Duration(e.Time-sim.Start.Stamp()) * time.Millisecond
		}
	})})
	s.expect(80*time.Second, struck, api.Complete)
	s.expect(4*time.Minute, struck, api.GapsExplained, api.Unavailable)
	if flat := s.Result().FlatBatteries; flat != uint64(s.Plan.Enrolled()) || lastProduced > 92*time.Second {
		t.Errorf("%d batteries ran out, and the last reading was taken at %v", flat, lastProduced)
	}
}

// Late receipts bring resends and couriers, which make the next receipts later.
func TestASuddenDeepFloodDoesNotJamTheAir(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 4}
deployment: {backhaul: storm-cellular}
values: {floods: [{subregions: all, at: 90s, share: 0.999}]}
queries: {rate: 0, watch: 0, census: 0}
`))
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(t.Context(), sc, sim.Options{For: 3 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	if share := result.Busiest.TransmitShare; result.BrokenPromises > 0 || share > 0.007 {
		t.Errorf("%d broken promises, and the busiest sensor sends %.2f%% of the time", result.BrokenPromises, 100*share)
	}
}
