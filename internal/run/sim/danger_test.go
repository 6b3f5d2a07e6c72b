package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// calmUntil is a story in two shards, in which 1% of the readings are alarming until the water comes.
func calmUntil(t *testing.T, more string) story {
	t.Helper()
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 6, sensors: 60, length: 200, stretches: [{name: Pump house, subregions: 2-3}]}
deployment: {shard_size: 3}
mobility: {roam: 60}
queries: {rate: 0, watch: 0, census: 0.5}
`+more))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

// danger returns the one danger alarm that there must be by then.
func (s story) danger(at time.Duration) api.Alarm {
	s.Helper()
	alarms := s.alarmsAt(at, api.Danger)
	if len(alarms) != 1 {
		s.Fatalf("at %v, want one danger alarm, got %+v", at, alarms)
	}
	return alarms[0]
}

// dangers returns the two danger alarms that there must be by then, of the west shard and of the east.
func (s story) dangers(at time.Duration) []api.Alarm {
	s.Helper()
	alarms := s.alarmsAt(at, api.Danger)
	slices.SortFunc(alarms, func(a, b api.Alarm) int { return a.Affected[0] - b.Affected[0] })
	if len(alarms) != 2 || slices.Max(alarms[0].Affected) > 2 || alarms[1].Affected[0] < 3 {
		s.Fatalf("at %v, want a danger alarm in each shard, got %+v", at, alarms)
	}
	return alarms
}

func TestOneFloodIsOneAlarmInEachShardThroughRestarts(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: Pump house, at: 60s, for: 150s, share: 0.6}]}
faults:
  - {what: kill, who: control 0, at: 100s, for: 10s}
  - {what: wipe, who: control 2, at: 120s, for: 10s}
  - {what: kill, who: cluster, at: 150s, for: 5s}`)
	if alarms := s.alarmsAt(time.Minute, api.Danger); len(alarms) > 0 {
		t.Fatalf("before the flood: %+v", alarms)
	}
	first, crest, last := s.dangers(95*time.Second), s.dangers(210*time.Second), s.dangers(7*time.Minute)
	for i, subregion := range []int{2, 3} {
		if a := first[i]; !slices.Equal(a.Subregions, []int{subregion}) || !slices.Equal(a.Stretches, []string{"Pump house"}) || a.KM.From < 0.4 || a.KM.To > 0.8 {
			t.Errorf("its place: %+v", a)
		}
		if a := crest[i]; a.ID != first[i].ID || a.Closed != nil || a.Level != api.LevelAction {
			t.Errorf("at the crest: %+v", a)
		}
		highest := slices.MaxFunc(s.ask(s.Elapsed(), subregion).Readings, func(a, b api.Reading) int { return int(10 * (a.Value - b.Value)) })
		if a := last[i]; a.Closed == nil || a.Peak.Value < highest.Value || a.Peak.Subregion == subregion && (a.Peak.Value != highest.Value || *a.Peak.KM != highest.KM) || a.Rise == 0 {
			t.Errorf("afterwards: %+v, and the highest row is %+v", a, highest)
		}
	}
}

func TestMissingDataNeitherClosesNorLowersADanger(t *testing.T) {
	for name, fault := range map[string]string{
		"the sensors drown":       "{what: kill, who: subregion 1, share: 0.6, at: 150s}",
		"the storage node is cut": "{what: cut, who: storage 1, at: 150s}",
		"the radio is dead":       "{what: kill, who: radio 0, at: 150s}",
	} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, "values: {floods: [{subregions: 1, at: 30s, for: 130s, share: 0.6}]}\nfaults: ["+fault+"]")
			if a := s.danger(7 * time.Minute); a.Closed != nil || a.Level != api.LevelAction {
				t.Errorf("%+v", a)
			}
		})
	}
}

