package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestRetiredSensorsMuteNoDrowningBehindADeadNode(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.4, 0.7} {
		s := watch(t, fmt.Sprintf(`
layout: {subregions: 5, sensors: 60, length: 150, width: 40}
mobility: {roam: 0}
deployment: {replicas: 1}
faults:
  - {what: retire, who: subregion 2, share: %v, at: 1m}
  - {what: kill, who: storage 2, at: 3m}
  - {what: kill, who: subregion 2, at: 7m}`, share)).story
		if early := s.alarmsAt(7*time.Minute, api.Silence); len(early) > 0 {
			t.Errorf("with %v retired and nobody drowned: %+v", share, early)
		}
		if alarms := s.alarmsAt(7*time.Minute+80*time.Second, api.Silence); len(alarms) != 1 {
			t.Errorf("with %v retired and the rest drowned: %+v", share, alarms)
		}
	}
}

// A third of the subregion's own have walked next door by then, and visitors have come in.
func TestMostOfThoseBehindADeadNodeDrowningAlarmsAtOnce(t *testing.T) {
	for _, seed := range []int{66977, 1, 2, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := watch(t, fmt.Sprintf(`
seed: %d
layout: {subregions: 8, sensors: 100}
deployment: {replicas: 1}
faults:
  - {what: kill, who: storage 6, at: 170s}
  - {what: kill, who: subregion 6, share: 0.9, at: 3m}`, seed)).story
			if alarms := s.alarmsAt(3*time.Minute+80*time.Second, api.Silence); !slices.ContainsFunc(alarms, func(a api.Alarm) bool { return slices.Contains(a.Subregions, 6) }) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

func TestSensorsThatDiedBeforeAnOutageThinNoShare(t *testing.T) {
	t.Parallel()
	for flooded, want := range map[float64]bool{0.95: true, 0.25: false} {
		s := watch(t, fmt.Sprintf(`
layout: {subregions: 7, sensors: 100, length: 100, width: 40}
mobility: {roam: 0}
deployment: {replicas: 1}
danger: [{above: 80, share: 0.6, count: 10}]
values: {floods: [{subregions: 3, at: 6m, rise: 5s, share: %v}]}
faults: [{what: kill, who: subregion 3, share: 0.6, at: 1m}, {what: kill, who: storage 1-5, at: 5m}]`, flooded)).story
		if alarms := s.alarmsAt(10*time.Minute, api.Danger); (len(alarms) > 0) != want {
			t.Errorf("with %v of the living flooded: %+v", flooded, alarms)
		}
	}
}

// By the time they are lost, many of a subregion's own are next door, and visitors have taken their place.
func TestLostSensorsThatHadRoamedThinNoShare(t *testing.T) {
	for name, c := range map[string]struct{ what, who, more string }{
		"dead next door too": {"kill", "2-4", ""},
		"dead only there":    {"kill", "3", ""},
		"retired only there": {"retire", "3", ""},
		"and a restart":      {"kill", "2-4", ", {what: kill, who: control 0, at: 8m, for: 5s}"},
	} {
		for flooded, want := range map[float64]bool{0.95: true, 0.25: false} {
			t.Run(fmt.Sprint(name, " ", flooded), func(t *testing.T) {
				t.Parallel()
				s := watch(t, fmt.Sprintf(`
layout: {subregions: 7, sensors: 100, length: 200, width: 40}
mobility: {roam: 160}
deployment: {replicas: 1}
danger: [{above: 80, share: 0.6, count: 10}]
values: {floods: [{subregions: 3, at: 8m30s, rise: 5s, share: %v}]}
faults: [{what: %s, who: subregion %s, share: 0.6, at: 5m}, {what: kill, who: storage 2-4, at: 7m30s}%s]`, flooded, c.what, c.who, c.more)).story
				if alarms := s.alarmsAt(12*time.Minute, api.Danger); (len(alarms) > 0) != want {
					t.Errorf("got %+v", alarms)
				}
			})
		}
	}
}

// So few are left that their path is not clear, and the silence alarm calls most of the dead unheard.
func TestTheDeadOfAThinnedLeveeKeepNoOutagesFloodFromAction(t *testing.T) {
	t.Parallel()
	s := watch(t, `
seed: 1
layout: {subregions: 7, sensors: 200, length: 500}
mobility: {roam: 400}
deployment: {replicas: 1}
values: {floods: [{subregions: 3, at: 500s, rise: 1s, share: 0.3}]}
faults:
  - {what: kill, who: subregion 2-4, share: 0.7, at: 330s}
  - {what: cut, from: backhaul, who: storage 3, at: 480s}
  - {what: cut, from: backhaul, who: storage 2-4, at: 490s}`).story
	if alarms := s.alarmsAt(680*time.Second, api.Danger); len(alarms) != 1 || alarms[0].Level != api.LevelAction {
		t.Errorf("got %+v", alarms)
	}
}

// Near a dead node, worn relays could account for a silence for five minutes.
func TestTheDrownedNearADeadNodeKeepNoOutagesFloodFromAction(t *testing.T) {
	t.Parallel()
	s := watch(t, `
seed: 1
layout: {subregions: 8, sensors: 200, length: 500}
mobility: {roam: 400}
deployment: {replicas: 1}
values: {floods: [{subregions: 3, at: 230s, rise: 1s, share: 0.3}]}
faults:
  - {what: kill, who: storage 5, at: 30s}
  - {what: kill, who: subregion 2-4, share: 0.7, at: 60s}
  - {what: cut, from: backhaul, who: storage 2-4, at: 210s}`).story
	if alarms := s.alarmsAt(430*time.Second, api.Danger); len(alarms) != 1 || alarms[0].Level != api.LevelAction {
		t.Errorf("got %+v", alarms)
	}
}

func TestThoseThatDiedWithinARulesWindowThinNoShareInAnOutage(t *testing.T) {
	t.Parallel()
	for flooded, want := range map[float64]bool{0.9: true, 0.2: false} {
		s := watch(t, fmt.Sprintf(`
layout: {subregions: 7, sensors: 100, length: 200}
mobility: {roam: 0}
deployment: {replicas: 1}
danger: [{above: 80, share: 0.2, count: 10, over: 10m}]
values: {floods: [{subregions: 3, at: 170s, rise: 1s, share: %v}]}
faults:
  - {what: kill, who: subregion 2-4, share: 0.7, at: 35s}
  - {what: cut, from: backhaul, who: storage 2-4, at: 160s}`, flooded)).story
		if alarms := s.alarmsAt(6*time.Minute, api.Danger); (len(alarms) == 1) != want {
			t.Errorf("with %v flooded: %+v", flooded, alarms)
		}
	}
}

func TestACutOfTheRadioMakesNoSeepCallForAction(t *testing.T) {
	t.Parallel()
	s := watch(t, `
seed: 1
layout: {subregions: 7, sensors: 200, length: 500}
mobility: {roam: 400}
deployment: {replicas: 1}
values: {floods: [{subregions: 3, at: 150s, rise: 1s, share: 0.12}]}
faults: [{what: cut, from: radio, who: storage 2-4, at: 40s, for: 8m}]`).story
	for at := 4 * time.Minute; at <= 11*time.Minute; at += 30 * time.Second {
		if alarms := s.alarmsAt(at, api.Danger); len(alarms) != 1 || alarms[0].Level != api.LevelWarning {
			t.Fatalf("at %v: %+v", at, alarms)
		}
	}
}

func TestACutOfTheRadioHidesNoneOfTheDeadFromAnOutagesFlood(t *testing.T) {
	for name, faults := range map[string]string{
		"a short one just after the drowning": "{what: cut, from: radio, who: storage 3, at: 70s, for: 35s}, {what: cut, from: backhaul, who: storage 2-4, at: 220s}",
		"a longer one":                        "{what: cut, from: radio, who: storage 3, at: 70s, for: 80s}, {what: cut, from: backhaul, who: storage 2-4, at: 220s}",
		"a lasting one, and a restart":        "{what: cut, from: radio, who: storage 2-4, at: 180s}, {what: kill, who: control 0, at: 200s, for: 5s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := watch(t, fmt.Sprintf(`
seed: 1
layout: {subregions: 7, sensors: 200, length: 500}
mobility: {roam: 400}
deployment: {replicas: 1}
values: {floods: [{subregions: 3, at: 240s, rise: 1s, share: 0.3}]}
faults: [{what: kill, who: subregion 2-4, share: 0.7, at: 60s}, %s]`, faults)).story
			if alarms := s.alarmsAt(440*time.Second, api.Danger); len(alarms) != 1 || alarms[0].Level != api.LevelAction {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

func TestARestartInAnOutageForgetsNoneOfTheDead(t *testing.T) {
	t.Parallel()
	for flooded, want := range map[float64]bool{0.95: true, 0.25: false} {
		s := watch(t, fmt.Sprintf(`
layout: {subregions: 7, sensors: 100, length: 100, width: 40}
mobility: {roam: 0}
deployment: {replicas: 1}
danger: [{above: 80, share: 0.6, count: 10}]
values: {floods: [{subregions: 3, at: 7m, rise: 5s, share: %v}]}
faults:
  - {what: kill, who: subregion 3, share: 0.6, at: 1m}
  - {what: kill, who: storage 1-5, at: 5m}
  - {what: kill, who: control 0, at: 6m, for: 5s}`, flooded)).story
		if alarms := s.alarmsAt(11*time.Minute, api.Danger); (len(alarms) > 0) != want {
			t.Errorf("with %v of the living flooded: %+v", flooded, alarms)
		}
	}
}

func TestAFewThatDrownBehindAClearDetourAlarmAtOnce(t *testing.T) {
	for _, fault := range []string{"what: kill", "what: cut, from: backhaul"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := watch(t, fmt.Sprintf(`
layout: {subregions: 3, sensors: 100, length: 300}
deployment: {replicas: 1}
faults: [{%s, who: storage 1, at: 1m}, {what: kill, who: subregion 1, share: 0.1, at: 4m}]`, fault)).story
			if alarms := s.alarmsAt(4*time.Minute, api.Silence); len(alarms) > 0 {
				t.Fatalf("with nobody dead: %+v", alarms)
			}
			if alarms := s.alarmsAt(4*time.Minute+80*time.Second, api.Silence); len(alarms) != 1 {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}
