package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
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
	return loopOf([]int{0, 1, 2}, restarts, apart, from)
}

func loopOf(nodes []int, restarts int, apart, from time.Duration) string {
	faults := "faults:\n"
	for i := range time.Duration(restarts) {
		for _, node := range nodes {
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

// The nodes answer between restarts, though they log next to nothing.
func TestNeighboursThatRestartEverySecondRaiseNoSilenceAlarm(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 300, 700 * time.Millisecond, time.Minute
	s := tell(t, crashLoop(restarts, apart, from))
	if alarms := s.asking(from+restarts*apart, api.NodeDown); len(alarms) == 0 {
		t.Error("nothing tells of the loop")
	}
	s.expect(from+restarts*apart+15*time.Second, 1, api.Complete, api.GapsExplained)
	if alarms := s.alarmsAt(from+restarts*apart+2*time.Minute, api.Silence); len(alarms) != 0 {
		t.Errorf("with nobody dead: %+v", alarms)
	}
}

func TestSensorsThatDrownInACrashLoopAlarm(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 600, 700 * time.Millisecond, time.Minute
	const drown = "- {what: kill, who: subregion 1, share: 0.2, at: 70s}\n"
	for name, tc := range map[string]struct {
		faults string
		by     time.Duration
	}{
		"while one node loops":    {loopOf([]int{1}, restarts, apart, from), from + restarts*apart},
		"once three have stopped": {crashLoop(restarts/3, apart, from), from + restarts/3*apart + 6*time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if alarms := tell(t, tc.faults+drown).asking(tc.by, api.Silence); len(alarms) != 1 {
				t.Errorf("the alarms are %+v", alarms)
			}
		})
	}
}

// Its neighbour cannot take all of so long a subregion's reports.
func TestOneNodeThatLoopsBehindACrowdedDetourRaisesNoSilenceAlarm(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 500, 600 * time.Millisecond, 40 * time.Second
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nlayout: {subregions: 3, length: 1000}\nqueries: {rate: 0, watch: 0, census: 0}\n"+loopOf([]int{0}, restarts, apart, from)))
	if err != nil {
		t.Fatal(err)
	}
	if alarms := tellWith(t, sc, sim.Options{}).alarmsAt(from+restarts*apart, api.Silence); len(alarms) != 0 {
		t.Errorf("with nobody dead: %+v", alarms)
	}
}
