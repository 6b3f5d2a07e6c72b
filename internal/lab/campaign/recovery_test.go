package campaign

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestAnActionMayGoOnlyWithEveryDiskThatCanHaveHadIt(t *testing.T) {
	t.Parallel()
	const (
		cut   = "{what: cut, who: storage 0-2, from: backhaul, at: 10s, for: 30s}, "
		long  = "{what: cut, who: storage 0-2, from: backhaul, at: 10s, for: 45s}, "
		first = "{what: wipe, who: control 0, at: 30s, for: 1s}, "
	)
	for faults, lost := range map[string]bool{
		cut + first + "{what: wipe, who: control 1, at: 35s, for: 1s}":                                                                  true,
		cut + first + "{what: wipe, who: control 1, at: 45s, for: 1s}":                                                                  false,
		long + first + "{what: wipe, who: control 1, at: 50s, for: 1s}":                                                                 false,
		long + first + "{what: wipe, who: control 1, at: 50s, for: 1s}, {what: pause, who: control 1, at: 32s, for: 10s}":               true,
		cut + first + "{what: kill, who: control 1, at: 35s, for: 1s}":                                                                  false,
		"{what: cut, who: storage 0-1, from: backhaul, at: 10s, for: 30s}, " + first + "{what: wipe, who: control 1, at: 35s, for: 1s}": false,
	} {
		sc, err := scenario.Parse(t.Name(), []byte("version: 1\nlayout: {subregions: 3, sensors: 20, length: 100}\nfaults: ["+faults+"]"))
		if err != nil {
			t.Fatal(err)
		}
		run := &trial{controlLost: map[int][]api.Time{}}
		run.Simulation, err = sim.New(sc, sim.Options{Truth: faultsOnly{run}})
		if err == nil {
			err = run.RunUntil(t.Context(), time.Minute)
		}
		if err != nil {
			t.Fatal(err)
		}
		if got := run.lostBeforeStorage(1, api.Action{At: sim.Start.Add(20 * time.Second).Stamp()}); got != lost {
			t.Errorf("%s: it may be lost is %v", faults, got)
		}
		run.Close()
	}
}

func TestAnActionMayGoJustAfterACutOnlyIfNoHolderGotIt(t *testing.T) {
	t.Parallel()
	for wiped, lost := range map[string]bool{"40.01s": true, "42.9s": false} {
		sc, err := scenario.Parse(t.Name(), []byte(`version: 1
layout: {subregions: 3, sensors: 20, length: 100}
faults: [{what: cut, who: storage 0-2, from: backhaul, at: 10s, for: 30s}, {what: wipe, who: control 0, at: 35s, for: 1s}, {what: wipe, who: control 1, for: 1s, at: `+wiped+"}]"))
		if err != nil {
			t.Fatal(err)
		}
		run := &trial{controlLost: map[int][]api.Time{}, confirmed: map[int][]api.Action{}}
		if run.Simulation, err = sim.New(sc, sim.Options{Truth: faultsOnly{run}, Confirmed: run.confirm}); err != nil {
			t.Fatal(err)
		}
		if err := run.RunUntil(t.Context(), 20*time.Second); err != nil {
			t.Fatal(err)
		}
		run.ActOnSensor(21, api.VerbRetire)
		if err := run.RunUntil(t.Context(), time.Minute); err != nil {
			t.Fatal(err)
		}
		if confirmed := run.confirmed[1]; len(confirmed) != 1 || run.lostBeforeStorage(1, confirmed[0]) != lost {
			t.Errorf("wiped at %s: of %v, that it may be lost is not %v", wiped, confirmed, lost)
		}
		run.Close()
	}
}

type faultsOnly struct{ *trial }

func (f faultsOnly) Record(e truth.Event) {
	if e.Event == truth.Fault {
		f.trial.Record(e)
	}
}

func TestAReplicaThatIsRemovedAndAddedAgainMustLearnItsRecordsAnew(t *testing.T) {
	t.Parallel()
	o := tried(t, `layout: {subregions: 3, sensors: 30, length: 150, spares: 2}
mobility: {roam: 45}
queries: {rate: 0.2, max_window: 9m}
faults: [{what: enroll, who: sensor 90, at: 30s}]
changes: [{at: 60s, replicas: 1}, {at: 2m, replicas: 2}]`)
	if len(o.Violations) > 0 {
		t.Error(o)
	}
}

func TestOnlyASensorWhoseWayHasBrokenGetsAnotherMinute(t *testing.T) {
	t.Parallel()
	for sensors, some := range map[int]bool{8: true, 100: false} {
		sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, "version: 1\nlayout: {subregions: 2, sensors: %d, length: 300}", sensors))
		if err != nil {
			t.Fatal(err)
		}
		run := new(trial)
		if run.Simulation, err = sim.New(sc, sim.Options{}); err != nil {
			t.Fatal(err)
		}
		if run.field, err = sc.Field(run.Plan); err != nil {
			t.Fatal(err)
		}
		if err := run.RunUntil(t.Context(), time.Minute); err != nil {
			t.Fatal(err)
		}
		lost := func(id roster.SensorID) bool { return run.lostItsWayLately(api.Gap{Sensor: int(id)}) }
		if slices.ContainsFunc(run.Plan.Members(0)[:sensors], lost) != some {
			t.Errorf("with %d sensors, that some do is not %v", sensors, some)
		}
		run.Close()
	}
}

func TestABreakThatIsOverByTheNextTryExcusesNothing(t *testing.T) {
	// Each has a mark for each second: 2 before the span, the span, and 2 after it.
	for way, want := range map[string][2]bool{
		"##" + "########" + "##": {true, false},
		"##" + "###..###" + "##": {true, false},
		".." + "########" + "..": {true, false},
		"##" + "###...##" + "##": {true, true},
		"##" + "#.#.#.##" + "##": {true, true},
		".." + ".#######" + "##": {true, true},
		"##" + "........" + "##": {false, true},
	} {
		open := func(at roster.Time) bool { return way[2+at.Sub(sim.Start)/time.Second] == '#' }
		if ever, broke := wayDuring(open, sim.Start, 7*time.Second); [2]bool{ever, broke} != want {
			t.Errorf("%s: there was a way is %v, and it broke is %v", way, ever, broke)
		}
	}
}
