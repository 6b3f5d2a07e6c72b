package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// calmLevee has three short subregions, whose sensors lie as close together as by default.
func calmLevee(t *testing.T, settings string) story {
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nlayout: {subregions: 3, sensors: 120, length: 300}\nqueries: {rate: 0, watch: 0, census: 0}\n"+settings))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

// asking returns the open alarms of a kind that wait for an acknowledgement.
func (s story) asking(at time.Duration, kind api.AlarmKind) []api.Alarm {
	s.Helper()
	return slices.DeleteFunc(s.alarmsAt(at, kind), func(a api.Alarm) bool { return a.Closed != nil || a.Acknowledged != nil })
}

// answer acts on the one alarm that asks.
func (s story) answer(at time.Duration, kind api.AlarmKind, verb string) api.Alarm {
	s.Helper()
	alarms := s.asking(at, kind)
	if len(alarms) != 1 {
		s.Fatalf("at %v, want one %s alarm that asks, got %+v", at, kind, alarms)
	}
	s.ActOnAlarm(alarms[0].ID, verb)
	return alarms[0]
}

func (s story) asksNothing(at time.Duration, kind api.AlarmKind) {
	s.Helper()
	if alarms := s.asking(at, kind); len(alarms) > 0 {
		s.Fatalf("at %v, with nothing new: %+v", at, alarms)
	}
}

// Each new danger begins at 9 minutes, and is no higher than the first.
func TestAnAcknowledgedDangerAsksAgainForANewOne(t *testing.T) {
	t.Parallel()
	const unseen = "{what: cut, who: control 0, at: 8m40s, for: 6m}, {what: cut, who: control 1, at: 8m40s, for: 6m}"
	const boilRule = "danger: [{name: boil, above: 80, share: 0.25, count: 9, within: 50}]\n"
	const soakedRules = `
danger:
  - {name: soaked, kind: moisture, above: 60, share: 0.2, count: 20, level: action}
  - {name: flood, above: 80, share: 0.2, count: 20, level: action}
`
	for name, tc := range map[string]struct {
		settings string
		km       float64
		by       time.Duration
	}{
		"a boil beside one that goes on": {boilRule +
			"values: {boils: [{km: 0.55, width: 20, lift: 80, at: 1m}, {km: 0.35, width: 20, lift: 70, at: 9m}]}", 0.35, 12 * time.Minute},
		"such a boil that is found late": {boilRule +
			"values: {boils: [{km: 0.55, width: 20, lift: 80, at: 1m}, {km: 0.35, width: 20, lift: 70, at: 9m, for: 3m}]}\nfaults: [" + unseen + "]", 0.35, 18 * time.Minute},
		"a flood in soaked soil": {soakedRules + "values: {moisture: {mean: 75}, floods: [{subregions: 1, at: 9m, share: 0.6}]}", 0.45, 11 * time.Minute},
		"a flood in soaked soil that is found late": {soakedRules +
			"values: {moisture: {mean: 85}, floods: [{subregions: 1, at: 9m, for: 1m, share: 0.6}]}\nfaults: [" + unseen + "]", 0.45, 17 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := calmLevee(t, tc.settings)
			s.answer(4*time.Minute, api.Danger, api.VerbAck)
			for _, a := range s.asking(8*time.Minute, api.Danger) { // soil that is near a step reaches it by chance, cell by cell
				s.ActOnAlarm(a.ID, api.VerbAck)
			}
			s.asksNothing(8*time.Minute+30*time.Second, api.Danger)
			if a := s.answer(tc.by, api.Danger, api.VerbAck); !a.KM.Contains(tc.km) {
				t.Errorf("it does not say where: %+v", a)
			}
			s.asksNothing(tc.by+3*time.Minute, api.Danger)
		})
	}
}

