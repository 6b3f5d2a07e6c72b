package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
)

func TestANodeThatHasKeptRestartingIsAvailableSoonAfterItStops(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 60, 2 * time.Second, time.Minute
	faults := "faults:\n"
	for i := range time.Duration(restarts) {
		faults += fmt.Sprintf("- {what: restart, who: storage 1, at: %v}\n", from+i*apart)
	}
	s := tell(t, faults)
	s.expect(from+restarts*apart+15*time.Second, 1, api.Complete, api.GapsExplained)
	s.expect(from+restarts*apart+90*time.Second, 1, api.Complete)
}

// crashLoop returns the faults that keep restarting three neighbouring storage nodes.
func crashLoop(restarts int, apart, from time.Duration) string {
	faults := "faults:\n"
	for i := range time.Duration(restarts) {
		for node := range 3 {
			faults += fmt.Sprintf("- {what: restart, who: storage %d, at: %v}\n", node, from+i*apart)
		}
	}
	return faults
}

// No start lasts long enough to pay for its chain, so what each has earned must add up.
func TestNeighboursThatKeepRestartingStillStoreMostReadings(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 90, 4 * time.Second, time.Minute
	s := tell(t, crashLoop(restarts, apart, from))
	s.runUntil(from + restarts*apart - time.Second)
	a := s.mustAsk(api.Query{Kind: "pressure", Subregions: []int{1}, Last: 4 * time.Minute})
	if owed := s.Plan.Sensors[1] / 2 * int(4*time.Minute/s.Plan.Period); len(a.Readings) < owed*2/3 {
		t.Errorf("%d of about %d readings have come", len(a.Readings), owed)
	}
}

// The nodes answer between restarts, so their subregions count as within earshot, though they log next to nothing.
func TestKnownIssueNeighboursThatRestartEverySecondRaiseASilenceAlarm(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 300, 700 * time.Millisecond, time.Minute
	run, err := sim.New(small(t, crashLoop(restarts, apart, from)), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer run.Close()
	story{t, run}.expect(from+restarts*apart+15*time.Second, 1, api.Complete, api.GapsExplained)
	found := ""
	for _, v := range run.Result().Violations {
		if v.Rule != "no silence alarm without silent sensors" {
			t.Fatal(v)
		}
		found = v.Detail
	}
	known.Issue(t, found)
}
