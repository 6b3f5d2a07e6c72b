package logfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnEstablishedNetworkIsSparedOnlyTheRefusalsThatAreNew(t *testing.T) {
	const rows = "2024-01-01 00:00,0.25\n2024-01-01 01:00,0.26\n"
	below := func(unit string) string { return "time,P\n," + unit + "\n" + rows }
	beside := func(unit string) string { return "time,P,unit\n" + strings.ReplaceAll(rows, "\n", ","+unit+"\n") }
	opens := func(text, unit string, established bool) bool {
		_, err := read(t, text, Spec{Column: "P", Unit: unit, Zone: "UTC", Established: established})
		return err == nil
	}
	for _, unit := range []string{"psi", "psig", "mH2O", "ft H2O", "metres", "m NAP", "mbar", "barg", "kg/cm²", "m^3/m^3"} {
		if opens(below(unit), "kPa", true) || opens(beside(unit), "kPa", true) {
			t.Errorf("%s is read as kPa", unit)
		}
	}
	for _, unit := range []string{"Ems", "mH20", "N m-2", "L/L"} {
		if opens(below(unit), "kPa", false) || !opens(below(unit), "kPa", true) {
			t.Errorf("%s in a heading must stop a new network, and no other", unit)
		}
		if opens(beside(unit), "kPa", true) {
			t.Errorf("%s in a column of units is read as kPa", unit)
		}
	}
	if !opens(beside("m3 m-3"), "m3/m3", true) {
		t.Error("a network cannot start again with a file that only this release takes")
	}
}

func TestAVerdictThatMayBeTheLeveesHidesNoFlood(t *testing.T) {
	const rise, crest = "30,good 90,bad 95,failure", "30,good 95,fair 95,FAILED"
	const risen, gaps = "01:00=90 01-01 02:00=95", "01:00=NaN 01-01 02:00=NaN"
	for _, c := range []struct{ column, cells, fresh, established string }{
		{"state", rise, `line 3: "bad" under "state" may describe the levee`, risen},
		{"Status", rise, "line 3:", risen},
		{"P_state", rise, "line 3:", risen},
		{"Status text", rise, "line 3:", risen},
		{"state", crest, "line 4:", "02:00=95"},
		{"state,flag", "30,good,A 95,fair,A 95,failure,A", "line 4:", "02:00=95"},
		{"levee_state", rise, risen, risen},
		{"probe_state", rise, gaps, gaps},
		{"quality", rise, gaps, gaps},
		{"state", "30,good 0,bad 32767,failure", gaps, gaps},
		{"state", "30,OK 90,ERR 95,timeout", gaps, gaps},
	} {
		text := "time,P," + c.column + "\n"
		for i, cells := range strings.Fields(c.cells) {
			text += fmt.Sprintf("2024-01-01 0%d:00,%s\n", i, cells)
		}
		for established, want := range map[bool]string{false: c.fresh, true: c.established} {
			got, err := read(t, text, Spec{Column: "P", Unit: "kPa", Zone: "UTC", Established: established})
			if !strings.Contains(fmt.Sprint(got, err), want) {
				t.Errorf("%s, %s, established %t: got %q, %v; want %q", c.column, c.cells, established, got, err, want)
			}
		}
	}
}
