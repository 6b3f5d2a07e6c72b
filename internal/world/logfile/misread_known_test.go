package logfile

import (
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
