package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

// sparseEnd is a thin levee whose last node dies at 2 minutes. All of that subregion then hangs on one chain of sensors.
func sparseEnd(t *testing.T, seed int, moreFaults string) story {
	return watch(t, fmt.Sprintf(`
seed: %d
layout: {subregions: 5, sensors: 12, length: 120, width: 40}
mobility: {max_speed: 0.6, min_speed: 0.1, roam: 100}
deployment: {replicas: 1}
faults: [{what: kill, who: storage 4, at: 2m}%s]`, seed, moreFaults)).story
}

func TestABreakBehindADeadEndNodeDrownsNobody(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{2, 3} {
		if silence := sparseEnd(t, seed, "").alarmsAt(time.Hour, api.Silence); len(silence) > 0 {
			t.Errorf("seed %d: got %+v", seed, silence)
		}
	}
}

func TestSensorsThatDrownBehindADeadEndNodeAlarm(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.6, 1} {
		for seed := range 3 {
			s := sparseEnd(t, seed+1, fmt.Sprintf(", {what: kill, who: subregion 4, share: %v, at: 5m}", share))
			if alarms := s.alarmsAt(15*time.Minute+30*time.Second, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, 4) {
				t.Errorf("seed %d, with %v drowned: got %+v", seed+1, share, alarms)
			}
		}
	}
}
