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
// the exchanges from 10 s to 30 s, and those of the second minute.
func overBackhaul(t *testing.T, more string) (early, late []loadgen.Exchange) {
	t.Helper()
	sc := small(t, more)
	if err := sc.Resize(6); err != nil {
		t.Fatal(err)
	}
	sc.Queries.Rate = 20
	result, err := sim.Run(t.Context(), sc, sim.Options{For: 2 * time.Minute, Encode: true, Exchange: func(x *loadgen.Exchange) {
		if at := x.Sent.Sub(sim.Start); at >= time.Minute {
			late = append(late, *x)
		} else if at >= 10*time.Second && at < 30*time.Second {
			early = append(early, *x)
		}
	}})
	if err != nil || result.BrokenPromises > 0 || result.Backhaul.Sent == 0 {
		t.Fatal(result, err)
	}
	return early, late
}

func sortedWaits(exchanges []loadgen.Exchange) (waits []time.Duration) {
	for _, x := range exchanges {
		waits = append(waits, x.Received.Sub(x.Sent))
	}
	slices.Sort(waits)
	return waits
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
	// Probes are spaced out to save bytes, so a wait is a round trip, a spacing, and more of those if a probe is lost.
	for backhaul, longest := range map[string]time.Duration{
		"cellular": 350 * time.Millisecond, "storm-cellular": 550 * time.Millisecond, "satellite": 1050 * time.Millisecond,
		"[{subregions: 0, name: satellite}, {subregions: 1, name: storm-cellular}, {subregions: 3, name: cellular}]": 1050 * time.Millisecond,
	} {
		t.Run(backhaul, func(t *testing.T) {
			t.Parallel()
			early, late := overBackhaul(t, "deployment: {backhaul: "+backhaul+"}\nfaults: [{what: pause, who: storage 3, at: 40s}]")
			expectAvailable(t, late, 3)
			before, waits := sortedWaits(early), sortedWaits(late)
			if p99 := waits[len(waits)*99/100]; p99 > longest {
				t.Errorf("the p99 of %d waits is %v of virtual time", len(waits), p99)
			}
			if was, is := before[len(before)*3/4], waits[len(waits)*3/4]; is > was+was/20 {
				t.Errorf("the dead node takes the p75 from %v to %v", was, is)
			}
		})
	}
}

func TestACapturedNodeCannotSwampItsNeighboursBackhauls(t *testing.T) {
	t.Parallel()
	for _, backhaul := range []string{
		"storm-cellular", "{round_trip: 5ms, mbits: 0.256}",
		// Here the cheat's own link does not hold back the ration that it has saved up.
		"[{subregions: all, name: storm-cellular}, {subregions: 2, name: cellular, mbits: 1000}]",
	} {
		t.Run(backhaul, func(t *testing.T) {
			t.Parallel()
			_, late := overBackhaul(t, "deployment: {backhaul: "+backhaul+"}\nattackers: [{kind: swamp, subregions: 2, at: 30s}]")
			expectAvailable(t, late, 2)
		})
	}
}
