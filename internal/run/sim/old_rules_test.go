package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestOldSetsOfRulesDoNotKeepAWipedNodeOut(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 4, sensors: 12, length: 100}
deployment: {backhaul: storm-cellular}
queries: {rate: 0.01, watch: 0, census: 0}
faults: [{what: wipe, who: storage 1, at: 10m, for: 2s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	for edit := range 150 {
		s.runUntil(30*time.Second + time.Duration(edit)*3*time.Second)
		var rules []api.Rule
		for i := range 60 {
			rules = append(rules, api.Rule{Name: fmt.Sprint("rule-", i), Subregions: fmt.Sprint(i % 4), Threshold: api.Threshold{Above: new(float64(200 + edit)), Count: 5}})
		}
		if err := s.ApplyRules(rules); err != nil {
			t.Fatal(err)
		}
	}
	s.RevokeSensor(3) // the node must have this, which comes after them all
	s.expect(10*time.Minute+30*time.Second, 1, api.Complete, api.GapsExplained)
}
