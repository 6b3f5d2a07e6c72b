package study

import (
	"encoding/json"
	"fmt"
	"os"
)

// Chart is named lines on two axes. A study saves it as JSON, and tools/plot
// draws it, so that no node carries a plotting library and its fonts.
type Chart struct {
	Title  string   `json:"title"`
	X      Axis     `json:"x"`
	Y      Axis     `json:"y"`
	Series []Series `json:"series"`
	// Markers marks each point: for a few measurements, not for a distribution.
	Markers bool `json:"markers,omitempty"`
	// The legend is at the top right unless these move it.
	LegendBottom bool `json:"legend_bottom,omitempty"`
	LegendLeft   bool `json:"legend_left,omitempty"`
}

// Axis is one axis of a Chart. If Min equals Max, it fits the data.
type Axis struct {
	Label string  `json:"label"`
	Min   float64 `json:"min,omitempty"`
	Max   float64 `json:"max,omitempty"`
	// Log needs every value to be positive.
	Log bool `json:"log,omitempty"`
}

// Series is one named line. X and Y are of one length.
type Series struct {
	Name string    `json:"name"`
	X    []float64 `json:"x"`
	Y    []float64 `json:"y"`
}

// Save writes the chart to a file.
func (c Chart) Save(path string) error {
	text, err := json.Marshal(c)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
