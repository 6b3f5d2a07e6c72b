package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// Only the bands of alarming readings are carried out of an outage.
func TestKnownIssueInAWideOutageARuleUnderTheAlarmLimitWaitsForTheRepair(t *testing.T) {
	t.Parallel()
	alarms := func(outage string) int {
		w := watch(t, `layout: {subregions: 7, sensors: 30, length: 80, width: 40}
mobility: {roam: 15}
values: {pressure: {mean: 30, spread: 3}, floods: [{subregions: 3, at: 100s, share: 0.6, above: 50}]}
danger: [{above: 50, share: 0.4}]
faults: [`+outage+"]")
		return len(w.alarmsAt(7*time.Minute, api.Danger))
	}
	if alarms("") == 0 {
		t.Fatal("there is no alarm without the outage")
	}
	known.IssueIf(t, alarms("{what: cut, who: storage 1-5, from: backhaul, at: 40s}") == 0, "there is no alarm after five minutes")
}

// The chain of sensors is seldom whole.
func TestKnownIssueAlarmingReadingsStayInAnOutageWhereSensorsAreFew(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 5, sensors: 15, length: 500}
values: {floods: [{subregions: 0, at: 2m, share: 0.8}]}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 1m}]`)
	w.runUntil(15 * time.Minute)
	lacking, all := w.unshown(3*time.Minute, 5*time.Minute, true, alarming)
	known.IssueIf(t, lacking*100 > all, fmt.Sprintf("%d of %d alarming readings are not shown after ten minutes", lacking, all))
}

// Sensors that are so few call no roll.
func TestKnownIssueADrowningInAThinOutageWaitsForTheRepair(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 5, sensors: 30, length: 200}
faults: [{what: cut, who: storage 1-3, from: backhaul, at: 40s}, {what: kill, who: subregion 2, share: 0.5, at: 100s}]`)
	known.IssueIf(t, len(w.alarmsAt(8*time.Minute, api.Silence)) == 0, "half of the sensors have drowned, with no alarm in over six minutes")
}
