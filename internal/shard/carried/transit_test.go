package carried

import (
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestTransitKeepsTwoVersionsOfASlotForADay(t *testing.T) {
	c := roster.DefaultConfig(1e15, 4)
	c.ShardSize = 2
	plan, err := roster.NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	digest := func(p roster.Period, band roster.Band) report.Digest {
		return report.Digest{Claim: report.Claim{Slot: roster.Slot{Sensor: 1, Period: p}, Subregion: 3, Band: band}}
	}
	kept := transit{plan: plan, disk: disk.NewMemory()}
	if news := kept.keep([]report.Digest{digest(5, 1), digest(5, 1), digest(5, 2), digest(5, 3), digest(6, 1)}); len(news) != 3 {
		t.Errorf("these are new: %v", news)
	}
	if some, next := kept.between(3, 0, roster.MaxPeriods, 1); len(some) != 2 || next != 6 {
		t.Errorf("the first page has %v, and ends before period %d", some, next)
	}
	kept.expire(plan.PeriodStart(6).Add(transitKept))
	if some, _ := kept.between(3, 0, roster.MaxPeriods, 10); len(some) != 1 || some[0] != digest(6, 1) {
		t.Errorf("a day later it has %v", some)
	}
}

type countedScans struct {
	disk.Disk
	scans int
}

func (c *countedScans) Scan(from, to []byte, visit func(key, value []byte) bool) {
	c.scans++
	c.Disk.Scan(from, to, visit)
}

func TestExpiryVisitsOnlyTheSubregionsThatHaveDigests(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 1000))
	if err != nil {
		t.Fatal(err)
	}
	store := &countedScans{Disk: disk.NewMemory()}
	kept := transit{plan: plan, disk: store}
	for _, s := range []int{0, 500, 999} {
		kept.keep([]report.Digest{{Claim: report.Claim{Slot: roster.Slot{Sensor: 1, Period: 5}, Subregion: s}}})
	}
	kept.expire(plan.PeriodStart(6).Add(transitKept))
	if store.scans > 7 {
		t.Errorf("it scans the store %d times", store.scans)
	}
	if s, _, found := kept.first(0); found {
		t.Errorf("subregion %d still has its digest", s)
	}
}
