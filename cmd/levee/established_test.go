package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestTheRetentionCannotFallBelowTheWindowOfARuleInForce(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "danger=[{above: 80, over: 10m}]")
	refuses := func(retention, window string) {
		t.Helper()
		if said := levee(t, 2, "settings", "set", "retention="+retention, "--yes", "--dir", r.dir); !strings.Contains(said, "over "+window) {
			t.Errorf("it says: %s", said)
		}
	}
	r.awaitComplete()
	refuses("9m", "10m")
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	if err := os.WriteFile(rules, []byte("danger: [{above: 80, over: 5m}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.untilDone("rules", "apply", rules, "--dir", r.dir)
	refuses("4m", "5m")
	r.untilDone("settings", "set", "retention=5m", "--yes", "--dir", r.dir)
}

// The files are edited into those of a network that 0.5.0 made, and which this release would not make.
func TestANetworkOpensThoughANewOneWithItsScenarioIsRefused(t *testing.T) {
	t.Parallel()
	dir, well := t.TempDir(), filepath.Join(t.TempDir(), "well.csv")
	if err := os.WriteFile(well, []byte("time,Pore (PZ1)\n2024-01-01 01:00,30.1\n2024-01-01 02:00,30.2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	replaying := func(column string) []string {
		return []string{small, "--set", "values.replays=[{file: '" + well + "', column: '" + column + "', unit: kPa, zone: UTC}]"}
	}
	supervisor, r := up(t, dir, replaying("Pore (PZ1)")...)
	before := r.awaitComplete()
	supervisor.end(syscall.SIGTERM)
	for _, file := range []string{well, filepath.Join(dir, "scenario.yaml")} {
		text, err := os.ReadFile(file)
		if err == nil {
			err = os.WriteFile(file, []byte(strings.ReplaceAll(string(text), "(PZ1)", "(Ems)")), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	levee(t, 2, append([]string{"up", "--dir", t.TempDir()}, replaying("Pore (Ems)")...)...)
	_, r = up(t, dir, replaying("Pore (Ems)")...)
	r.requireRows(before)
}
