package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// Only the bands of alarming readings are carried out of an outage. Each of these has its alarm without the outage.
func TestKnownIssueInAWideOutageSomeAlarmsWaitForTheRepair(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		more, fault string
		kind        api.AlarmKind
	}{
		"a rule under the alarm limit": {kind: api.Danger,
			more: "values: {pressure: {mean: 30, spread: 3}, floods: [{subregions: 3, at: 100s, share: 0.6, above: 50}]}\ndanger: [{above: 50, share: 0.4}]"},
		"drowned sensors": {kind: api.Silence, fault: "{what: kill, who: subregion 3, share: 0.8, at: 100s}, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			alarms := func(outage string) int {
				w := watch(t, "layout: {subregions: 7, sensors: 30, length: 80, width: 40}\nmobility: {roam: 15}\n"+tc.more+"\nfaults: ["+tc.fault+outage+"]")
				return len(w.alarmsAt(7*time.Minute, tc.kind))
			}
			if alarms("") == 0 {
				t.Fatal("there is no alarm without the outage")
			}
			known.IssueIf(t, alarms("{what: cut, who: storage 1-5, from: backhaul, at: 40s}") == 0, "there is no alarm after five minutes")
		})
	}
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
