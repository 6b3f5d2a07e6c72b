package logfile

import (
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
