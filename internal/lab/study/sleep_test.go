package study

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestSleepStudyTradesTimeToSurfaceForBattery(t *testing.T) {
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 2, Set: []string{"queries.rate=0", "values.pressure.mean=69"}})
	if err != nil {
		t.Fatal(err)
	}
	rows, err := Sleep(t.Context(), sc, sim.Options{For: 3 * time.Minute}, []time.Duration{50 * time.Millisecond, 150 * time.Millisecond}, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range rows[1:] {
		if r.FirstDeathDays <= rows[i].FirstDeathDays || r.SurfaceP50 <= rows[i].SurfaceP50 {
			t.Errorf("waking less often must save battery and cost time:\n%v", rows)
		}
	}
	dir := t.TempDir()
	if err := rows.SaveCharts(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "radio-sleep.json")); err != nil {
		t.Error(err)
	}
}
