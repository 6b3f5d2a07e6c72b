package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestStreamsKeepThePromisesAcrossShardsAndFaults(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 4, Set: []string{
		"deployment.shard_size=2", "queries.rate=0", "queries.streams=3",
		"values.floods=[{subregions: 0-3, at: 20s, speed: 50, rise: 20s, share: 0.33}]",
		"faults=[{what: kill, who: control 0, at: 70s, for: 10s}, {what: kill, who: storage 2, at: 90s, for: 10s}]",
	}})
	if err != nil {
		t.Fatal(err)
	}
	r, err := sim.Run(t.Context(), sc, sim.Options{For: 150 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	streams, surface := &r.Streams, &r.StreamSurface.All
	if r.BrokenPromises > 0 || streams.Held != 4 || streams.Breaks == 0 || len(streams.Errors) > 0 || streams.Labels[api.Unavailable] == 0 {
		t.Errorf("%v", r)
	}
	// These are virtual times. Without pushes, half the readings would wait a further 250 ms for a label.
	if surface.Count() == 0 || surface.Quantile(0.5) > r.Surface.All.Quantile(0.5)+20*time.Millisecond || streams.Spacing.Quantile(1) > time.Second {
		t.Errorf("%v", r)
	}
}

// At each label, a stream has what an ordinary query would have got. Beyond the watermark it may have more, and so it may of a shard that did not answer.
func TestAStreamEqualsThePlainAnswerAtEachLabel(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 6, sensors: 40, length: 150}
deployment: {shard_size: 2}
queries: {rate: 0, census: 0, watch: 1, streams: 2}
values: {floods: [{subregions: all, at: 10s, rise: 10s, share: 0.8}]}
attackers: [{kind: contradict, subregions: 3, at: 40s, sensors: 10, budget: 1}]
faults:
  - {what: cut, who: storage 0-1, from: control, at: 50s, for: 50s}
  - {what: kill, who: control 2, at: 70s, for: 20s}
  - {what: kill, who: control 4, at: 120s, for: 40s}
  - {what: kill, who: control 5, at: 120s, for: 40s}`))
	if err != nil {
		t.Fatal(err)
	}
	holdStreamsToPlainAnswers(t, sc, "a row", "a late reading", "a second version", "a row of a shard that did not answer")
}

// Shards of eight subregions have sensors that are theirs alone, whose gaps go between processes as sheets.
func TestAStreamEqualsThePlainAnswerInAFloodedOutage(t *testing.T) {
	t.Parallel()
	for seed := range 2 {
		sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: storm
seed: %d
layout: {subregions: 16, sensors: 40, length: 150}
deployment: {shard_size: 8}
queries: {rate: 0, census: 0, watch: 1, streams: 1}
values: {floods: [{subregions: all, at: 10s, rise: 10s, share: 0.8}]}
faults:
  - {what: cut, who: storage 2-4, from: control, at: 20s, for: 140s}
  - {what: cut, who: storage 7-11, from: control, at: 40s, for: 130s}
  - {what: kill, who: control 0, at: 100s, for: 20s}
  - {what: kill, who: control 3, at: 130s, for: 20s}`, 1+seed))
		if err != nil {
			t.Fatal(err)
		}
		holdStreamsToPlainAnswers(t, sc, "a row", "a late reading", "hundreds of gaps")
	}
}

