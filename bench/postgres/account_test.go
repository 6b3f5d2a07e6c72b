//go:build linux

package main

import "testing"

func TestASampleCountsForItsInnermostKnownFunction(t *testing.T) {
	const traces = `Type: cpu
-----------+-----------
     500ms   runtime.memmove
             example.com/levee/internal/serve/export.writeJSON (inline)
             net/http.(*conn).serve
-----------+-----------
        1s   runtime.mallocgc
             example.com/levee/internal/serve/export.writeJSON
-----------+-----------
     500ms   runtime.sysmon
-----------+-----------
`
	want := map[string]float64{"JSON": 0.25, "memory": 0.5, "scheduler": 0.25}
	for i, share := range sharesOf(traces) {
		if share != want[costs[i].name] {
			t.Errorf("%s has %v, not %v", costs[i].name, share, want[costs[i].name])
		}
	}
}
