package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAnOldSensorsSilenceIsNotChargedToAnAddedSubregion(t *testing.T) {
	t.Parallel()
	s := tell(t, "changes: [{at: 200s, subregions: 7}]\nfaults: [{what: kill, who: sensor 199, at: 10s, for: 3m}]")
	s.runUntil(7 * time.Minute)
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{4}, Last: 10 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	part := a.Subregions[0]
	if part.Delivered == 0 {
		t.Errorf("subregion 4 is %+v", part)
	}
	if home, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{3}, Last: 10 * time.Minute}); err != nil || home.Subregions[0].Silent == 0 {
		t.Errorf("the sensor's own subregion has no silent slot: %v", err)
	}
	for _, gap := range a.Gaps {
		if id := roster.SensorID(gap.Sensor); gap.From < part.Started || !s.Plan.CanBeIn(id, 4) {
			t.Errorf("subregion 4 began at %v, and is %s for a gap from %v to %v of sensor %d, whose territory is %v",
				part.Started, part.Label, gap.From, gap.To, id, s.Plan.Territory(id))
		}
	}
}
