package campaign

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/world/attack"
	"example.com/levee/internal/world/backhaul"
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

func TestNoConfirmedPostIsLostInAShortCampaign(t *testing.T) {
	report, err := Run(t.Context(), Options{First: 1, Seeds: 8, Posts: true})
	if err != nil {
		t.Fatal(err)
	}
	for _, failed := range report.Failed {
		t.Error(failed)
	}
	if p := report.Posts; p.Confirmed < 1000 || p.Excused > 0 || p.Answers < 1000 || p.Doubted == 0 {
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
		drawn[sc.Deployment.Replicas], drawn[sc.Deployment.Backhaul.Link] = true, true
	}
	if !drawn[8] || !drawn[backhaul.Link{RoundTrip: 5 * time.Millisecond, Mbits: 0.256}] {
		t.Error("no seed has 8 replicas, or none a short narrow link")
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

func TestSomeSeedsHaveSeveralLeveesAndAddOne(t *testing.T) {
	apart, added := 0, 0
	for seed := uint64(breaksEvery - 1); seed < 2000; seed += breaksEvery {
		if seed%overloadEvery == overloadEvery-1 {
			continue
		}
		sc, err := Options{}.Draw(t.Context(), seed)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		apart += min(1, len(sc.Layout.Breaks))
		if slices.ContainsFunc(sc.Changes, func(c scenario.Change) bool { return c.NewLevee }) {
			added++
		}
	}
	if apart < 200 || added < 10 {
		t.Errorf("of 2000 seeds, %d have breaks and %d add a levee", apart, added)
	}
}

func TestAFewSeedsBeginWithALongOutageOfEachKind(t *testing.T) {
	seeds, kinds := 0, map[string]bool{}
	for seed := range uint64(2000) {
		sc, _ := Draw(seed)
		if i := slices.IndexFunc(sc.Faults, func(f scenario.Fault) bool { return f.For > MinOutage-stormUntil }); i >= 0 {
			f := sc.Faults[i]
			seeds, kinds[fmt.Sprint(f.What, f.Who.Role, f.For > 4*time.Hour)] = seeds+1, true
			if stormEnd(sc) != f.At+f.For+stormUntil {
				t.Errorf("seed %d: the storm ends at %v, after %+v", seed, stormEnd(sc), f)
			}
		}
	}
	if seeds > 100 || len(kinds) != 6 {
		t.Errorf("%d seeds have %v", seeds, kinds)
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
	read, err := Load(saved(t, string(text)))
	if err != nil {
		t.Fatal(err)
	}
	first, _ := Try(t.Context(), drawn)
	second, _ := Try(t.Context(), read)
	if first.Verdict == nil || second.Verdict == nil || first.Verdict.String() != second.Verdict.String() || first.Receipts != second.Receipts {
		t.Errorf("drawn:\n%v\nread back:\n%v", first.Verdict, second.Verdict)
	}
}

func saved(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "case.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestASavedScenarioMustLeaveTimeToRecover(t *testing.T) {
	for text, cause := range map[string]string{
		"queries: {max_window: 5m}": "use 9m0s or more",
		"queries: {max_window: 9m}\nfaults: [{what: kill, who: storage 0, at: 6m, for: 2m}]": "one comes at 8m0s",
	} {
		if _, err := Load(saved(t, "version: 1\n"+text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v", text, err)
		}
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
	outcome, err := Options{}.Shrink(t.Context(), sc)
	if err != nil || len(outcome.Violations) == 0 || outcome.Violations[0].Rule != LabelsReturn || !reflect.DeepEqual(sc.Faults, []scenario.Fault{forGood}) {
		t.Errorf("got %v with faults %v, %v", outcome, sc.Faults, err)
	}
}
