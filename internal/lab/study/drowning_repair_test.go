package study

import "testing"

// In this draw the node at the end of a levee of long subregions is out, and most of the living are unheard until the repair.
func TestACrowdedDetoursSilenceDoesNotSpreadAtTheRepair(t *testing.T) {
	t.Parallel()
	runs := NewDrownings(6, 1, "outage, nobody")
	if err := runs.Run(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	if run := runs[0]; run.False || run.BrokenPromises > 0 {
		t.Errorf("got %+v", run)
	}
}
