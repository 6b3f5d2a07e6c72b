package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// stillLevee is a levee whose subregion 2 has a lasting boil in its first cell, and some other water.
type stillLevee struct {
	*rig
	random  *rand.Rand
	sensors []roster.SensorID
	// kPa gives what the other water reads at a position, or 0. A sensor for which silent holds sends nothing, and one that is late is held back.
	kPa          func(x int) float64
	silent, late func(x int) bool
	heldBack     []*report.Report
}

func newStillLevee(t *testing.T, seed uint64) *stillLevee {
	never := func(int) bool { return false }
	r := newRig(t, func(c *roster.Config) {
		c.Period, c.Reach, c.Sensors, c.Remind = 30*time.Second, 0, []int{2, 2, 200, 2, 2}, 24*time.Hour
	})
	sensors := slices.DeleteFunc(slices.Clone(r.Plan.Members(2)[:200]), func(id roster.SensorID) bool { return r.Plan.Kind(id) != roster.Pressure })
	return &stillLevee{rig: r, random: rand.New(rand.NewPCG(seed, 2)), sensors: sensors, kPa: level(0), silent: never, late: never}
}

// flow lets some time pass, and returns how often subregion 2's dangers have asked in it. One reading in a hundred is high by chance.
func (v *stillLevee) flow(d time.Duration) (asks int) {
	before := v.dangerAsks()
	for range d / time.Second {
		v.After(time.Second)
		var arriving []*report.Report
		for i, id := range v.sensors {
			p, x := v.Plan.LastDue(id, v.Now()), i*255/len(v.sensors)
			if p == v.Plan.LastDue(id, v.Now().Add(-time.Second)) || v.silent(x) {
				continue
			}
			kPa := max(50, v.kPa(x))
			if 18 <= x && x < 31 || v.random.IntN(100) == 0 {
				kPa = max(kPa, 100)
			}
			rep := parttest.Reading(id, p)
			if rep.Subregion, rep.X, rep.Value = 2, uint8(x), roster.ValueOf(kPa); v.late(x) {
				v.heldBack = append(v.heldBack, rep)
			} else {
				arriving = append(arriving, rep)
			}
		}
		v.enter(arriving)
		v.look()
	}
	return v.dangerAsks() - before
}

func (v *stillLevee) enter(reports []*report.Report) {
	var all []ledger.Verified
	for _, rep := range reports {
		all = append(all, ledger.Verified{Report: rep})
	}
	v.Ledger.Enter(all)
}

func (v *stillLevee) openCells() cell.Steps {
	return v.Sub.Alarms.Latest(api.Danger).OpenCells("pressure above", 1)
}

func between(west, east int, kPa float64) func(int) float64 {
	return func(x int) float64 {
		if x < west || x >= east {
			return 0
		}
		return kPa
	}
}

// This owes nothing to the judge. Floods and boils come and go beside the lasting one, under the default rules.
func TestEachWaterThatComesAfterACalmAsksInRandomStories(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := newStillLevee(t, seed)
			v.flow(3 * time.Minute)
			for turn := range 5 {
				west, began := 120+v.random.IntN(2)*51, v.Now()
				middle := 1 + v.Plan.CellOf(uint8(west+6))
				if v.kPa = between(west, west+13, 100); v.random.IntN(2) == 0 {
					v.kPa = level(100)
				}
				v.flow(time.Duration(100+v.random.IntN(100)) * time.Second)
				if !slices.ContainsFunc(v.Sub.Alarms.Latest(api.Danger).Asks, func(a alarm.Ask) bool { _, asks := a.Cells.At(middle); return asks && a.At > began }) {
					t.Errorf("water %d has not asked in cell %d", turn, middle)
				}
				if v.random.IntN(3) == 0 {
					v.open() // a new watcher remembers only what is recorded
				}
				v.kPa = level(0)
				if asks := v.flow(8 * time.Minute); asks > 0 || v.openCells() != ".0...." {
					t.Errorf("the calm after water %d asks %d times, and leaves %q open", turn, asks, v.openCells())
				}
			}
			before := v.dangerAsks()
			v.Ledger.List(ledger.Arrived, 2, 0, v.Plan.PeriodAt(v.Now()))
			if v.flow(2 * time.Minute); v.dangerAsks() != before {
				t.Errorf("judged once more, it asks %d more times", v.dangerAsks()-before)
			}
		})
	}
}

func TestMissingDataClosesNoCell(t *testing.T) {
	for name, hide := range map[string]func(*stillLevee){
		"its sensors fall silent":        func(v *stillLevee) { v.silent = func(x int) bool { return 120 <= x && x < 140 } },
		"its subregion is not available": func(v *stillLevee) { v.condition = availability.Unchecked },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newStillLevee(t, 1)
			v.kPa = between(120, 140, 100)
			v.flow(3 * time.Minute)
			v.kPa = level(0)
			hide(v)
			if v.flow(15 * time.Minute); v.openCells() != ".0.0.." {
				t.Errorf("%q are open", v.openCells())
			}
		})
	}
}

func TestABoilThatReturnsToAClosedCellAsksThoughItsReadingsComeLate(t *testing.T) {
	v := newStillLevee(t, 1)
	v.kPa = between(120, 140, 100)
	v.flow(3 * time.Minute)
	v.kPa = level(0)
	v.flow(8 * time.Minute)
	v.kPa, v.late = between(120, 140, 100), func(x int) bool { return 120 <= x && x < 140 }
	v.flow(3 * time.Minute)
	v.kPa, v.late = level(0), func(int) bool { return false }
	if asks := v.flow(5 * time.Minute); asks != 0 {
		t.Fatalf("it asks %d times about what it cannot know", asks)
	}
	v.enter(v.heldBack)
	if asks := v.flow(10 * time.Minute); asks != 1 || v.openCells() != ".0...." {
		t.Errorf("it asks %d times, and leaves %q open", asks, v.openCells())
	}
}

// Each subregion's cells are all open at a warning, so only the rules for action are judged every second.
func TestInAWideFloodAGraverRuleAsksAtOnceAndAHigherStepAtItsTurn(t *testing.T) {
	t.Parallel()
	v := newLevee(t, weather{kPa: level(50)}, 1, wideFlood)
	v.setRules(floodRule("wet", api.LevelWarning), api.Rule{Name: "boil", Threshold: api.Threshold{Level: api.LevelAction, Above: new(400.0), Over: api.Duration(20 * time.Second)}})
	flow := func(d time.Duration) {
		for range d / time.Second {
			v.second()
			v.judge(func() time.Duration { return 0 })
		}
	}
	v.kPa = level(95)
	flow(time.Minute)
	if j := v.briefed(); j.flooded != wideFlood || !j.canOpenNothing(2, j.standing(2)[0].rule) {
		t.Fatalf("%d subregions are flooded", j.flooded)
	}
	step := func(level int) cell.Step {
		highest := cell.Step(-1)
		for _, step := range v.Sub.Alarms.Latest(api.Danger).OpenCells("pressure above", level).Open() {
			highest = max(highest, step)
		}
		return highest
	}
	// A cell has a reading every 1.5 s, and three make a step.
	v.kPa = level(250)
	if flow(10 * time.Second); step(1) < 2 {
		t.Errorf("the warning is at step %d", step(1))
	}
	v.kPa = level(500)
	if flow(2 * time.Second); step(2) < 0 {
		t.Error("nothing calls for action")
	}
}
