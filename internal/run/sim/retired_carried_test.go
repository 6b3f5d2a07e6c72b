package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

// An operator takes the sensors behind an outage for dead, and retires them. Then the water comes.
func TestAFloodIsSeenFromInsideAnOutageThoughItsSensorsWereRetired(t *testing.T) {
	t.Parallel()
	s := calmStory(t, `layout: {subregions: 5, sensors: 60, length: 200}
queries: {rate: 1}
values: {floods: [{subregions: 1, at: 2m, share: 0.9}]}
faults:
  - {what: power-loss, who: storage 0-3, at: 40s}
  - {what: retire, who: subregion 0, share: 1, order_only: true, at: 45s}
  - {what: retire, who: subregion 1, share: 1, order_only: true, at: 45s}
  - {what: retire, who: subregion 2, share: 1, order_only: true, at: 45s}`)
	if alarms := s.alarmsAt(3*time.Minute, api.Danger); len(alarms) != 1 {
		t.Errorf("got %+v", alarms)
	}
	for range s.Plan.Replicas {
		a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Above: new(80.0), Subregions: []int{1}, Last: time.Minute})
		if err != nil || a.Subregions[0].WitnessedOnly < 10 {
			t.Errorf("got %+v, %v", a, err)
		}
	}
}
