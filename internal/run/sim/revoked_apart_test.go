package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// One replica takes a revocation and is cut off before it has told anybody. The other shows the sensor's next
// reading, and dies before the first is back. The cut must come within a millisecond or so, so this tries several.
func TestKnownIssueARevocationThatOneReplicaAloneKnowsTakesARowBack(t *testing.T) {
	t.Parallel()
	const sensor = 2 // it reports at 67.1 s
	for try := range 24 {
		taker, cutAt := try%2, 66500*time.Millisecond+time.Duration(try/2+1)*300*time.Microsecond
		sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `extends: calm
mobility: {roam: 60}
layout: {subregions: 3, sensors: 30, length: 150}
queries: {rate: 0, watch: 0, census: 0}
faults:
  - {what: revoke, who: sensor %d, at: 66500ms}
  - {what: cut, who: control %d, at: %v, for: 6s}
  - {what: kill, who: control %d, at: 71400ms}`, sensor, taker, cutAt, 1-taker))
		if err != nil {
			t.Fatal(err)
		}
		s, err := sim.New(sc, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		rowsAt := func(at time.Duration) (most int) {
			if err := s.RunUntil(t.Context(), at); err != nil {
				t.Fatal(err)
			}
			q := api.Query{Kind: s.Plan.Kind(sensor).String(), From: sim.Start.Add(65 * time.Second).Stamp(), To: sim.Start.Add(68 * time.Second).Stamp()}
			most = -1
			for range 2 {
				if a, err := s.Ask(t.Context(), q); err == nil && a.Label != api.Unavailable {
					most = max(most, len(slices.DeleteFunc(a.Readings, func(r api.Reading) bool { return r.Sensor != sensor })))
				}
			}
			return most
		}
		shown, later := rowsAt(70800*time.Millisecond), rowsAt(100*time.Second)
		s.Close()
		if shown == 1 && later == 0 {
			known.Issue(t, fmt.Sprintf("with control %d cut off at %v, the row is gone", taker, cutAt))
			return
		}
	}
	known.Issue(t, "")
}
