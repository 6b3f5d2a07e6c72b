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

// The survivor fills every slot that the restored plan owes. It comes with its store alone, as when that is handed to a namesake.
func TestAWindowInWhichALostNetworkHadMoreSensorsIsNeverComplete(t *testing.T) {
	t.Parallel()
	lost := running(t)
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

	b := lost.beginEra(plan, true)
	b.restoreBut(message.Addr{}, backup)
	b.startInEra(store(2), survivor)
	b.run(2 * time.Minute)
	a, _ := b.proven(began, taken)
	if a.Label != api.Unavailable || !strings.Contains(a.Subregions[0].Reason, "lacks sensors which were added later") {
		t.Errorf("without the added sensor's flood, the part is %+v", a.Subregions[0])
	}
	for name, window := range map[string][2]roster.Time{"before the growth": {began.Add(-time.Minute), began.Add(-time.Millisecond)}, "after the restore": {b.now.Add(-time.Minute), b.now}} {
		if a, _ := b.proven(window[0], window[1]); a.Label != api.Complete {
			t.Errorf("%s, the part is %+v", name, a.Subregions[0])
		}
	}
}
