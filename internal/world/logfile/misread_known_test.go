package logfile

import (
	"fmt"
	"strings"
	"testing"

	"example.com/levee/internal/platform/known"
)

// A word of a name may be no unit at all. Two tons a square foot are 191.5 kPa.
func TestKnownIssueAnUnknownUnitThatIsPartOfANameIsPassedOver(t *testing.T) {
	got, err := read(t, "time,Pore_tsf"+oneRow, Spec{Column: "Pore_tsf", Unit: "kPa", Zone: "UTC"})
	known.IssueIf(t, err == nil && strings.HasSuffix(got, "=2"), "2 tsf are read as 2 kPa, as the scenario says")
}

// A true 999.9 hPa has the same bytes.
func TestKnownIssueALoggersCodeAmongValuesNearItIsRead(t *testing.T) {
	const text = "time,P\n2024-01-01 00:00,930.1\n2024-01-01 01:00,999.9\n2024-01-01 02:00,930.2\n"
	got, err := read(t, text, Spec{Column: "P", Unit: "hPa", Zone: "UTC"})
	known.IssueIf(t, err == nil && strings.Contains(got, "=99.99"), "the code 999.9 is read as 99.99 kPa")
}

// Each has the bytes of a true measurement beside a failure of something else, which may be a flood's.
func TestKnownIssueANumberBesideAVagueFailureIsRead(t *testing.T) {
	for name, c := range map[string]struct{ cells, read string }{
		"an unknown code":             {"30,OK 1234,E5 31,OK", "01:00=1234"},
		"a 0 with that code's status": {"30,OK 1234,E5 0,E5", "02:00=0"},
		"a 0 beside an unknown word":  {"30,OK 32,OK 0,KO", "02:00=0"},
		"a stale first row":           {"32,E5 32,E5 33,OK", "00:00=32"},
		"a stale value beside NOK":    {"30,OK 32,OK 32,NOK", "02:00=32"},
	} {
		t.Run(name, func(t *testing.T) {
			text := "time,P,status\n"
			for i, cells := range strings.Fields(c.cells) {
				text += fmt.Sprintf("2024-01-01 0%d:00,%s\n", i, cells)
			}
			got, err := read(t, text, Spec{Column: "P", Unit: "kPa", Zone: "UTC"})
			known.IssueIf(t, err == nil && strings.Contains(got, c.read), "it is read as a measurement")
		})
	}
}

// Each has the bytes of a failed probe's number. 0.5.0 read them all.
func TestKnownIssueATrueValueBesideAFailureOfSomethingElseIsLost(t *testing.T) {
	for name, c := range map[string]struct{ column, first, second, lost string }{
		"a modem's bare failure": {"logger_status", "30,OK", "95,no signal", "01:00=NaN"},
		"a value like a code":    {"note", "860,", "888,bad weather", "01:00=NaN"},
		"a failure in every row": {"logger_status", "30,no signal", "95,no signal", "holds no measurement"},
	} {
		t.Run(name, func(t *testing.T) {
			text := fmt.Sprintf("time,P,%s\n2024-01-01 00:00,%s\n2024-01-01 01:00,%s\n", c.column, c.first, c.second)
			got, err := read(t, text, Spec{Column: "P", Unit: "hPa", Zone: "UTC", Established: true})
			known.IssueIf(t, strings.Contains(fmt.Sprint(got, err), c.lost), "the measurement is not read")
		})
	}
}
