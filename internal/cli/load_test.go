package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/scenario"
)

func TestALoadsScopeMayNameAStretch(t *testing.T) {
	dir := t.TempDir()
	text := "layout: {subregions: 20, stretches: [{name: Pump house, subregions: 12-13}]}"
	if err := os.WriteFile(filepath.Join(dir, "scenario.yaml"), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if scope, err := (&placesValue{"11", "pump house"}).scopeIn(dir); err != nil || *scope != (roster.Span{First: 11, Last: 13}) {
		t.Errorf("got %v, %v", scope, err)
	}
	for list, cause := range map[string]string{"3,Pump house": "one unbroken run", "Sluice": `no stretch or district is named "Sluice"`} {
		if _, err := (&placesValue{list}).scopeIn(dir); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", list, err)
		}
	}
}

// The check of a story once placed it at the simulator's start, and then knew none of the rows of its roll call.
func TestANetworksScenarioCountsFromItsOwnStart(t *testing.T) {
	sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 2, Set: []string{"lasts=1m", "layout=small"}})
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	made, err := cluster.Create(dir, sc, deploy.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if _, plan, err := scenarioIn(dir, nil); err != nil || plan.Start != made.Plan.Start {
		t.Errorf("the network began at %v, but the check would use %+v, %v", made.Plan.Start, plan, err)
	}
	if err := os.WriteFile(made.File(deploy.ManifestFile), []byte("{"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := scenarioIn(dir, nil); err == nil || !strings.Contains(err.Error(), deploy.ManifestFile) {
		t.Errorf("a damaged manifest gave %v", err)
	}
}
