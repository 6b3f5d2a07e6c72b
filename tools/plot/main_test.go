package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/levee/internal/lab/study"
)

func TestASavedChartIsDrawn(t *testing.T) {
	dir := t.TempDir()
	c := study.Chart{Title: "Bytes", X: study.Axis{Label: "hops", Log: true}, Markers: true,
		Series: []study.Series{{Name: "a < b", X: []float64{1, 10}, Y: []float64{3, 4}}}}
	saveAndDraw := func() error {
		path := filepath.Join(dir, "chart.json")
		if err := c.Save(path); err != nil {
			t.Fatal(err)
		}
		return drawFile(path, dir)
	}
	if err := saveAndDraw(); err != nil {
		t.Fatal(err)
	}
	if svg, _ := os.ReadFile(filepath.Join(dir, "chart.svg")); !strings.Contains(string(svg), "a &lt; b") {
		t.Error("the legend is missing, or not escaped")
	}
	c.Series[0].X[0] = 0
	if err := saveAndDraw(); err == nil || !strings.Contains(err.Error(), "logarithmic") {
		t.Errorf("zero on a logarithmic axis: got %v", err)
	}
}
