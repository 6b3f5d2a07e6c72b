package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/world/scenario"
)

// The replica starts on a disk and share from before a growth, and first hears two nodes that missed the growth too.
func TestAReplicaFromBeforeAGrowthHasASparesReadingsAndAccusesNobody(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { startReplicaFromBeforeGrowth(t, seed) })
	}
}

func startReplicaFromBeforeGrowth(t *testing.T, seed uint64) {
	const spare = 143 // added to subregion 1, and switched on without an order
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 7, sensors: 20, length: 100, width: 30, spares: 0}
mobility: {roam: 10}
protocol: {period: 10s, transmit_budget: 0.1}
queries: {rate: 0.1, watch: 0, census: 0}
changes: [{at: 40s, spares: 2}]
faults:
- {what: cut, who: storage 5-6, from: backhaul, at: 30s, for: 172s}
- {what: restart, who: sensor 143, at: 110s}
- {what: kill, who: control 0, at: 200s}
- {what: rollback, who: control 1, at: 200s, age: 170s, for: 3s}
- {what: cut, who: storage 0-4, from: backhaul, at: 200s, for: 8s}
`))
	if err != nil {
		t.Fatal(err)
	}
	sc.Seed = seed
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	runUntil := func(at time.Duration) { t.Helper(); must(s.RunUntil(t.Context(), at)) }
	ask := func(control int) (part api.Part, rows int) {
		q := api.Query{Kind: "pressure", Subregions: []int{1}, From: Start.Add(120 * time.Second).Stamp(), To: Start.Add(170 * time.Second).Stamp()}
		s.askAt(s.controls[control], loadgen.Query{Class: loadgen.Varied, Query: q}, func(x *loadgen.Exchange) {
			if x.Answer == nil {
				return
			}
			part = x.Answer.Subregions[0]
			for _, r := range x.Answer.Readings {
				if r.Sensor == spare {
					rows++
				}
			}
		})
		runUntil(s.Elapsed() + time.Second)
		return part, rows
	}
	strike := func(f scenario.Fault, control int) {
		f.Who = scenario.Target{Role: scenario.Control, Index: control}
		s.apply(f)
	}

	// Some 35 KB of other revisions come before the growth, so that telling them all takes a second exchange.
	runUntil(35 * time.Second)
	var rules []api.Rule
	for i := range 98 {
		rules = append(rules, api.Rule{Name: fmt.Sprint("high pressure at the toe, step ", i/7), Threshold: api.Threshold{Above: new(150.0 + float64(i))}, Subregions: fmt.Sprint(i % 7)})
	}
	for range 3 {
		must(s.ApplyRules(rules))
	}
	runUntil(39 * time.Second)
	must(s.root.book.Add(s.controls[0].credentials.book.State().Signed()...)) // as `levee grow` does first

	runUntil(190 * time.Second)
	part, stored := ask(1)
	if part.Label != api.Complete || stored == 0 {
		t.Fatalf("before the rollback the window is %s, with %d readings of the spare", part.Label, stored)
	}

	// The whole machine goes back, with its network.json and keys.
	runUntil(201 * time.Second)
	misled := s.controls[1]
	misled.credentials.shared = s.Plan.Origin()
	runUntil(204 * time.Second)
	for misled.plan.Edition() == 0 && s.Elapsed() < 5*time.Minute {
		runUntil(s.Elapsed() + 200*time.Microsecond)
	}

	// Its restart under the new plan takes 5 s, and the twin is back by then. Nothing is wrong from here on.
	strike(scenario.Fault{What: scenario.Pause}, 1)
	strike(scenario.Fault{What: scenario.Restart}, 0)
	runUntil(s.Elapsed() + 5*time.Second)
	strike(scenario.Fault{What: scenario.Resume}, 1)

	for range 60 {
		switch part, rows := ask(1); {
		case part.Label == api.Complete && rows != stored:
			t.Fatalf("at %v, with every process up, the window is complete with %d of the spare's %d stored readings", s.Elapsed(), rows, stored)
		case part.Label == api.Suspect:
			t.Fatalf("at %v, with no node captured, the window is suspect: %s", s.Elapsed(), part.Reason)
		}
	}
	runUntil(s.Elapsed() + 2*time.Minute)
	if part, rows := ask(1); part.Label != api.Complete || rows != stored {
		t.Fatalf("three minutes after the last fault the window is %s, with %d of the spare's %d stored readings", part.Label, rows, stored)
	}
}
