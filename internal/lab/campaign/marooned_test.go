package campaign

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestAnActionMayGoWithReplicasThatLoseTheirDisksBeforeTheirCutsHeal(t *testing.T) {
	t.Parallel()
	const (
		first = "{what: cut, who: control 0, at: 20.01s, for: 30s}, {what: wipe, who: control 0, at: 30s, for: 1s}, "
		wipe  = "{what: wipe, who: control 1, at: 40s, for: 1s}, "
	)
	for faults, lost := range map[string]bool{
		first + wipe + "{what: cut, who: control 1, at: 20.01s, for: 30s}":                                                        true,
		first + wipe + "{what: cut, who: control 1, at: 20.01s, for: 15s}":                                                        false,
		first + wipe + "{what: cut, who: control 1, at: 20.01s, for: 30s, from: backhaul}":                                        false,
		first + wipe + "{what: cut, who: control 1, at: 35s, for: 30s}":                                                           false,
		first + "{what: cut, who: control 1, at: 20.01s, for: 30s}":                                                               false,
		first + "{what: rollback, who: control 1, at: 40s, for: 1s, age: 30s}, {what: cut, who: control 1, at: 20.01s, for: 30s}": true,
		first + "{what: rollback, who: control 1, at: 40s, for: 1s, age: 1s}, {what: cut, who: control 1, at: 20.01s, for: 30s}":  false,
	} {
		sc, err := scenario.Parse(t.Name(), []byte("version: 1\nlayout: {subregions: 3, sensors: 20, length: 100}\ndeployment: {backhaul: {round_trip: 150ms}}\nfaults: ["+faults+"]"))
		if err != nil {
			t.Fatal(err)
		}
		run := &trial{controlLost: map[int][]api.Time{}, confirmed: map[int][]api.Action{}}
		if run.Simulation, err = sim.New(sc, sim.Options{Truth: faultsAndRepairs{run}, Confirmed: run.confirm}); err != nil {
			t.Fatal(err)
		}
		if err := run.RunUntil(t.Context(), 20*time.Second); err != nil {
			t.Fatal(err)
		}
		run.ActOnSensor(21, api.VerbRetire)
		if err := run.RunUntil(t.Context(), time.Minute); err != nil {
			t.Fatal(err)
		}
		if confirmed := run.confirmed[1]; len(confirmed) != 1 || run.lostMarooned(1, confirmed[0]) != lost {
			t.Errorf("%s: of %v, that it may be lost is not %v", faults, confirmed, lost)
		}
		run.Close()
	}
}

func TestALoneReplicasActionIsNeverMarooned(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte("version: 1\nlayout: {subregions: 3, sensors: 20, length: 100}\ndeployment: {replicas: 1}\nfaults: [{what: cut, who: control 0, at: 1s}]"))
	if err != nil {
		t.Fatal(err)
	}
	run := &trial{confirmed: map[int][]api.Action{}}
	if run.Simulation, err = sim.New(sc, sim.Options{}); err != nil {
		t.Fatal(err)
	}
	defer run.Close()
	if err := run.RunUntil(t.Context(), 2*time.Second); err != nil {
		t.Fatal(err)
	}
	if run.confirm(1, api.Action{What: api.VerbRetire}); len(run.marooned) > 0 {
		t.Error("it is")
	}
}

type faultsAndRepairs struct{ *trial }

func (f faultsAndRepairs) Record(e truth.Event) {
	if e.Event == truth.Fault || e.Event == truth.Repair {
		f.trial.Record(e)
	}
}
