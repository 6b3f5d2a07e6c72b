package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// readButForLostSensors reports whether all that stands against a part is its gaps, or else the lost network's sensors. It is not complete.
func readButForLostSensors(a *api.Answer) bool {
	return a.Label == api.GapsExplained || strings.Contains(a.Subregions[0].Reason, "between a backup and its restore")
}

// The survivor fills every slot that the restored plan owes, and brings no word of the growth.
func TestAWindowInWhichALostNetworkHadMoreSensorsIsNeverComplete(t *testing.T) {
	t.Parallel()
	afterLostGrowth(t, true)
}

func TestASurvivorsGrowthTellsOfThoseSensorsAfterAnEarlierReleasesRestore(t *testing.T) {
	t.Parallel()
	afterLostGrowth(t, false)
}

func afterLostGrowth(t *testing.T, marked bool) {
	lost := running(t)
	lost.run(time.Minute)
	saved := lost.now
	plan, backup := lost.plan, lost.saved()
	lost.run(time.Minute)
	growth := roster.Amendment{Edition: 1, Growth: &roster.Growth{Spares: 2, From: plan.PeriodAt(lost.now) + 1}}
	grown := restoredBench{lost, lost.emptyBook(), nil}
	if err := grown.era.Revise(eraRoot, nil, revision.Change{Amend: &growth}); err != nil {
		t.Fatal(err)
	}
	lost.plan, lost.work = plan.Under([]roster.Amendment{growth}), nil
	clear(lost.nodes)
	for _, who := range lost.order {
		grown.startInEra(who, lost.disks[who])
	}
	lost.run(30 * time.Second)
	members := lost.plan.Members(2)
	added := members[slices.IndexFunc(members, func(id roster.SensorID) bool { return !plan.Exists(id) && lost.plan.Kind(id) == roster.Pressure })]
	flood := lost.skip(added)
	lost.hear(2, flood)
	lost.run(30 * time.Second)
	began, taken := plan.PeriodStart(growth.Growth.From), lost.plan.TimeOf(flood.Slot)
	survivor := lost.disks[store(2)]

	b := lost.beginEra(plan, marked)
	b.restoreBut(message.Addr{}, backup)
	if !marked {
		if err := b.era.Adopt(grown.era.State().Signed()...); err != nil {
			t.Fatal(err)
		}
	}
	b.startInEra(store(2), survivor)
	b.run(2 * time.Minute)
	a, _ := b.proven(began, taken)
	if a.Label != api.Unavailable || !readButForLostSensors(a) {
		t.Errorf("without the added sensor's flood, the part is %+v", a.Subregions[0])
	}
	if a, _ := b.proven(saved.Add(-time.Minute), saved.Add(100*time.Millisecond)); marked && !readButForLostSensors(a) {
		t.Errorf("just after the backup began, the part is %+v", a.Subregions[0])
	}
	for name, window := range map[string][2]roster.Time{"before the backup": {saved.Add(-time.Minute), saved.Add(-time.Millisecond)}, "after the restore": {b.now.Add(-time.Minute), b.now}} {
		if a, _ := b.proven(window[0], window[1]); a.Label != api.Complete {
			t.Errorf("%s, the part is %+v", name, a.Subregions[0])
		}
	}
}

func TestTheErasIncludeALostNetworksRestoreAndAreDatedByTheNetwork(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup, first := lost.saved(), lost.beginEra(lost.plan, true)
	now := lost.now.Add(2 * time.Hour)
	lost.now = now.Add(-time.Hour)
	b := lost.beginEra(lost.plan, true)
	if err := b.era.Adopt(first.era.State().Signed()...); err != nil {
		t.Fatal(err)
	}
	b.now = now
	b.restoreBut(message.Addr{}, backup)
	eras, began := b.control(0).Eras()
	if !slices.Equal(eras, []revision.Era{b.era.State().Era, first.era.State().Era}) || began[0].Sub(now).Abs() > time.Second {
		t.Errorf("after a restore at %v, the eras %v began at %v", now, eras, began)
	}
}
