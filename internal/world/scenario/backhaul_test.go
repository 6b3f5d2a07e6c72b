package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/world/backhaul"
)

func TestEveryWayToWriteABackhaul(t *testing.T) {
	cellular, satellite, lan := backhaul.Named["cellular"], backhaul.Named["satellite"], backhaul.Link{}
	lossy, plain := satellite, backhaul.Link{RoundTrip: time.Second, Jitter: time.Millisecond}
	lossy.Loss = 0.2
	for text, want := range map[string][]backhaul.Link{
		"cellular":                             {cellular, cellular, cellular},
		"{round_trip: 1s, jitter: 1ms}":        {plain, plain, plain},
		"{loss: 0.2, name: satellite}":         {lossy, lossy, lossy},
		"[{subregions: 1-2, name: satellite}]": {lan, satellite, satellite},
		"[{subregions: all, name: cellular}, {subregions: 1, round_trip: 1s, jitter: 1ms}]": {cellular, plain, cellular},
	} {
		s := mustLoad(t, "calm", Overrides{Subregions: 3, Set: []string{"backhaul=" + text, "loss=0.3"}})
		shown, err := s.YAML()
		file := filepath.Join(t.TempDir(), "shown.yaml")
		if err != nil || os.WriteFile(file, shown, 0o600) != nil {
			t.Fatal(err)
		}
		for _, s := range []*Scenario{s, mustLoad(t, file, Overrides{})} {
			if got := s.Deployment.Backhaul.Links(3); !slices.Equal(got, want) || s.Radio.Loss != 0.3 {
				t.Errorf("%s gives %v, and a radio loss of %v", text, got, s.Radio.Loss)
			}
		}
	}
}

func TestABadBackhaulIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"dial-up":                             "satellite",
		"{loss: 3}":                           "0.03 for 3%",
		"[cellular]":                          "subregions are missing",
		"[{subregions: 900, name: cellular}]": "no subregion 900",
		"[{subregions: 1, jitter: -1s}]":      "negative",
	} {
		if _, err := Load("calm", Overrides{Set: []string{"backhaul=" + text}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
