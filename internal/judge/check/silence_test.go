package check

import (
	"fmt"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/world/truth"
)

// reporting has a sensor of subregion 3 take a reading each period for 10 minutes. Those from a time on get no receipt.
func (w *world) reporting(sensor int, unansweredFrom api.Time) {
	for t := start; t < start+10*minute; t += 30 * second {
		if t < unansweredFrom {
			w.add(store(sensor, t, 50, 3)...)
		} else {
			w.add(produce(sensor, t, 50, 3))
		}
	}
}

func (w *world) storageFault(what string, first, last int, at api.Time) {
	for s := first; s <= last; s++ {
		w.fault(what, fmt.Sprint("storage ", s), s, at)
	}
}

func TestASilenceAlarmNeedsSilentSensors(t *testing.T) {
	const struck = start + 5*minute
	for name, tc := range map[string]struct {
		plant  func(*world)
		broken int
	}{
		"nothing is wrong":         {func(w *world) { w.reporting(1, forever) }, 1},
		"control is cut off":       {func(w *world) { w.reporting(1, forever); w.fault(truth.Cut, "control 0", 0, struck) }, 1},
		"neighbours have no power": {func(w *world) { w.reporting(1, struck); w.storageFault(truth.PowerLoss, 2, 4, struck) }, 1},
		"one node has none":        {func(w *world) { w.reporting(1, struck); w.storageFault(truth.PowerLoss, 3, 3, struck) }, 1},
		"a sensor died far away":   {func(w *world) { w.fault(truth.Dead, "sensor 1", 7, struck) }, 1},
		"a sensor died there":      {func(w *world) { w.fault(truth.Dead, "sensor 1", 3, struck) }, 0},
		"the radio has stopped":    {func(w *world) { w.fault(truth.Kill, "radio 0", 3, struck) }, 0},
		"reports reach no node":    {func(w *world) { w.reporting(1, struck) }, 0},
	} {
		w := new(world)
		tc.plant(w)
		w.observe(struck+90*second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: struck + 80*second, Affected: []int{3}}})
		if r := w.checker(Options{}).Result(); r.BrokenPromises != tc.broken || r.Broken[silenceIsReal] != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestDrownedSensorsMustAlarmOnceTheirNodesAreBack(t *testing.T) {
	const drowned, repaired = start + minute, start + 10*minute
	for name, tc := range map[string]struct {
		outage, alarms bool
		until          api.Time
		broken         bool
	}{
		"too soon":                 {until: drowned + 80*second},
		"overdue":                  {until: drowned + 2*minute, broken: true},
		"shown":                    {until: drowned + 2*minute, alarms: true},
		"soon after the repair":    {outage: true, until: repaired + 5*minute},
		"overdue after the repair": {outage: true, until: repaired + 7*minute, broken: true},
	} {
		w := new(world)
		for id := range 15 {
			w.add(store(id, start, 50, 3)...)
			w.fault(truth.Dead, fmt.Sprint("sensor ", id), 3, drowned)
		}
		var alarms []api.Alarm
		if tc.outage {
			w.storageFault(truth.PowerLoss, 3, 3, start)
			w.repair("storage 3", 3, repaired)
			alarms = append(alarms, api.Alarm{ID: "node-down-3-1", Kind: api.NodeDown, Affected: []int{3}})
		}
		if tc.alarms {
			alarms = append(alarms, api.Alarm{ID: "silence-3-1", Kind: api.Silence, Opened: drowned, Subregions: []int{3}})
		}
		var nodes []api.Node
		for s := range subregions {
			nodes = append(nodes, api.Node{Subregion: s, State: api.StateUp})
		}
		for at := start; at <= tc.until; at += 10 * second {
			w.observations = append(w.observations, loadgen.Observation{At: nanos(at), Alarms: alarms, Nodes: nodes})
		}
		r := w.checker(Options{Network: Network{Sensors: slices.Repeat([]int{50}, subregions), Reach: 1}}).Result()
		if r.Broken[silenceIsShown] != r.BrokenPromises || (r.BrokenPromises > 0) != tc.broken {
			t.Errorf("%s: %s", name, r.Details())
		}
	}
}

