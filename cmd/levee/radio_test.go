package main

import (
	"encoding/json"
	"testing"

	"example.com/levee/internal/world/radiohost"
)

// requireRadioFigures reads the meters of a network that has been reporting.
func requireRadioFigures(t *testing.T, dir string) {
	t.Helper()
	var f radiohost.Figures
	out := levee(t, 0, "radio", "--dir", dir, "--json")
	if err := json.Unmarshal([]byte(out), &f); err != nil || f.SentBytes == 0 || f.LagMaxMs == 0 {
		t.Errorf("want bytes sent and a lag, got %s (%v)", out, err)
	}
}
