package transceiver

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestScheduleFollowsTheLayout(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		change      func(*roster.Config)
		wake, cycle time.Duration
	}{
		"default":   {func(*roster.Config) {}, 150 * ms, 170 * ms},
		"long":      {func(c *roster.Config) { c.Length = 1000 }, 75 * ms, 200 * ms},
		"dense":     {func(c *roster.Config) { c.Sensors[1] = 600 }, 150 * ms, 60 * ms},
		"told":      {func(c *roster.Config) { c.WakeInterval = 400 * ms }, 400 * ms, 170 * ms},
		"always on": {func(c *roster.Config) { c.MAC = roster.AlwaysOn }, 0, 0},
	} {
		config := roster.DefaultConfig(0, 2)
		c.change(&config)
		plan, err := roster.NewPlan(config)
		if err != nil {
			t.Fatal(err)
		}
		if s := ScheduleOf(plan); (s.WakeTime()-c.wake).Abs() > 10*ms || (s.CycleTime()-c.cycle).Abs() > 10*ms {
			t.Errorf("%s: wakes every %v, with a shared slot every %v", name, s.WakeTime(), s.CycleTime())
		}
	}
}

func TestEverySlotIsSharedOrOneCell(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(0, 2))
	s, next, used := ScheduleOf(plan), Cell(0), map[uint8]bool{}
	for slot := range Slot(1000) {
		cell, shared := s.CellOf(slot)
		if cell != next || shared != (s.NextShared(s.Start(slot)-1) == slot) && slot > 0 || !shared && s.SlotOf(cell) != slot {
			t.Fatalf("slot %d: cell %d, shared %v; want cell %d", slot, cell, shared, next)
		}
		if shared && s.Channel(1, slot) != s.Channel(OfStorage(0), slot) {
			t.Fatalf("shared slot %d has two channels", slot)
		}
		if !shared {
			next, used[s.Channel(1, slot)] = next+1, true
		}
	}
	if len(used) != channels {
		t.Errorf("a sensor uses %d channels", len(used))
	}
}

// A sensor that has yet to learn of a growth must still meet its neighbours, and the same trains.
func TestGrowthKeepsTheSchedule(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	first := ScheduleOf(plan)
	for _, sensors := range []int{250, 300, 20} {
		if plan, err = plan.Grown(roster.Growth{From: 1, Subregions: 2, Sensors: sensors}); err != nil {
			t.Fatal(err)
		}
		if s := ScheduleOf(plan); s != first {
			t.Errorf("with %d more, it wakes every %v with a shared slot every %v, and not %v and %v", sensors, s.WakeTime(), s.CycleTime(), first.WakeTime(), first.CycleTime())
		}
	}
}