// Its cells never closed, since dead sensors may hide a flood.
func TestASecondFloodInCellsThatDeadSensorsHoldOpenAsksAtTheReminder(t *testing.T) {
	t.Parallel()
	s := calmLevee(t, `protocol: {remind: 12m}
values: {floods: [{subregions: 1, at: 1m, for: 2m, share: 0.6}, {subregions: 1, at: 9m, share: 0.6}]}
faults: [{what: kill, who: subregion 1, share: 0.3, at: 2m}]`)
	s.answer(4*time.Minute, api.Danger, api.VerbAck)
	s.asksNothing(8*time.Minute+30*time.Second, api.Danger)
	if a := s.answer(12*time.Minute+3*time.Second, api.Danger, api.VerbAck); a.Level != api.LevelAction || !a.KM.Contains(0.45) {
		t.Errorf("%+v", a)
	}
}

func TestSensorsThatDrownAfterAnAnswerAskAgain(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"a few beside many": "{what: kill, who: subregion 1, share: 0.3, at: 1m}, {what: kill, who: subregion 1, share: 0.36, at: 8m}",
		"as many as came back": "{what: kill, who: subregion 1, share: 0.08, at: 1m}, {what: strand, who: subregion 1, share: 0.4, at: 1m, for: 4m}, " +
			"{what: kill, who: subregion 1, share: 0.4, at: 8m}",
	} {
		for _, verb := range []string{api.VerbAck, api.VerbClear} {
			t.Run(name+", "+verb, func(t *testing.T) {
				t.Parallel()
				s := calmLevee(t, "mobility: {min_speed: 0, max_speed: 0}\nfaults: ["+faults+"]")
				s.answer(4*time.Minute, api.Silence, verb)
				s.asksNothing(8*time.Minute, api.Silence)
				s.answer(8*time.Minute+90*time.Second, api.Silence, verb)
				s.asksNothing(13*time.Minute, api.Silence)
			})
		}
	}
}

func TestARestartUndoesNoClearOfASilenceAndHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := calmLevee(t, `mobility: {min_speed: 0, max_speed: 0}
faults: [{what: kill, who: subregion 1, share: 0.3, at: 1m}, {what: kill, who: control 1, at: 5m, for: 5s}, {what: kill, who: control 0, at: 6m, for: 5s},
  {what: kill, who: subregion 1, share: 0.36, at: 9m}]`)
	s.answer(4*time.Minute, api.Silence, api.VerbClear)
	s.asksNothing(9*time.Minute, api.Silence)
	s.answer(9*time.Minute+90*time.Second, api.Silence, api.VerbClear)
}

// A process that wakes cannot know whether the nodes listened meanwhile, so the two slots count from then.
func TestAClearedSilenceThatGrowsAroundAPauseOfEveryReplicaOpensAgain(t *testing.T) {
	const wake = 400 * time.Second
	for name, at := range map[string]time.Duration{"before": 290 * time.Second, "during": 305 * time.Second, "after": 430 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := calmLevee(t, fmt.Sprintf(`mobility: {min_speed: 0, max_speed: 0}
faults: [{what: kill, who: subregion 1, share: 0.3, at: 1m}, {what: pause, who: control 0, at: 5m, for: 100s}, {what: pause, who: control 1, at: 5m, for: 100s},
  {what: kill, who: subregion 1, share: 0.36, at: %v}]`, at))
			s.answer(4*time.Minute, api.Silence, api.VerbClear)
			s.asksNothing(min(at, 299*time.Second), api.Silence)
			s.answer(max(at, wake)+82*time.Second, api.Silence, api.VerbClear)
		})
	}
}

func TestAnOutageOfMostNodesHidesNothingWhereTheyWork(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 12, sensors: 50, length: 120}
mobility: {roam: 40}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: 8, at: 40s, for: 40s, share: 0.9}]}
faults: [{what: cut, who: storage 0-6, from: backhaul, at: 30s}, {what: kill, who: subregion 11, share: 0.7, at: 2m}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	if alarms := s.alarmsAt(2*time.Minute+90*time.Second, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, 11) || alarms[0].Subregions[0] < 10 {
		t.Errorf("got %+v", alarms)
	}
	if a := s.danger(7 * time.Minute); a.Closed == nil {
		t.Errorf("long after the flood: %+v", a)
	}
}
