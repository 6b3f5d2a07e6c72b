package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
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

// longLoop keeps restarting three neighbours for a quarter of an hour.
func longLoop(apart time.Duration) (faults string) {
	for at := time.Minute; at < 15*time.Minute; at += apart {
		faults += fmt.Sprintf("- {what: restart, who: storage 0-2, at: %v}\n", at)
	}
	return "faults:\n" + faults
}

func TestACrashLoopExcusesASilenceForOnlyTenMinutes(t *testing.T) {
	t.Parallel()
	for drowned, want := range map[string]int{"": 0, "- {what: kill, who: subregion 1, share: 0.2, at: 70s}\n": 1} {
		t.Run(fmt.Sprint(want, " alarms"), func(t *testing.T) {
			t.Parallel()
			if alarms := tell(t, longLoop(1500*time.Millisecond)+drowned).alarmsAt(12*time.Minute, api.Silence); len(alarms) != want {
				t.Errorf("the alarms are %+v", alarms)
			}
		})
	}
}

// Lives of under a second log too little to hear everyone in ten minutes. A replica that follows another can also see too few starts to know of the loop.
func TestKnownIssueNeighboursInAFastCrashLoopRaiseASilenceAlarm(t *testing.T) {
	t.Parallel()
	const idle = "extends: storm\nlayout: {subregions: 4, sensors: 50, length: 200}\nmobility: {roam: 60}\nqueries: {rate: 0, watch: 0, census: 0}\n"
	for name, tc := range map[string]struct{ apart, by time.Duration }{
		"after ten minutes": {300 * time.Millisecond, 12 * time.Minute},
		"at a follower":     {700 * time.Millisecond, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), []byte(idle+longLoop(tc.apart)))
			if err != nil {
				t.Fatal(err)
			}
			s, err := sim.New(sc, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			alarms := story{t, s}.alarmsAt(tc.by, api.Silence)
			known.IssueIf(t, len(alarms) > 0, "living sensors have a silence alarm")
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

func TestADrowningBehindNeighboursInACrashLoopAlarms(t *testing.T) {
	t.Parallel()
	s := tell(t, longLoop(1500*time.Millisecond)+"- {what: kill, who: subregion 1, share: 0.5, at: 70s}\n")
	if len(s.alarmsAt(8*time.Minute, api.Silence)) == 0 {
		t.Error("half of the sensors have drowned, with no alarm in over six minutes")
	}
}

// A death counts while the node's health is still taken for well, and its restart counts again.
func TestKnownIssueFiveShortDeathsAreCalledTen(t *testing.T) {
	t.Parallel()
	faults := "faults:\n"
	for i := range time.Duration(5) {
		faults += fmt.Sprintf("- {what: kill, who: storage 1, at: %v, for: 2100ms}\n", time.Minute+i*22337*time.Millisecond)
	}
	alarms := tell(t, faults).alarmsAt(3*time.Minute, api.NodeDown)
	known.IssueIf(t, len(alarms) > 0, "an alarm says that the node has failed at least 10 times")
}
