package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// thinFlood is over before an outage ends, and too low to be carried. A third of its sensors are dead, so a window that needs a share is put off.
func thinFlood(t *testing.T, rules string) story {
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 12, sensors: 24, length: 100, width: 30}
mobility: {min_speed: 0, max_speed: 0}
protocol: {period: 10s, transmit_budget: 0.3, pressure: {high: 140}}
danger: [`+rules+`]
values: {pressure: {mean: 40, spread: 3}, floods: [{subregions: 4, at: 40s, for: 30s, rise: 1s, share: 0.99}]}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: kill, who: subregion 4, share: 0.33, at: 22s}, {what: cut, who: storage 2-6, from: backhaul, at: 22s, for: 140s}]`))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

// exportable returns the levels of the dangers that an export of the flood would have, at each second from which it would be called whole.
func (s story) exportable() (from time.Duration, levels []string) {
	for at := 163 * time.Second; at < 10*time.Minute; at += time.Second {
		alarms := s.alarmsAt(at, api.Danger)
		if j := s.JudgedAt(0, 4, 100*time.Second); !j.Unread && !j.Waiting && j.Behind == 0 && len(alarms) > 0 {
			if levels = append(levels, fmt.Sprint(alarms[0].Level)); from == 0 {
				from = at
			}
		}
	}
	return from, slices.Compact(levels)
}

func TestNoExportIsWholeWhileAPutOffWindowHasAGraverDanger(t *testing.T) {
	t.Parallel()
	s := thinFlood(t, "{name: wet, above: 80, count: 4, over: 20s, level: warning}, {name: flood, above: 80, share: 0.8, count: 8, over: 20s, level: action}")
	if from, levels := s.exportable(); !slices.Equal(levels, []string{"action"}) {
		t.Errorf("from %v on, exports have the levels %v", from, levels)
	}
}

func TestAPutOffWindowThatAddsNothingHoldsNoExportUp(t *testing.T) {
	t.Parallel()
	const wet = "{name: wet, above: 80, count: 4, over: 20s, level: action}"
	alone, _ := thinFlood(t, wet).exportable()
	both, _ := thinFlood(t, wet+", {name: flood, above: 80, share: 0.8, count: 8, over: 20s, level: warning}").exportable()
	if alone == 0 || both != alone {
		t.Errorf("an export is whole from %v, and from %v with a lesser rule whose windows are put off", alone, both)
	}
}

// The put-off windows outlast a restart, but not the knowledge that they add nothing. A lossy flood delays their next look.
func TestKnownIssueARestartMakesIdlePutOffWindowsUnjudged(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 2, sensors: 100}
radio: {loss: 0.25, report_loss: 0.12}
values: {floods: [{subregions: 0-1, at: 5s, rise: 30s, share: 0.8}]}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: kill, who: subregion 0-1, share: 0.2, at: 40s}, {what: kill, who: control 0, at: 300s, for: 1s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	waiting := func(replica int) bool { return s.JudgedAt(replica, 0, 200*time.Second).Waiting }
	s.runUntil(298 * time.Second)
	if waiting(0) {
		t.Fatal("the flood is unjudged before the restart")
	}
	s.runUntil(328 * time.Second)
	if waiting(1) {
		t.Fatal("the flood is unjudged at the replica that never stopped")
	}
	known.IssueIf(t, waiting(0), "27 s after its restart, a replica calls unjudged what it had judged before")
}
