package sim_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// small returns four short subregions in a storm, in which one pressure reading
// in five is alarming, with more settings in YAML.
func small(t *testing.T, more string) *scenario.Scenario {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 4, sensors: 50, length: 200}
mobility: {roam: 60}
values: {pressure: {mean: 69}}
queries: {rate: 1, watch: 1, census: 1}
`+more))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

type sinkFunc func(truth.Event)

func (f sinkFunc) Record(e truth.Event) { f(e) }

// fingerprint covers every truth event, every answer, stream and list of alarms, and the figures.
func fingerprint(t *testing.T, sc *scenario.Scenario, o sim.Options) uint64 {
	t.Helper()
	sum := fnv.New64a()
	note := func(v any) {
		if err := json.NewEncoder(sum).Encode(v); err != nil {
			t.Fatal(err)
		}
	}
	o.For, o.Truth = 100*time.Second, sinkFunc(func(e truth.Event) { fmt.Fprint(sum, e) })
	o.Exchange = func(x *loadgen.Exchange) { note(x.Answer) }
	o.Streamed = func(e *loadgen.Streamed) { note(e.Event) }
	o.Observation = func(seen loadgen.Observation) { note(seen) }
	result, err := sim.Run(t.Context(), sc, o)
	if err != nil {
		t.Fatal(err)
	}
	if result.BrokenPromises > 0 || result.Rows == 0 {
		t.Fatal(result)
	}
	note(result)
	return sum.Sum64()
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	t.Parallel()
	sc := small(t, `
deployment: {shard_size: 2}
attackers:
  - {kind: masking, subregions: 0, at: 10s}
  - {kind: hide, subregions: 3, at: 10s}
faults:
  - {what: power-loss, who: storage 1, at: 30s, for: 20s}
  - {what: wipe, who: control 0, at: 40s, for: 5s}
  - {what: strand, who: subregion 2, share: 0.3, at: 20s, for: 40s}
`)
	first := fingerprint(t, sc, sim.Options{})
	if fingerprint(t, sc, sim.Options{}) != first {
		t.Error("two runs of one seed differ")
	}
	if fingerprint(t, sc, sim.Options{Encode: true}) != first {
		t.Error("passing messages through the wire format changes the run")
	}
	if sc.Seed++; fingerprint(t, sc, sim.Options{}) == first {
		t.Error("another seed gives the same run")
	}
}

func TestSeedsSideBySideEqualSeedsAlone(t *testing.T) {
	t.Parallel()
	sc, o := small(t, "seed: 7"), sim.Options{For: 90 * time.Second}
	together, err := sim.Seeds(t.Context(), sc, o, 2, 2)
	if err != nil {
		t.Fatal(err)
	}
	sc.Seed = 8
	alone, err := sim.Run(t.Context(), sc, o)
	if err != nil {
		t.Fatal(err)
	}
	if together[1].String() != alone.String() {
		t.Errorf("side by side:\n%v\nalone:\n%v", together[1], alone)
	}

	text, err := json.Marshal(sim.Merged(together))
	if err != nil {
		t.Fatal(err)
	}
	var promised struct {
		Broken  *int `json:"broken_promises"`
		Alarms  *int `json:"misbehaviour_alarms"`
		Answers int  `json:"answers"`
		Busiest struct {
			Bytes int     `json:"bytes"`
			Share float64 `json:"transmit_share"`
		} `json:"busiest_sensor"`
	}
	err = json.Unmarshal(text, &promised)
	if err != nil || promised.Broken == nil || promised.Alarms == nil || promised.Busiest.Bytes == 0 || promised.Busiest.Share == 0 ||
		promised.Answers != together[0].Answers+together[1].Answers {
		t.Errorf("%v: the JSON lacks a promised field: %s", err, text)
	}
}

func TestAFaultOfNoProcessIsRefused(t *testing.T) {
	_, err := sim.New(small(t, "faults: [{what: kill, who: radio 1, at: 1s}]"), sim.Options{})
	if err == nil || !strings.Contains(err.Error(), "the last is radio 0") {
		t.Errorf("got %v", err)
	}
}

func TestARunCanBeCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := sim.Run(ctx, small(t, ""), sim.Options{For: 1000 * time.Hour, Progress: func(time.Duration) { cancel() }})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAPanicNamesItsSeed(t *testing.T) {
	_, err := sim.Run(t.Context(), small(t, "seed: 41"), sim.Options{Truth: sinkFunc(func(truth.Event) { panic("planted") })})
	if !errors.Is(err, sim.ErrPanic) || !strings.Contains(err.Error(), "seed 41") {
		t.Errorf("got %v", err)
	}
}
