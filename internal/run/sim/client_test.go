package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestALostShardCostsOnlyItsOwnSubregions(t *testing.T) {
	t.Parallel()
	s := tell(t, "deployment: {shard_size: 2, replicas: 1}\nfaults: [{what: kill, who: control 1, at: 40s}]")
	s.expect(time.Minute, 0, api.Complete)
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Last: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	var labels []api.Label
	for _, p := range a.Subregions {
		labels = append(labels, p.Label)
	}
	if want := []api.Label{api.Complete, api.Complete, api.Unavailable, api.Unavailable}; a.Label != api.Unavailable || !slices.Equal(labels, want) {
		t.Errorf("%s, with parts %v; want %v", a.Label, labels, want)
	}
}

func TestAnOrderAloneSwitchesASpareOn(t *testing.T) {
	t.Parallel()
	const spare = 200
	s := tell(t, "faults: [{what: enroll, who: sensor 200, order_only: true, at: 20s}, {what: restart, who: sensors 0, at: 70s}]")
	if err := s.RunUntil(t.Context(), 130*time.Second); err != nil {
		t.Fatal(err)
	}
	a, err := s.Ask(t.Context(), api.Query{Kind: s.Plan.Kind(spare).String(), Last: 55 * time.Second})
	if err != nil || !slices.ContainsFunc(a.Readings, func(r api.Reading) bool { return r.Sensor == spare }) {
		t.Errorf("the spare has no row after its process's restart (%v)", err)
	}
}
