package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// A cut-off primary's custody note rests on one disk, so the sensor must still offer that reading to a backup.
func TestReadingsThatOnlyALostPrimaryHadNotedReachABackup(t *testing.T) {
	t.Parallel()
	// A tower is down for ten minutes, and storage 2 is then destroyed.
	sc, err := scenario.Parse("tower", []byte(`
extends: calm
layout: {subregions: 5, sensors: 30, length: 100}
mobility: {roam: 30}
queries: {rate: 0, watch: 0, census: 0}
faults:
  - {what: cut, who: storage 1, from: backhaul, at: 2m, for: 10m}
  - {what: cut, who: storage 3, from: backhaul, at: 2m, for: 10m}
  - {what: cut, who: storage 2, from: backhaul, at: 2m, for: 11m}
  - {what: wipe, who: storage 2, at: 12m, for: 270m}
`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{RememberAll: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.RunUntil(t.Context(), 45*time.Minute); err != nil {
		t.Fatal(err)
	}
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{2}, From: sim.Start.Add(4 * time.Minute).Stamp(), To: sim.Start.Add(11 * time.Minute).Stamp()})
	if err != nil {
		t.Fatal(err)
	}
	if p := a.Subregions[0]; p.Expected == 0 || p.Delivered < p.Expected*9/10 {
		t.Errorf("%d of the outage's %d readings have arrived", p.Delivered, p.Expected)
	}
}
