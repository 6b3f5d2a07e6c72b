package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// addSubregion5 restarts every process under a plan with one more subregion. Its node takes up any disk that it has had.
func (b *bench) addSubregion5(start func(message.Addr, *disk.Memory)) {
	growth := &roster.Growth{Subregions: 1, Sensors: perSubregion, From: b.plan.PeriodAt(b.now) + 2}
	b.plan, b.work = b.plan.Under([]roster.Amendment{{Edition: 1, Growth: growth}}), nil
	b.order = append([]message.Addr{store(5)}, b.order...)
	if b.disks[store(5)] == nil {
		b.disks[store(5)] = disk.NewMemory()
	}
	clear(b.nodes)
	for _, who := range b.order {
		start(who, b.disks[who])
	}
}

// runGrown is run with subregion 5's sensors too.
func (b *bench) runGrown(d time.Duration) {
	for range d / time.Second {
		for _, id := range b.plan.Members(5)[:perSubregion] {
			if p := b.plan.LastDue(id, b.now); p >= b.plan.FirstPeriod(id) && !b.mute[id] {
				b.hear(5, b.reading(id, p, ordinary))
			}
		}
		b.run(time.Second)
	}
}

// restoreUngrown restores a backup from before addSubregion5, with new disks for all. It returns the lost network's.
func (b *bench) restoreUngrown(backup *disk.Memory) (_ restoredBench, survivors map[message.Addr]*disk.Memory) {
	restored := b.beginEra(b.plan.Origin(), true)
	survivors, b.disks, b.order = b.disks, map[message.Addr]*disk.Memory{}, b.order[1:]
	restored.restoreBut(store(5), backup)
	return restored, survivors
}

func TestASurvivorBringsNoRetirementToASubregionThatIsAddedAgain(t *testing.T) {
	t.Parallel()
	lost := running(t)
	backup := lost.saved()
	lost.addSubregion5(lost.start)
	lost.runGrown(time.Minute)
	dead := lost.plan.Members(5)[1]
	lost.retireAsOperator(dead)

	b, survivors := lost.restoreUngrown(backup)
	b.addSubregion5(b.startInEra)
	b.runGrown(time.Minute)
	b.imports(nil, survivors[store(5)])
	since := b.above80(5)
	since.From, since.To = b.now, b.now.Add(time.Minute)
	b.runGrown(90 * time.Second)
	if a := b.askAt(0, since); a.Label != api.GapsExplained || len(a.Gaps) != 1 || a.Gaps[0].Sensor != int(dead) || a.Subregions[0].Retired > 0 {
		t.Errorf("it is %+v, with %d withdrawals and %d gaps", a.Subregions, b.withdrawals(0), len(a.Gaps))
	}
}
