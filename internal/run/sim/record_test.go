package sim_test

import (
	"testing"
	"time"

	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
)

func TestARecordedRunIsJudgedTheSameAgain(t *testing.T) {
	sc, dir := small(t, `
attackers: [{kind: hide, subregions: 1, at: 40s}]
faults: [{what: kill, who: storage 3, at: 70s, for: 20s}]
`), t.TempDir()
	live, err := sim.Record(t.Context(), sc, sim.Options{For: 2 * time.Minute}, dir)
	if err != nil {
		t.Fatal(err)
	}
	files, err := check.Find(dir)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := sc.Plan(sim.Start)
	if err != nil {
		t.Fatal(err)
	}
	again, err := check.Recorded(t.Context(), files, check.Options{Network: check.NetworkOf(sc, plan), Since: sim.Start.Add(sim.DefaultWarmUp)})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := again.String(), live.Result.String(); got != want || live.Withheld == 0 || live.PartsWhileDown == 0 {
		t.Errorf("from the recording:\n%s\nin the run:\n%s", got, want)
	}
	if _, err := sim.Record(t.Context(), sc, sim.Options{For: time.Second}, dir); err == nil {
		t.Error("a second run was recorded over the first")
	}
}
