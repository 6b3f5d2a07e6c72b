package study

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestRadioStudyRanksTheEncodingsAndDrawsThem(t *testing.T) {
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 2, Set: []string{"queries.rate=0"}})
	if err != nil {
		t.Fatal(err)
	}
	rows, err := Radio(t.Context(), sc, sim.Options{For: 2 * time.Minute}, []int{8}, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	ratio := map[Variant]float64{}
	for _, r := range rows {
		ratio[r.Variant] = r.Ratio
	}
	for _, routing := range roster.Routings {
		none, bitmap, plain := ratio[Variant{Routing: routing}], ratio[Variant{routing, roster.EncodingBitmap, 8}], ratio[Variant{routing, roster.EncodingPlain, 8}]
		if none != 1 || bitmap <= none || plain <= bitmap {
			t.Errorf("%s: none %v, bitmap %v, plain %v", routing, none, bitmap, plain)
		}
	}
	dir := t.TempDir()
	if err := rows.SaveCharts(dir, roster.RoutingSpread, 8); err != nil {
		t.Fatal(err)
	}
	if charts, _ := filepath.Glob(filepath.Join(dir, "radio-*.json")); len(charts) != 4 {
		t.Errorf("saved %v", charts)
	}
}
