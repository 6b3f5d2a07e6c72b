package scenario

import (
	"strings"
	"testing"
)

func TestADenseSubregionGetsAWarning(t *testing.T) {
	for text, want := range map[string]string{
		"layout: {sensors: 300}":                            "",
		"layout: {sensors: 500}\nprotocol: {period: 1m}":    "",
		"protocol: {period: 15s}":                           "serves 150 at a period of 15s: it can jam in a flood",
		"layout: {sizes: [{subregions: 7, sensors: 2000}]}": "subregion 7 has 2000 sensors, and one storage node's radio serves 300 at a period of 30s: it can jam even",
	} {
		s, err := Parse("dense", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		if got := s.DensityWarning(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%q warns %q, want %q", text, got, want)
		}
	}
}
