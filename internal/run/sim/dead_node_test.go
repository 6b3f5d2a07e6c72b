package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/world/truth"
)

// The subregions have the default size and density, at which one backup's relays have no room for a second subregion's reports.
func TestADeadNodesSubregionIsStillHeard(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		dead     []int
		scenario string
	}{
		"the first": {[]int{0}, "layout: {subregions: 3}\nfaults: [{what: kill, who: storage 0, at: 1m}]"},
		"the last, in a flood": {[]int{2}, `layout: {subregions: 3}
values: {floods: [{subregions: 2, at: 2m, share: 0.33}]}
faults: [{what: kill, who: storage 2, at: 1m}]`},
		// Neither of the nodes that are left has a backup.
		"two, on a border of shards": {[]int{1, 2}, `layout: {subregions: 4}
faults: [{what: kill, who: storage 1-2, at: 1m}]`},
		"the first that was added": {[]int{2}, `layout: {subregions: 2}
changes: [{at: 10s, subregions: 5}]
faults: [{what: kill, who: storage 2, at: 2m}]`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watch(t, "deployment: {replicas: 1, shard_size: 2, backhaul: cellular}\n"+tc.scenario)
			if late := w.lateRows(tc.dead); late != "" {
				t.Error(late)
			}
			w.expect(w.Elapsed(), tc.dead[0], api.Unavailable)
			if silence := w.alarmsAt(w.Elapsed(), api.Silence); len(silence) > 0 {
				t.Errorf("got %+v", silence)
			}
		})
	}
}

// One backup is left for both subregions, and its relays have no room for all their packs.
func TestKnownIssueTheTwoOutermostNodesDeadLeaveReadingsLate(t *testing.T) {
	t.Parallel()
	w := watch(t, "layout: {subregions: 4}\ndeployment: {replicas: 1}\nfaults: [{what: kill, who: storage 0-1, at: 1m}]")
	known.Issue(t, w.lateRows([]int{0, 1}))
}

// lateRows follows some subregions' readings from 6 to 10 minutes. It returns "" if 99% were rows within five minutes.
func (w *watched) lateRows(subregions []int) string {
	late, all := 0, 0
	for at := 6 * time.Minute; at < 10*time.Minute; at += 30 * time.Second {
		w.runUntil(at + 5*time.Minute)
		lacking, of := w.unshown(at, at+30*time.Second, false, func(e truth.Event) bool { return slices.Contains(subregions, e.Subregion) })
		late, all = late+lacking, all+of
	}
	if all < 500 || late*100 > all {
		return fmt.Sprintf("%d of %d readings were no rows within five minutes", late, all)
	}
	return ""
}

// A sensor that gathers its readings must not wait for its next pack to learn that the primary is back.
func TestReadingsArePromptAsSoonAsAnEndNodeIsBack(t *testing.T) {
	t.Parallel()
	w := watch(t, "layout: {subregions: 3}\ndeployment: {replicas: 1}\nfaults: [{what: kill, who: storage 0, at: 1m, for: 4m}]")
	w.runUntil(5*time.Minute + 45*time.Second)
	if late, all := w.unshown(5*time.Minute+10*time.Second, 5*time.Minute+27*time.Second, false, func(e truth.Event) bool { return e.Subregion == 0 }); late*10 > all {
		t.Errorf("%d of %d readings were no rows by the watermark", late, all)
	}
}

// The first minutes' resends would tire the relays beside the backup. About 4.6% of readings are then late, and otherwise 0.9%.
// One seed cannot tell the two apart.
func TestAnEndNodesReadingsAreRowsAMinuteAfterTheyAreTaken(t *testing.T) {
	t.Parallel()
	lateInAll, taken := 0, 0
	for seed := 1; seed <= 3; seed++ {
		w := watch(t, fmt.Sprintf(`
seed: %d
layout: {subregions: 3}
deployment: {replicas: 1}
faults: [{what: kill, who: storage 0, at: 35s}]`, seed))
		w.runUntil(340 * time.Second)
		late, all := w.unshown(100*time.Second, 280*time.Second, false, func(e truth.Event) bool { return e.Subregion == 0 })
		if all < 500 || late*25 > all {
			t.Errorf("seed %d: %d of %d readings that are one to four minutes old are no rows", seed, late, all)
		}
		lateInAll, taken = lateInAll+late, taken+all
	}
	if lateInAll*40 > taken {
		t.Errorf("in all, %d of %d are no rows", lateInAll, taken)
	}
}
