package cluster

import (
	"path/filepath"
	"testing"

	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/world/scenario"
)

func TestEveryDrillMakesACluster(t *testing.T) {
	drills, _ := filepath.Glob("../../../drills/*.yaml")
	if len(drills) == 0 {
		t.Fatal("no drills found")
	}
	for _, drill := range drills {
		sc, err := scenario.Load(drill, scenario.Overrides{})
		if err == nil {
			_, err = Create(t.TempDir(), sc, deploy.Options{})
		}
		if err != nil {
			t.Errorf("%s: %v", drill, err)
		}
	}
}