// holdStreamsToPlainAnswers also requires that some stream has had each of some things.
func holdStreamsToPlainAnswers(t *testing.T, sc *scenario.Scenario, things ...string) {
	sums, seen := map[string]*api.Answer{}, map[string]int{}
	streamed := func(e *loadgen.Streamed) {
		if sums[e.Name] == nil {
			sums[e.Name] = new(api.Answer)
		}
		if err := sums[e.Name].Apply(e.Event); e.Error == "" && err != nil {
			t.Fatal(err)
		}
		if c := e.Event.Change; c != nil && slices.ContainsFunc(c.Readings, func(r api.Reading) bool { return r.Time <= sums[e.Name].Watermark }) {
			seen["a late reading"]++
		}
	}
	labelled := func(name string, answer *api.Answer) {
		sum, plain := sums[name], new(api.Answer)
		_ = plain.Apply(api.Event{Answer: answer}) // it puts the entries in order
		part := func(subregion int) api.Part { return plain.Subregions[subregion-plain.Subregions[0].Subregion] }
		c := plain.ChangeTo(sum)
		unexplained := slices.DeleteFunc(c.Readings, func(r api.Reading) bool {
			seen["a row of a shard that did not answer"] += count(query.Unanswered(part(r.Subregion)))
			return r.Time > sum.Watermark || query.Unanswered(part(r.Subregion))
		})
		if len(unexplained)+len(c.Gone.Readings)+len(c.Gaps)+len(c.Gone.Gaps) > 0 || sum.Label != plain.Label || sum.From != plain.From {
			t.Fatalf("at %v, %s is %s and not %s, lacks %+v, and has %+v and %+v too many", plain.To, name, sum.Label, plain.Label, c.Gone, unexplained, c.Gaps)
		}
		seen["hundreds of gaps"] += count(len(plain.Gaps) > 500)
		seen["a row"] += len(plain.Readings)
		seen["a second version"] += count(strings.Contains(part(3).Reason, "two versions"))
	}
	r, err := sim.Run(t.Context(), sc, sim.Options{For: 200 * time.Second, Streamed: streamed, Labelled: labelled})
	if err != nil || r.BrokenPromises > 0 {
		t.Fatal(r, err)
	}
	for _, what := range things {
		if seen[what] == 0 {
			t.Errorf("no stream had %s", what)
		}
	}
}

func count(happened bool) int {
	if happened {
		return 1
	}
	return 0
}

// The shard reads its backlog before it serves, by which time the window has passed some of that.
func TestWhatTheWindowPassesWhileAShardIsDownIsNamedAsMissed(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 4, sensors: 40, length: 150}
deployment: {shard_size: 2}
queries: {rate: 0, census: 0, watch: 1}
values: {floods: [{subregions: all, at: 10s, rise: 10s, share: 0.8}]}
faults: [{what: kill, who: control 2, at: 40s, for: 150s}, {what: kill, who: control 3, at: 40s, for: 150s}]`))
	if err != nil {
		t.Fatal(err)
	}
	run := func(streamed func(*loadgen.Streamed)) *sim.Result {
		r, err := sim.Run(t.Context(), sc, sim.Options{For: 240 * time.Second, Streamed: streamed})
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	if r := run(nil); r.BrokenPromises > 0 {
		t.Errorf("%v", r)
	}
	// The checker must notice if the labels do not say so.
	r := run(func(e *loadgen.Streamed) {
		if e.Event.Label != nil {
			e.Event.Label.Missed = nil
		}
	})
	if !strings.Contains(r.Details(), "named as missed") {
		t.Errorf("without missed: %v", r)
	}
}

func TestAStreamGetsWhatArrivesAfterItsWindowHasPassed(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 40, length: 150}
protocol: {witnesses: 0}
queries: {rate: 0, census: 0, watch: 1}
values: {floods: [{subregions: 1, at: 60s, for: 30s, share: 0.5}]}
faults: [{what: cut, who: storage 0-2, from: control, at: 50s, for: 3m}]`))
	if err != nil {
		t.Fatal(err)
	}
	var missed *api.Missed
	r, err := sim.Run(t.Context(), sc, sim.Options{For: 8 * time.Minute, Streamed: func(e *loadgen.Streamed) {
		if e.Event.Label != nil {
			missed = missed.Join(e.Event.Label.Missed)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if down := &r.StreamSurface.NodeDown; r.BrokenPromises > 0 || down.Count() < 5 || down.Quantile(1) == check.Infinite {
		t.Errorf("%v", r)
	}
	if missed == nil || len(missed.Subregions) != 3 || missed.From > sim.Start.Add(50*time.Second).Stamp() || missed.To < sim.Start.Add(110*time.Second).Stamp() {
		t.Errorf("it was told to query %+v", missed)
	}
}