func TestRetiringEverySensorClosesNoDanger(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
layout: {subregions: 3, sensors: 60, length: 200}
mobility: {min_speed: 0, max_speed: 0}
queries: {rate: 0, watch: 0, census: 0}
values: {floods: [{subregions: 0, at: 10s, share: 0.6}]}
faults: [{what: kill, who: subregion 0, at: 60s}, {what: retire, who: subregion 0, at: 61s}]`))
	if err != nil {
		t.Fatal(err)
	}
	if a := tellWith(t, sc, sim.Options{}).danger(6 * time.Minute); a.Closed != nil {
		t.Errorf("%+v", a)
	}
}

func TestABoilIsPlacedAndASpikeAlarmsOnlyUnderARuleForIt(t *testing.T) {
	const water = "values: {boils: [{km: 0.25, width: 30, at: 20s}], spikes: [{sensor: 331, value: 172, at: 20s}]}\n"
	t.Run("default rules", func(t *testing.T) {
		a := calmUntil(t, water).danger(3 * time.Minute)
		if !slices.Equal(a.Subregions, []int{1}) || a.KM.From < 0.21 || a.KM.To > 0.29 || !a.KM.Contains(0.25) {
			t.Errorf("%+v", a)
		}
	})
	t.Run("a rule for one reading", func(t *testing.T) {
		a := calmUntil(t, water+"danger: [{above: 165, level: action, subregions: 4-5}]").danger(time.Minute)
		if a.Peak.Sensor != 331 || a.Peak.Value != 172 || a.Level != api.LevelAction || a.KM.From != a.KM.To {
			t.Errorf("%+v", a)
		}
	})
}

// Each is a tenth of its subregion, so it meets no rule for the whole of that at the level of action.
func TestABoilCallsForActionOnceItIsHalfAsHighAgainAsTheLimit(t *testing.T) {
	for lift, level := range map[int]api.Level{40: api.LevelWarning, 80: api.LevelAction} {
		t.Run(fmt.Sprint(lift), func(t *testing.T) {
			t.Parallel()
			s := calmStory(t, fmt.Sprintf("layout: {subregions: 2}\nqueries: {rate: 0, watch: 0, census: 0}\nvalues: {boils: [{km: 0.25, width: 50, lift: %d, at: 20s}]}\n", lift))
			if a := s.danger(3 * time.Minute); a.Level != level || !a.KM.Contains(0.25) {
				t.Errorf("%+v", a)
			}
		})
	}
}

func TestABoilOnABorderIsJudgedWhole(t *testing.T) {
	// Subregions 2 and 3 are of different shards. Neither half of the boil has enough readings.
	const boil = "values: {boils: [{km: 0.6, width: 60, at: 20s, for: 2m}]}\ndanger: [{above: 80, count: 24, share: 0.25, within: 60}]"
	for late, faults := range map[bool]string{false: "", true: controlsOut("what: cut, at: 10s, for: 5m")} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			for _, a := range calmUntil(t, boil+faults).dangers(6*time.Minute + 30*time.Second) { // each side has had the larger half
				if a.Late != late || a.KM.From < 0.55 || a.KM.To > 0.65 {
					t.Errorf("%+v", a)
				}
			}
		})
	}
}

func TestARiseAlarmsBeforeAnyLimit(t *testing.T) {
	s := calmUntil(t, `
values: {pressure: {mean: 20, spread: 3}, floods: [{subregions: 4, at: 60s, rise: 4m, above: 60, share: 0.5}]}
danger: [{name: rising, rise: 5}]`)
	if a := s.danger(3 * time.Minute); !slices.Equal(a.Subregions, []int{4}) || a.Peak.Value > 60 || a.Rise < 5 || a.Rise > 12 {
		t.Errorf("%+v", a)
	}
}

// What a lone primary drops still comes through a neighbour. Only if its backups collude is there nothing to judge but the bands.
func TestReadingsThatAnAttackerDropsCountByTheirBand(t *testing.T) {
	t.Parallel()
	for attacker, onlyBands := range map[string]bool{"drop-before-ack": false, "collude": true} {
		for seed := 1; seed <= 3; seed++ {
			t.Run(fmt.Sprint(attacker, " with seed ", seed), func(t *testing.T) {
				s := calmUntil(t, fmt.Sprintf(`
seed: %d
values: {floods: [{subregions: 1, at: 40s, share: 0.4}]}
attackers: [{kind: %s, subregions: 1, at: 30s}]`, seed, attacker))
				a := s.danger(2 * time.Minute)
				if a.Level != api.LevelAction || a.Opened > sim.Start.Add(70*time.Second).Stamp() {
					t.Errorf("the alarm is late or too mild: %+v", a)
				}
				if rows := len(s.ask(s.Elapsed(), 1).Readings); onlyBands && (!a.Peak.ByBand || rows > 5) {
					t.Errorf("%d readings arrived after all, and the peak is %+v", rows, a.Peak)
				}
			})
		}
	}
}

func TestAppliedRulesReachAShardThatWasAwayAndOutlastEmptyDisks(t *testing.T) {
	s := calmUntil(t, `
faults:
  - {what: kill, who: control 2, at: 30s, for: 30s}
  - {what: kill, who: control 3, at: 30s, for: 30s}
  - {what: wipe, who: control 0, at: 50s, for: 5s}
  - {what: wipe, who: control 1, at: 50s, for: 5s}`)
	apply := func(at time.Duration, rules ...api.Rule) {
		if err := errors.Join(s.RunUntil(t.Context(), at), s.ApplyRules(rules)); err != nil {
			t.Fatal(err)
		}
	}
	apply(40*time.Second, api.Rule{Name: "damp", Subregions: "1-4", Threshold: api.Threshold{Above: new(50.0), Count: 5}})
	if a := s.dangers(100 * time.Second); !slices.Equal(slices.Concat(a[0].Subregions, a[1].Subregions), []int{1, 2, 3, 4}) {
		t.Fatalf("under the new rule: %+v", a)
	}
	apply(100 * time.Second)
	for _, a := range s.dangers(150 * time.Second) {
		if a.Closed != nil || !strings.Contains(a.Detail, "taken away") {
			t.Fatalf("once it is taken away: %+v", a)
		}
		s.ActOnAlarm(a.ID, api.VerbClear)
	}
	if a := s.dangers(4 * time.Minute); a[0].Closed == nil || a[1].Closed == nil {
		t.Error("once it is cleared, some shard still has the rule in force")
	}
}

func TestChangingARuleEndsNoAlarmWhileItsReadingsAreMissing(t *testing.T) {
	for name, fault := range map[string]string{
		"the sensors drown": "{what: kill, who: subregion 1, at: 70s, for: 3m}",
		"storage is out":    "{what: cut, who: storage 0-5, from: backhaul, at: 70s, for: 3m}",
	} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, "values: {floods: [{subregions: 1, at: 20s, for: 2m, share: 0.8}]}\nfaults: ["+fault+"]")
			apply := func(at time.Duration, count int) {
				rule := api.Rule{Subregions: "1", Threshold: api.Threshold{Above: new(80.0), Share: 0.3, Count: count, Over: api.Duration(30 * time.Second)}}
				if err := errors.Join(s.RunUntil(t.Context(), at), s.ApplyRules([]api.Rule{rule})); err != nil {
					t.Fatal(err)
				}
			}
			apply(10*time.Second, 10)
			apply(3*time.Minute, 8)
			if a := s.danger(4 * time.Minute); a.Closed != nil {
				t.Errorf("with nothing known of the flood: %+v", a)
			}
			if o := s.alarmsAt(7*time.Minute, api.Danger); slices.ContainsFunc(o, func(a api.Alarm) bool { return a.Closed == nil && a.During == nil }) {
				t.Errorf("once it is known to be over: %+v", o)
			}
		})
	}
}

func TestASecondFloodAsksThoughAChangedRuleHoldsTheAlarmOpen(t *testing.T) {
	for name, changed := range map[string]time.Duration{"in the first flood": 70 * time.Second, "just after it": 150 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, `
values: {floods: [{subregions: 1, at: 20s, for: 100s, share: 0.8}, {subregions: 1, at: 240s, share: 0.8}]}
faults: [{what: kill, who: subregion 1, share: 0.04, at: 5s}]`)
			apply := func(at time.Duration, above float64) {
				rules := []api.Rule{
					{Subregions: "1", Threshold: api.Threshold{Above: &above, Count: 8, Over: api.Duration(30 * time.Second)}},
					{Name: "spike", Threshold: api.Threshold{Above: new(300.0)}},
				}
				if err := errors.Join(s.RunUntil(t.Context(), at), s.ApplyRules(rules)); err != nil {
					t.Fatal(err)
				}
			}
			apply(10*time.Second, 80)
			apply(changed, 79)
			s.answer(160*time.Second, api.Danger, api.VerbAck)
			s.asksNothing(235*time.Second, api.Danger)
			if len(s.asking(275*time.Second, api.Danger)) != 1 {
				t.Errorf("the second flood asks nobody: %+v", s.alarmsAt(s.Elapsed(), api.Danger))
			}
		})
	}
}

func TestAnotherRuleThatStoodMeanwhileDoesNotEndAChangedOne(t *testing.T) {
	s := calmUntil(t, `
values: {spikes: [{sensor: 61, value: 245, at: 20s, for: 1h}], floods: [{subregions: 1, at: 20s, for: 3m, share: 0.95}]}
faults: [{what: kill, who: sensor 61, at: 80s}]`)
	apply := func(at time.Duration, above float64) {
		rules := []api.Rule{
			{Subregions: "1", Threshold: api.Threshold{Above: &above, Over: api.Duration(time.Minute)}},
			{Name: "wide", Subregions: "1", Threshold: api.Threshold{Above: new(80.0), Count: 15, Over: api.Duration(30 * time.Second)}},
		}
		if err := errors.Join(s.RunUntil(t.Context(), at), s.ApplyRules(rules)); err != nil {
			t.Fatal(err)
		}
	}
	apply(10*time.Second, 200)
	apply(150*time.Second, 195)
	if a := s.danger(6 * time.Minute); a.Closed != nil {
		t.Errorf("with nothing heard of the boil since it read 245 kPa: %+v", a)
	}
}

func TestARenamedRuleHoldsItsAlarmThoughAnotherTakesItsName(t *testing.T) {
	boil := api.Threshold{Level: api.LevelAction, Above: new(200.0), Over: api.Duration(time.Minute)}
	for name, taker := range map[string]api.Threshold{
		"a warning":      {Above: new(150.0), Over: api.Duration(time.Minute)},
		"a stricter one": {Level: api.LevelAction, Above: new(200.0), Count: 20, Over: api.Duration(time.Minute)},
		"another kind":   {Kind: "moisture", Above: new(99.0), Count: 20, Over: api.Duration(time.Minute)},
	} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, `
values: {spikes: [{sensor: 61, value: 245, at: 20s, for: 1h}]}
faults: [{what: kill, who: sensor 61, at: 80s}]`)
			if err := errors.Join(s.RunUntil(t.Context(), 10*time.Second), s.ApplyRules([]api.Rule{{Name: "flood", Threshold: boil}}),
				s.RunUntil(t.Context(), 170*time.Second), s.ApplyRules([]api.Rule{{Name: "severe", Threshold: boil}, {Name: "flood", Threshold: taker}})); err != nil {
				t.Fatal(err)
			}
			if a := s.danger(350 * time.Second); a.Closed != nil || a.Level != api.LevelAction {
				t.Errorf("with nothing heard of the boil since it read 245 kPa: %+v", a)
			}
		})
	}
}

func TestAHeldAlarmKeepsItsLevelThroughSeveralEditsOfItsRules(t *testing.T) {
	rule := func(name string, level api.Level, above float64) api.Rule {
		return api.Rule{Name: name, Threshold: api.Threshold{Level: level, Above: &above, Over: api.Duration(time.Minute)}}
	}
	wet := api.Rule{Name: "flood", Threshold: api.Threshold{Kind: "moisture", Above: new(99.0), Count: 20}}
	action, severe := rule("flood", api.LevelAction, 200), rule("severe", api.LevelAction, 200)
	for name, edits := range map[string][][]api.Rule{
		"a copy, and then a warning":     {{action}, {action, severe}, {rule("flood", api.LevelWarning, 200), severe}},
		"a copy, and then another kind":  {{action}, {action, severe}, {wet, severe}},
		"a rename beside another change": {{action, rule("wet", api.LevelWarning, 150)}, {severe, rule("wet", api.LevelWarning, 155)}, {severe, rule("wet", api.LevelWarning, 155)}},
		"a copy beside another change":   {{action, rule("wet", api.LevelWarning, 150)}, {action, severe, rule("wet", api.LevelWarning, 155)}, {rule("flood", api.LevelWarning, 200), severe}},
		"an heir is made stricter": {{rule("flood", api.LevelWarning, 150), rule("breach", api.LevelAction, 400)},
			{rule("flood", api.LevelWarning, 155), rule("breach", api.LevelAction, 400)}, {rule("flood", api.LevelWarning, 155), rule("breach", api.LevelAction, 450)}},
		"a graver rule takes the name": {{rule("flood", api.LevelWarning, 150)}, {rule("wet", api.LevelWarning, 150), rule("flood", api.LevelAction, 400)},
			{rule("wet", api.LevelWarning, 150), rule("flood", api.LevelAction, 400)}},
		"an heir is made graver": {{rule("flood", api.LevelWarning, 150), rule("breach", api.LevelWarning, 400)},
			{rule("flood", api.LevelWarning, 155), rule("breach", api.LevelWarning, 400)}, {rule("flood", api.LevelWarning, 155), rule("breach", api.LevelAction, 400)}},
		"a graver rule is left": {{rule("flood", api.LevelWarning, 150)}, {wet, severe}, {wet, severe, rule("other", api.LevelWarning, 400)}},
	} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, `
values: {spikes: [{sensor: 61, value: 245, at: 20s, for: 1h}]}
faults: [{what: kill, who: sensor 61, at: 80s}]`)
			for i, at := range []time.Duration{10 * time.Second, 170 * time.Second, 290 * time.Second} {
				if err := errors.Join(s.RunUntil(t.Context(), at), s.ApplyRules(edits[i])); err != nil {
					t.Fatal(err)
				}
			}
			if a := s.danger(470 * time.Second); a.Closed != nil || a.Level != edits[0][0].Level {
				t.Errorf("with nothing heard of the boil since it read 245 kPa: %+v", a)
			}
		})
	}
}

func TestAnActionRuleThatTakesAWarningsNameInAnOutageLowersNothing(t *testing.T) {
	s := calmUntil(t, `
values: {spikes: [{sensor: 61, value: 245, at: 20s, for: 1h}]}
faults: [{what: kill, who: sensor 61, at: 80s}, {what: kill, who: storage 1, at: 150s}]`)
	boil := api.Threshold{Level: api.LevelAction, Above: new(200.0), Over: api.Duration(time.Minute)}
	wet := api.Threshold{Above: new(150.0), Over: api.Duration(time.Minute)}
	if err := errors.Join(s.RunUntil(t.Context(), 10*time.Second), s.ApplyRules([]api.Rule{{Name: "flood", Threshold: boil}, {Name: "wet", Threshold: wet}}),
		s.RunUntil(t.Context(), 170*time.Second), s.ApplyRules([]api.Rule{{Name: "wet", Threshold: boil}})); err != nil {
		t.Fatal(err)
	}
	if a := s.danger(5 * time.Minute); a.Closed != nil || a.Level != api.LevelAction {
		t.Errorf("with nothing heard of the boil since it read 245 kPa: %+v", a)
	}
}

func TestAReplicaThatSleptThroughTheEndOfAFloodDoesNotReopenItsAlarm(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: 1, at: 10s, for: 60s, share: 0.6}]}
faults: [{what: pause, who: control 1, at: 60s, for: 4m}]`)
	if a := s.danger(5*time.Minute + 10*time.Second); a.Closed == nil {
		t.Errorf("%+v", a)
	}
}
