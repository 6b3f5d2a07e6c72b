package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAFloodThatComesLaterThanTheRetentionIsTold(t *testing.T) {
	t.Parallel()
	s := watch(t, `
layout: {subregions: 4, sensors: 60, length: 150}
mobility: {roam: 0}
protocol: {retention: 3m}
values: {floods: [{subregions: 3, at: 30s, for: 60s, rise: 1s, share: 0.9, above: 130}]}
faults: [{what: strand, who: subregion 3, at: 15s, for: 6m}]`).story
	if alarms := s.alarmsAt(9*time.Minute, api.Danger); len(alarms) != 1 || !alarms[0].Late || alarms[0].Level != api.LevelAction {
		t.Errorf("got %+v", alarms)
	}
}

// Three minutes hold about 180 of the readings.
func TestARuleSeesItsWholeWindowThoughTheRetentionIsShorter(t *testing.T) {
	t.Parallel()
	s := watch(t, `
layout: {subregions: 3, sensors: 60, length: 150}
mobility: {roam: 0}
protocol: {retention: 3m}
danger: [{above: 80, count: 350, over: 10m}]
values: {floods: [{subregions: 1, at: 30s, rise: 1s, share: 0.95}]}`).story
	if alarms := s.alarmsAt(9*time.Minute, api.Danger); len(alarms) != 1 {
		t.Errorf("got %+v", alarms)
	}
}
