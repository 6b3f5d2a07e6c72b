package study

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
)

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

func drowning(t *testing.T, seed uint64, name string) Drowning {
	t.Parallel()
	runs := NewDrownings(seed, 1, name)
	if err := runs.Run(t.Context(), 1); err != nil || runs[0].BrokenPromises > 0 || runs[0].False {
		t.Fatalf("got %+v, %v", runs, err)
	}
	return runs[0]
}

// Of the 183 that drown in this draw, 178 were last heard in their subregion of 200.
func TestNineTenthsThatDrownBehindACrowdedDetourAlarmAtOnce(t *testing.T) {
	if run := drowning(t, 2, "outage in a flood, nine tenths"); time.Duration(run.Alarm) > 79*time.Second || run.Needless {
		t.Errorf("got %+v", run)
	}
}

// In this draw an end node's detour sheds a seventh of the living for over five minutes, many of them side by side.
func TestADetourThatShedsAFewSensorsForLongRaisesNoAlarm(t *testing.T) {
	if run := drowning(t, 3, "outage in a flood, nobody"); run.Needless {
		t.Errorf("got %+v", run)
	}
}

func TestKnownIssueTheLivingBehindACrowdedDetourRaiseASilenceAlarm(t *testing.T) {
	known.IssueIf(t, drowning(t, 12, "outage, nobody").Needless, "an alarm says that sensors are unheard, and none is dead")
}

// Eleven sensors drown in this draw.
func TestAFewThatDrownBehindALossyDetourAlarmWithinTwoMinutes(t *testing.T) {
	if run := drowning(t, 3, "outage, 30 m"); time.Duration(run.Alarm) > 2*time.Minute || run.Needless {
		t.Errorf("got %+v", run)
	}
}

// In this draw and the next test's, a deep flood and a lossy radio have left the whole subregion unheard, and alarmed, before anybody drowns.
// Here the rolls soon name all the living again.
func TestADrowningAmongSensorsThatAreUnheardAlreadyAsksOnceRollsShowIt(t *testing.T) {
	if run := drowning(t, 201, "outage in a flood, 80 m"); !run.Needless || time.Duration(run.Alarm) > 2*time.Minute {
		t.Errorf("got %+v", run)
	}
}

func TestKnownIssueADrowningAmongSensorsThatAreUnheardAlreadyAsksLate(t *testing.T) {
	t.Parallel()
	known.IssueIf(t, slices.ContainsFunc([]uint64{208, 104}, func(seed uint64) bool {
		runs := NewDrownings(seed, 1, "outage in a flood, 80 m")
		if err := runs.Run(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
		return runs[0].Needless && time.Duration(runs[0].Alarm) > 2*time.Minute
	}), "the alarm that stands does not ask again within two minutes of the drowning")
}
