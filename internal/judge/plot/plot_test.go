package plot

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSave(t *testing.T) {
	path := filepath.Join(t.TempDir(), "chart.svg")
	c := Chart{Title: "Bytes", X: Axis{Label: "hops", Log: true}, Markers: true,
		Series: []Series{{Name: "a < b", X: []float64{1, 10}, Y: []float64{3, 4}}}}
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if svg, _ := os.ReadFile(path); !strings.Contains(string(svg), "a &lt; b") {
		t.Error("the legend is missing, or not escaped")
	}
	c.Series[0].X[0] = 0
	if err := c.Save(path); err == nil || !strings.Contains(err.Error(), "logarithmic") {
		t.Errorf("zero on a logarithmic axis: got %v", err)
	}
}
