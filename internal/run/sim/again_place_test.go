package sim_test

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// In each story all that happens in the first 12 minutes is acknowledged. The new danger begins at 13 minutes, and is no higher.
func TestADangerAsksAgainBesideOneThatGoesOn(t *testing.T) {
	t.Parallel()
	const rules = "danger: [{name: boil, above: 80, share: 0.25, count: 9, within: 50}, {name: flood, above: 80, share: 0.3, count: 20}]\n"
	const lasting, flood = "{km: 0.58, width: 20, lift: 80, at: 1m}", "floods: [{subregions: 1, at: 13m, for: 2m, share: 0.6}]"
	const twoFloods = "floods: [{subregions: 1, at: 1m, for: 2m, share: 0.6}, {subregions: 1, at: 13m, for: 2m, share: 0.6}]"
	const unseen = "faults: [{what: cut, who: control 0, at: 12m40s, for: 6m}, {what: cut, who: control 1, at: 12m40s, for: 6m}]"
	const rising = "danger: [{above: 200, count: 5, within: 50}, {rise: 20}]\n" +
		"values: {boils: [{km: 0.58, width: 20, lift: 200, at: 1m}], floods: [{subregions: 1, at: 13m, for: 2m, share: 0.9}]}\n"
	for name, tc := range map[string]struct {
		settings string
		by       time.Duration
	}{
		"a flood while a boil goes on":        {"values: {boils: [" + lasting + "], " + flood + "}", 15 * time.Minute},
		"such a flood that is found late":     {"values: {boils: [" + lasting + "], " + flood + "}\n" + unseen, 21 * time.Minute},
		"a second flood while a boil goes on": {"values: {boils: [" + lasting + "], " + twoFloods + "}", 15 * time.Minute},
		"a second flood that is found late":   {"values: {boils: [" + lasting + "], " + twoFloods + "}\n" + unseen, 21 * time.Minute},
		"a boil that returns beside one that goes on": {
			"values: {boils: [" + lasting + ", {km: 0.38, width: 20, lift: 70, at: 2m, for: 4m}, {km: 0.38, width: 20, lift: 70, at: 13m}]}", 16 * time.Minute},
		"a boil where a flood has been": {
			"values: {boils: [" + lasting + ", {km: 0.38, width: 20, lift: 70, at: 13m}], floods: [{subregions: 1, at: 1m, for: 2m, share: 0.6}]}", 16 * time.Minute},
		"a boil between two others": {
			"values: {boils: [" + lasting + ", {km: 0.32, width: 20, lift: 80, at: 4m}, {km: 0.45, width: 20, lift: 70, at: 13m}]}", 16 * time.Minute},
		"a rise while a boil goes on":    {rising, 15 * time.Minute},
		"such a rise that is found late": {rising + unseen, 21 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !strings.HasPrefix(tc.settings, "danger") {
				tc.settings = rules + tc.settings
			}
			s := calmLevee(t, tc.settings)
			for _, at := range []time.Duration{2*time.Minute + 45*time.Second, 8 * time.Minute} {
				for _, a := range s.asking(at, api.Danger) {
					s.ActOnAlarm(a.ID, api.VerbAck)
				}
			}
			s.asksNothing(12*time.Minute+30*time.Second, api.Danger)
			s.answer(tc.by, api.Danger, api.VerbAck)
			s.asksNothing(tc.by+3*time.Minute, api.Danger)
		})
	}
}

// Only the present closes a cell, so a calm that is read afterwards closes none.
func TestKnownIssueASecondFloodInOneCutOfEveryReplicaAsksNobody(t *testing.T) {
	t.Parallel()
	s := calmLevee(t, `
danger: [{name: boil, above: 80, share: 0.25, count: 9, within: 50}, {name: flood, above: 80, share: 0.3, count: 20}]
values: {floods: [{subregions: 1, at: 1m, for: 2m, share: 0.6}, {subregions: 1, at: 13m, for: 2m, share: 0.6}]}
faults: [{what: cut, who: control 0, at: 3m, for: 14m}, {what: cut, who: control 1, at: 3m, for: 14m}]`)
	for _, at := range []time.Duration{2*time.Minute + 45*time.Second, 8 * time.Minute} {
		for _, a := range s.asking(at, api.Danger) {
			s.ActOnAlarm(a.ID, api.VerbAck)
		}
	}
	s.asksNothing(12*time.Minute+30*time.Second, api.Danger)
	known.IssueIf(t, len(s.asking(21*time.Minute, api.Danger)) == 0, "the danger has come back at 13 minutes, and nobody is asked")
}

// No node is near enough for a calm reading to get through, and none comes back.
func TestADangerThatIsCarriedOutOfAnOutageAsksAtMostOnceMore(t *testing.T) {
	t.Parallel()
	for name, values := range map[string]string{"a boil": "boils: [{km: 0.2, width: 15, lift: 60, at: 10s}]", "a flood": "floods: [{subregions: 1, at: 30s, share: 0.6}]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 6, sensors: 60, length: 150}
mobility: {roam: 40}
queries: {rate: 0, watch: 0, census: 0}
danger: [{above: 80, share: 0.3, count: 20}, {above: 80, share: 0.25, count: 6, within: 20}]
faults: [{what: power-loss, who: storage 0-3, at: 2m30s}]
values: {`+values+"}"))
			if err != nil {
				t.Fatal(err)
			}
			s := tellWith(t, sc, sim.Options{})
			s.answer(2*time.Minute+20*time.Second, api.Danger, api.VerbAck)
			for _, a := range s.asking(5*time.Minute, api.Danger) { // the carried readings have no place
				s.ActOnAlarm(a.ID, api.VerbAck)
			}
			s.asksNothing(15*time.Minute, api.Danger)
		})
	}
}
