package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// loseSubregion2 wipes all that hold its segments, and the office log that lists them.
func (b *bench) loseSubregion2() {
	b.work = nil
	for _, who := range []message.Addr{store(1), store(2), store(3), center(0)} {
		b.start(who, disk.NewMemory())
	}
}

// unlistedAlarms returns the alarms about history that was lost with its list.
func (b *bench) unlistedAlarms() []api.Alarm {
	return slices.DeleteFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind != api.Disk || !strings.Contains(a.Reason, "nor the list") })
}

func TestAProofHoldsThoughItsSegmentIsLostWithItsList(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	missing := b.skip(21)
	carrier := b.reading(15, missing.Period, 0)
	carrier.HasReading, carrier.Block.Plain = false, []report.Digest{missing.Claim(b.plan).Digest(b.ring.For(21))}
	b.hear(1, carrier)
	b.run(sealedWithin)
	q := b.intervalOf(2, missing.Period)
	if _, section := b.proven(q.From, q.To); len(section.Batches) == 0 {
		t.Fatal("the neighbour's batch was not kept as evidence")
	}
	b.loseSubregion2()
	b.run(75 * time.Second)
	if a, _ := b.proven(q.From, q.To); a.Label != api.GapsExplained || a.Totals.Silent == 0 {
		t.Errorf("it is %s, with %+v", a.Label, a.Totals)
	}
}

func TestHistoryThatIsLostWithItsListRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica)
	b.run(sealedWithin)
	b.loseSubregion2()
	b.run(time.Minute)
	if all := b.unlistedAlarms(); len(all) != 1 || !slices.Equal(all[0].Subregions, []int{2}) || all[0].Closed != nil {
		t.Fatalf("alarms: %+v", b.alarms(0))
	}
	b.run(sealedWithin)
	if all := b.unlistedAlarms(); len(all) != 1 || all[0].Closed == nil {
		t.Errorf("later: %+v", b.alarms(0))
	}
}

func TestKnownIssueHistoryThatIsLostEverywhereWithItsListsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	b, found := running(t, sealsSoon, oneReplica), ""
	b.run(sealedWithin)
	if len(b.segments(center(0), 2, 1)) == 0 {
		t.Fatal("nothing has been sealed")
	}
	b.loseSubregion2()
	b.start(store(0), disk.NewMemory())
	b.start(store(4), disk.NewMemory())
	if b.run(2 * time.Minute); len(b.alarmsOfKind(api.Disk)) == 0 {
		found = "every copy of the history is gone, and no disk alarm says so"
	}
	known.Issue(t, found)
}

func TestAWholeShardsLostHistoryRaisesAnAlarmIfAnotherShardHasItsOwn(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica, func(c *roster.Config) { c.ShardSize, c.Sensors = 5, slices.Repeat(c.Sensors, 2) })
	b.run(sealedWithin)
	b.work = nil
	for s := range b.plan.Followed(0).All {
		b.start(store(s), disk.NewMemory())
	}
	b.start(center(0), disk.NewMemory())
	// The other shard's control process has copies of the nearer three subregions.
	b.run(2 * time.Minute)
	if all := b.unlistedAlarms(); len(all) != 1 || !slices.Equal(all[0].Subregions, []int{0, 1}) {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

func TestASubregionThatWasNeverHeardHasLostNoHistory(t *testing.T) {
	t.Parallel()
	b := newBench(t, sealsSoon, oneReplica)
	for _, id := range b.plan.Members(2) {
		b.mute[id] = true
	}
	b.run(sealedWithin + time.Minute)
	if len(b.segments(center(0), 1, 5)) == 0 || len(b.segments(center(0), 2, 1)) > 0 {
		t.Fatal("the others alone should have been sealed")
	}
	b.start(center(0), disk.NewMemory())
	b.run(2 * time.Minute)
	if all := b.unlistedAlarms(); len(all) > 0 {
		t.Errorf("alarms: %+v", all)
	}
}

// grownWhileOff returns a network whose subregion 5 began during a stop, once that time is sealed.
func grownWhileOff(t *testing.T) *bench {
	t.Helper()
	b := running(t, sealsSoon, oneReplica, longIntervals)
	// The interval has readings from before the stop, and the subregion begins within it.
	in := segment.IntervalAt(b.plan, 0, b.plan.PeriodAt(b.now)+b.plan.IntervalPeriods())
	b.run(b.plan.PeriodStart(in.First + 1).Sub(b.now))
	b.addSubregion5(b.start)
	b.run(5 * time.Second)
	clear(b.nodes)
	b.work, b.unacknowledged = nil, nil
	b.now = b.now.Add(2 * sealedWithin)
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
	b.runGrown(sealedWithin)
	if len(b.segments(center(0), 1, in.First)) == 0 || len(b.segments(center(0), 5, in.First)) > 0 {
		t.Fatal("the others alone should have sealed that interval")
	}
	return b
}

func TestASubregionThatBeganWhileTheNetworkWasOffHasLostNoHistory(t *testing.T) {
	t.Parallel()
	if all := grownWhileOff(t).unlistedAlarms(); len(all) > 0 {
		t.Errorf("alarms: %+v", all)
	}
}

// alarmsOnLosingSubregion5 wipes all that hold its segments and their list.
func (b *bench) alarmsOnLosingSubregion5() bool {
	b.work = nil
	for _, who := range []message.Addr{store(3), store(4), store(5), center(0)} {
		b.start(who, disk.NewMemory())
	}
	b.runGrown(time.Minute)
	return slices.ContainsFunc(b.unlistedAlarms(), func(a api.Alarm) bool { return slices.Contains(a.Subregions, 5) })
}

func TestLostHistoryThatBeginsInAStopRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	b := grownWhileOff(t)
	b.runGrown(2 * sealedWithin)
	if !b.alarmsOnLosingSubregion5() {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

func longIntervals(c *roster.Config) { c.Interval = 12 }

func TestAnAddedSubregionsHistoryThatIsLostWithItsListRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	b := running(t, sealsSoon, oneReplica, longIntervals)
	b.run(b.plan.PeriodStart(b.plan.IntervalPeriods() + 1).Sub(b.now))
	b.addSubregion5(b.start)
	b.runGrown(2 * sealedWithin)
	if !b.alarmsOnLosingSubregion5() {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}

func TestLostHistoryOfANetworkThatWasStartedLateRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	b := newBench(t, sealsSoon, oneReplica)
	clear(b.nodes)
	b.work, b.unacknowledged = nil, nil
	b.now = b.now.Add(2 * sealedWithin)
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
	b.run(2 * sealedWithin)
	if all := b.unlistedAlarms(); len(all) > 0 {
		t.Fatalf("before the loss: %+v", all)
	}
	b.loseSubregion2()
	b.run(time.Minute)
	if all := b.unlistedAlarms(); len(all) != 1 || !slices.Equal(all[0].Subregions, []int{2}) {
		t.Errorf("alarms: %+v", b.alarms(0))
	}
}