func TestOnlyStoppedSensorsMayBeSaidToHaveStopped(t *testing.T) {
	const struck = start + 5*minute
	for _, dead := range []bool{false, true} {
		w := new(world)
		if w.reporting(1, struck); dead {
			w.fault(truth.Dead, "sensor 2", 3, struck)
		}
		w.observe(struck+90*second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: struck + 80*second, Affected: []int{3}, Reason: "3 stopped reporting."}})
		if r := w.checker(Options{}).Result(); r.Broken[silenceIsReal] != count(!dead) {
			t.Errorf("dead is %v: %s", dead, r.Details())
		}
	}
}

func TestAnAlarmMayBlameADetourOnlyIfTheNodeHasBeenOut(t *testing.T) {
	const opened = start + 8*minute
	for struck, broken := range map[api.Time]int{start + minute: 0, opened - 10*second: 1, forever: 1} {
		w := new(world)
		w.reporting(1, struck)
		if struck != forever {
			w.storageFault(truth.PowerLoss, 3, 3, struck)
		}
		w.observe(opened+second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: opened, Raised: opened, Affected: []int{3}, Reason: "Their storage node is out."}})
		if r := w.checker(Options{}).Result(); r.Broken[silenceIsReal] != broken {
			t.Errorf("struck at %v: %s", struck, r.Details())
		}
	}
}

func TestASlowNodeIsOutOnlyIfItAcknowledgesNothing(t *testing.T) {
	const opened = start + 8*minute
	for _, killed := range []bool{false, true} {
		for lastReceipt, broken := range map[api.Time]int{start + minute: 0, forever: 1} {
			w := new(world)
			w.reporting(1, start+minute)
			w.reporting(2, lastReceipt)
			w.storageFault(slowFault, 3, 3, start+minute)
			if killed {
				w.repair("storage 3", 3, opened-10*second)
				w.storageFault(truth.Kill, 3, 3, opened-10*second)
			}
			w.observe(opened+second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: opened, Raised: opened, Affected: []int{3}, Reason: "Their storage node is out."}})
			if r := w.checker(Options{}).Result(); r.Broken[silenceIsReal] != broken {
				t.Errorf("with receipts until %v, and killed %v: %s", lastReceipt, killed, r.Details())
			}
		}
	}
}

func TestAnAlarmMayNotBlameADetourThatWorks(t *testing.T) {
	const opened = start + 8*minute
	w := new(world)
	w.storageFault(truth.PowerLoss, 3, 3, start+minute)
	for t := start; t < opened; t += 30 * second {
		w.add(produce(1, t, 50, 3), witness(1, t, 2))
	}
	w.observe(opened+second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: opened, Raised: opened, Affected: []int{3}, Reason: "Their storage node is out."}})
	if r := w.checker(Options{}).Result(); r.Broken[silenceIsReal] != 1 {
		t.Error(r.Details())
	}
}

// A node that no control process reaches takes the witnesses' reports itself. One that lacks only its backups keeps nothing from control.
func TestWitnessesProveNoDetourRoundANodeThatIsCutFromControl(t *testing.T) {
	const opened = start + 8*minute
	for what, broken := range map[string]int{truth.Cut: 0, truth.CutControl: 0, truth.CutBackup: 1, truth.Kill: 1} {
		w := new(world)
		w.storageFault(what, 3, 3, start+minute)
		for t := start; t < opened; t += 30 * second {
			w.add(produce(1, t, 50, 3), witness(1, t, 2))
		}
		w.observe(opened+second, []api.Alarm{{ID: "silence-3-1", Kind: api.Silence, Opened: opened, Raised: opened, Affected: []int{3}, Reason: "Their storage node is out."}})
		if r := w.checker(Options{}).Result(); r.Broken[silenceIsReal] != broken {
			t.Errorf("%s: %s", what, r.Details())
		}
	}
}
