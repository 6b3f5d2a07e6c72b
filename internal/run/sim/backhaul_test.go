package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
)

// overBackhaul runs six subregions for two minutes of virtual time, and returns
// the exchanges of the second.
func overBackhaul(t *testing.T, more string) (exchanges []loadgen.Exchange) {
	t.Helper()
	sc := small(t, more)
	if err := sc.Resize(6); err != nil {
		t.Fatal(err)
	}
	sc.Queries.Rate = 20
	var all []loadgen.Exchange
	result, err := sim.Run(t.Context(), sc, sim.Options{For: 2 * time.Minute, Encode: true, Exchange: func(x *loadgen.Exchange) { all = append(all, *x) }})
	if err != nil || result.BrokenPromises > 0 || result.Backhaul.Sent == 0 {
		t.Fatal(result, err)
	}
	from := all[len(all)-1].Sent.Add(-time.Minute)
	return slices.DeleteFunc(all, func(x loadgen.Exchange) bool { return x.Sent < from })
}

func expectAvailable(t *testing.T, exchanges []loadgen.Exchange, except int) {
	t.Helper()
	for _, x := range exchanges {
		for _, p := range x.Answer.Subregions {
			if p.Label == api.Unavailable && p.Subregion != except {
				t.Fatalf("at %v: %s", x.Sent, p.Reason)
			}
		}
	}
}

func TestOneConfigurationServesEveryBackhaulAndNobodyWaitsForADeadNode(t *testing.T) {
	t.Parallel()
	for backhaul, longest := range map[string]time.Duration{
		"cellular": 100 * time.Millisecond, "storm-cellular": 210 * time.Millisecond, "satellite": 600 * time.Millisecond,
		"[{subregions: 0, name: satellite}, {subregions: 1, name: storm-cellular}, {subregions: 3, name: cellular}]": 600 * time.Millisecond,
	} {
		t.Run(backhaul, func(t *testing.T) {
			t.Parallel()
			exchanges := overBackhaul(t, "deployment: {backhaul: "+backhaul+"}\nfaults: [{what: pause, who: storage 3, at: 40s}]")
			expectAvailable(t, exchanges, 3)
			var waits []time.Duration
			for _, x := range exchanges {
				waits = append(waits, x.Received.Sub(x.Sent))
			}
			slices.Sort(waits)
			if p99 := waits[len(waits)*99/100]; p99 > longest*3/2+25*time.Millisecond {
				t.Errorf("the p99 of %d waits is %v of virtual time", len(waits), p99)
			}
		})
	}
}

func TestACapturedNodeCannotSwampItsNeighboursBackhauls(t *testing.T) {
	t.Parallel()
	expectAvailable(t, overBackhaul(t, "deployment: {backhaul: storm-cellular}\nattackers: [{kind: swamp, subregions: 2, at: 30s}]"), 2)
}
