package sim

import (
	"testing"
	"time"

	"example.com/levee/internal/world/scenario"
)

// A real command would have started no new shard, so that cannot take the second growth.
func TestAGrowthOnTopOfOneThatNobodyTookIsUntakenToo(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
layout: {subregions: 4, sensors: 20, length: 100}
deployment: {shard_size: 4, replicas: 1}
queries: {rate: 0.1}
changes: [{at: 20s, subregions: 7}, {at: 50s, subregions: 9}]
faults: [{what: kill, who: control 0, at: 10s, for: 80s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, at := range []time.Duration{80 * time.Second, 120 * time.Second} {
		if err := s.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		if known := len(s.controls[1].credentials.book.State().Amendments); known != 2 || s.taken(2) != s.controls[0].running {
			t.Errorf("at %v the added process has %d editions, and the second is taken: %v", at, known, s.taken(2))
		}
	}
}

func TestAGrowthThatOnlyACutOffProcessHasIsUntaken(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
layout: {subregions: 4, sensors: 20, length: 100}
queries: {rate: 0.1}
changes: [{at: 20s, subregions: 7}]
faults: [{what: kill, who: control 0, at: 10s}, {what: cut, who: control 1, direction: in, at: 19s, for: 30s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for _, at := range []time.Duration{40 * time.Second, time.Minute} {
		if err := s.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		if known := len(s.controls[1].credentials.book.State().Amendments); known != 1 || s.taken(1) != (at == time.Minute) {
			t.Errorf("at %v the process has %d editions, and the growth is taken: %v", at, known, s.taken(1))
		}
	}
}
