package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

const wideOutage = "{what: cut, from: backhaul, who: storage 2-4, at: 400s}"

// gravestLevel returns that of a danger in subregion 3, whose sensors have roamed among denser or sparser neighbours.
func gravestLevel(t *testing.T, own, others int, flooded float64, faults string) (gravest api.Level) {
	t.Helper()
	s := watch(t, fmt.Sprintf(`
seed: 1
layout: {subregions: 7, sensors: %d, length: 500, spares: 150, sizes: [{subregions: 3, sensors: %d}]}
mobility: {roam: 1000}
deployment: {replicas: 1}
values: {floods: [{subregions: 3, at: 420s, rise: 1s, share: %v}]}
faults: [%s]`, others, own, flooded, faults)).story
	for at := 440 * time.Second; at <= 640*time.Second; at += 10 * time.Second {
		for _, a := range s.alarmsAt(at, api.Danger) {
			if gravest != api.LevelAction {
				gravest = a.Level
			}
		}
	}
	return gravest
}

func TestThoseThatHadWalkedOutOfADenseSubregionThinNoShareInAnOutage(t *testing.T) {
	t.Parallel()
	for flooded, want := range map[float64]api.Level{0.28: api.LevelAction, 0.12: api.LevelWarning} {
		if got := gravestLevel(t, 300, 100, flooded, wideOutage); got != want {
			t.Errorf("with %v flooded: %s", flooded, got)
		}
	}
}

func TestThoseThatHadWalkedIntoASparseSubregionCountInAnOutage(t *testing.T) {
	t.Parallel()
	for flooded, want := range map[float64]api.Level{0.12: api.LevelWarning, 0.35: api.LevelAction} {
		if got := gravestLevel(t, 70, 200, flooded, wideOutage); got != want {
			t.Errorf("with %v flooded: %s", flooded, got)
		}
	}
}

func TestSparesThatReinforceASubregionCountInAnOutage(t *testing.T) {
	t.Parallel()
	faults := wideOutage
	for spare := 700 + 3*150; spare < 700+4*150; spare++ {
		faults += fmt.Sprintf(", {what: enroll, who: sensor %d, at: 20s}", spare)
	}
	if got := gravestLevel(t, 100, 100, 0.14, faults); got != api.LevelWarning {
		t.Errorf("a seep of 14%% is %s", got)
	}
}

func TestKnownIssueThoseThatLeaveADenseSubregionDuringAnOutageThinItsShare(t *testing.T) {
	t.Parallel()
	level := gravestLevel(t, 300, 100, 0.28, "{what: cut, from: backhaul, who: storage 2-4, at: 40s}")
	known.IssueIf(t, level != api.LevelAction, "a flood of 28% calls for no action")
}

func TestKnownIssueThoseThatEnterASparseSubregionDuringAnOutageAreNotCounted(t *testing.T) {
	t.Parallel()
	level := gravestLevel(t, 70, 200, 0.12, "{what: cut, from: backhaul, who: storage 3, at: 40s}, "+wideOutage)
	known.IssueIf(t, level == api.LevelAction, "a seep of 12% calls for action")
}
