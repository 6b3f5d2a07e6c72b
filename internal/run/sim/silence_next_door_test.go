package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestASmallClusterBesideAnOutageAlarmsWithinFiveMinutes(t *testing.T) {
	t.Parallel()
	const due = 55*time.Second + 5*time.Minute + 3*time.Second
	s := outage(t, "{what: cut, who: storage 0-1, from: backhaul, at: 35s}, {what: kill, who: storage 2, at: 35s, for: 20s}, "+
		"{what: kill, who: subregion 2, share: 0.2, at: 45s}")
	if len(s.asking(due, api.Silence)) == 0 {
		t.Error("no alarm five minutes after their node's return")
	}
}

func TestADrowningAtANodeWithNoBackupAlarms(t *testing.T) {
	t.Parallel()
	for share, within := range map[float64]time.Duration{0.6: 2 * time.Minute, 0.1: 6 * time.Minute} {
		s := watch(t, fmt.Sprintf(`
layout: {subregions: 7, sensors: 100, length: 250}
mobility: {roam: 0}
deployment: {replicas: 1}
faults:
  - {what: kill, who: storage 2, at: 35s}
  - {what: kill, who: storage 4, at: 35s}
  - {what: kill, who: subregion 3, share: %v, at: 7m}`, share)).story
		if early := s.alarmsAt(7*time.Minute, api.Silence); len(early) > 0 {
			t.Errorf("with nobody drowned: %+v", early)
		}
		if alarms := s.alarmsAt(7*time.Minute+within, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, 3) {
			t.Errorf("with %v drowned: %+v", share, alarms)
		}
	}
}
