package campaign

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/scenario"
)

func TestShortCampaign(t *testing.T) {
	report, err := Run(t.Context(), Options{First: 1, Seeds: 16})
	if err != nil {
		t.Fatal(err)
	}
	for _, failed := range report.Failed {
		t.Error(failed)
	}
	if report.Seeds != 16 || report.Rows == 0 || report.Receipts == 0 || report.PartsWhileDown == 0 || report.Withheld == 0 {
		t.Errorf("the campaign checked too little:\n%v", report)
	}
}

func TestSeedsDrawEveryFaultAndAttackerAndEndThemInTime(t *testing.T) {
	drawn := map[any]bool{}
	for seed := range uint64(2000) {
		sc, err := Draw(seed)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, f := range scenario.Timeline(sc.Faults) {
			drawn[scenario.Fault{What: f.What, Who: scenario.Target{Role: f.Who.Role}}] = true
			if f.At > endOf(sc)-end+stormUntil+7*time.Second {
				t.Errorf("seed %d: %v comes at %v", seed, f, f.At)
			}
		}
		for _, a := range sc.Attackers {
			drawn[a.Kind] = true
		}
	}
	for _, kind := range slices.Concat(attack.SensorKinds, attack.StorageKinds) {
		if !drawn[kind] {
			t.Errorf("no seed has the attacker %s", kind)
		}
	}
	for _, role := range []scenario.Role{
		scenario.Storage, scenario.Control, scenario.Radio, scenario.Sensors, scenario.Cluster, scenario.Sensor, scenario.Subregion,
	} {
		for _, what := range scenario.ActionsOn(role) {
			if !drawn[scenario.Fault{What: what, Who: scenario.Target{Role: role}}] {
				t.Errorf("no seed does %s to %s", what, role)
			}
		}
	}
}

func TestAShownScenarioReplaysItsSeed(t *testing.T) {
	drawn, err := Draw(2)
	if err != nil {
		t.Fatal(err)
	}
	text, err := drawn.YAML()
	if err != nil {
		t.Fatal(err)
	}
	read, err := scenario.Parse("shown", text)
	if err != nil {
		t.Fatal(err)
	}
	first, _ := Try(t.Context(), drawn)
	second, _ := Try(t.Context(), read)
	if first.Verdict == nil || second.Verdict == nil || first.Verdict.String() != second.Verdict.String() || first.Receipts != second.Receipts {
		t.Errorf("drawn:\n%v\nread back:\n%v", first.Verdict, second.Verdict)
	}
}

func TestShrinkKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	sc, err := Draw(2)
	if err != nil {
		t.Fatal(err)
	}
	sc.Layout, sc.Attackers = scenario.Layout{Subregions: 2, Sensors: 10, Length: 100, Width: 60, Range: 100}, nil
	sc.Mobility.Roam, sc.Values.Floods = 10, nil
	node := scenario.Target{Role: scenario.Storage}
	forGood := scenario.Fault{What: scenario.Kill, Who: node, At: 2 * time.Minute}
	sc.Faults = []scenario.Fault{{What: scenario.Pause, Who: node, At: time.Minute, For: time.Second}, forGood}
	outcome, err := Shrink(t.Context(), sc)
	if err != nil || len(outcome.Violations) == 0 || outcome.Violations[0].Rule != LabelsReturn || !reflect.DeepEqual(sc.Faults, []scenario.Fault{forGood}) {
		t.Errorf("got %v with faults %v, %v", outcome, sc.Faults, err)
	}
}
