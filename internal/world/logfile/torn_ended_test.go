package logfile

import (
	"fmt"
	"strings"
	"testing"

	"example.com/levee/internal/platform/known"
)

// readCells reads a file that has each of the cells at the end of a whole line.
func readCells(t *testing.T, cells string) (string, error) {
	t.Helper()
	text := "time;P\n"
	for i, cell := range strings.Fields(cells) {
		text += fmt.Sprintf("2024-01-01 %02d:00;%s\n", i, cell)
	}
	return read(t, text, Spec{Column: "P", Unit: "kPa", Zone: "UTC"})
}

func TestARowThatWasTornAndThenEndedIsRefused(t *testing.T) {
	for cells, line := range map[string]int{
		"85.1 8 85.3": 3, "85,1 8 85,3": 3, "85.1 85.3 8": 4, "8 85.1 85.3": 2, "85 8 86": 3, "79.8 8 80.4": 3, "9.8 1 10.3": 3,
		"1012 10 1013": 3, "-45.2 -4 -45.9": 3, "85.1 -9999 8 NAN 85.3": 4, "85.1 8 85.3 85.2 8 85.4": 3, "85.1 -9999 85.2 -9 85.3": 5,
		"85.0 85.1 85 85.9 86.0 87.0 86.0": 4, "85.0 85.1 85. 85.9": 4, "85.20 85.17 85.9 85.95 85.90 85.80 85.70": 4, "84.0 85.0 86.0 85.0 85.1 85": 7,
		"8.51E+01 8.52 8.53E+01": 3, "8.51E+01 8.52E+0 8.53E+01": 3,
	} {
		if got, err := readCells(t, cells); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("line %d: the row seems cut short", line)) {
			t.Errorf("%s: got %q, %v", cells, got, err)
		}
	}
}

func TestAShortMeasurementThatNoTearExplainsIsRead(t *testing.T) {
	for _, cells := range []string{
		"85.1 8.0 85.3", "85 8.0 86", "85.1 0 85.3", "85.0 0 85.3", "85.1 3 85.3", "85.1 85 85.3", "10.1 9 10.3", "8 9 85.3 86.1",
		"9.990 10.01 9.997", "85.100 85.12 85.130", "12 1 10 30 5 28 6 40", "-8.7 -9 -9999 -9.2", "85.10 85.20 85.3 85.4 85.5",
		"10 100 100 10", "50.5 51.0 53 54.2", "50.0 62.5 85 91.0 70.5",
	} {
		if _, err := readCells(t, cells); err != nil {
			t.Errorf("%s: %v", cells, err)
		}
	}
}

// A logger that drops trailing zeros writes the same bytes for 85.0.
func TestKnownIssueARowThatIsTornInItsDecimalsAndThenEndedCanBeRead(t *testing.T) {
	found := ""
	if got, err := readCells(t, "85.1 85 85.9"); err == nil {
		found = "85.7, torn after 85, is read: " + got
	}
	known.Issue(t, found)
}
