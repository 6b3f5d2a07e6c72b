package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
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
