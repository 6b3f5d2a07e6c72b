package logfile

import (
	"strings"
	"testing"
)

func TestAnEmptyCellBesideAStatusIsAGap(t *testing.T) {
	day := func(rows string) string {
		return "time,p,status\n2024-05-01 " + strings.ReplaceAll(rows, " ", "\n2024-05-01 ") + "\n"
	}
	read := func(samples string) string { return "05-01 " + strings.ReplaceAll(samples, " ", " 05-01 ") }
	check(t, map[string]layout{
		"one row":        {Spec{}, day("01:00,1, 02:00,2, 03:00,,ERR 04:00,4,"), read("01:00=1 02:00=2 03:00=NaN 04:00=4")},
		"for good":       {Spec{}, day("01:00,1, 02:00,2, 03:00,,ERR 04:00,,ERR"), read("01:00=1 02:00=2 03:00=NaN 04:00=NaN")},
		"a number":       {Spec{}, day("01:00,1, 02:00,2, 03:00,,17 04:00,,17"), read("01:00=1 02:00=2 03:00=NaN 04:00=NaN")},
		"two outages":    {Spec{}, day("01:00,1, 02:00,,E 03:00,,E 04:00,4, 05:00,,E 06:00,,E 07:00,7,"), read("01:00=1 02:00=NaN 03:00=NaN 04:00=4 05:00=NaN 06:00=NaN 07:00=7")},
		"every other":    {Spec{}, day("01:00,1, 02:00,,E 03:00,3, 04:00,,E 05:00,5, 06:00,,E"), read("01:00=1 02:00=NaN 03:00=3 04:00=NaN 05:00=5 06:00=NaN")},
		"a visit is not": {Spec{}, day("00:50,,started 01:00,1, 02:00,2, 02:10,,visit 03:00,3, 03:20,,stopped"), read("01:00=1 02:00=2 03:00=3")},
	})
}

func TestATimeIsReadRightOrRefused(t *testing.T) {
	const begun = "p,time\n90.1,2024-01-15 02:00\n91.1,2024-01-15 03:00\n"
	check(t, map[string]layout{
		"torn":            {Spec{}, begun + "92.1,2024-01-1", "refused: line 4: the row seems cut short"},
		"torn and ended":  {Spec{}, begun + "92.1,2024-01-1\n93.1,2024-01-15 05:00\n", "refused: line 4: the row seems cut short"},
		"a bare midnight": {Spec{}, "p,time\n90.1,2024-01-15 22:00\n91.1,2024-01-15 23:00\n92.1,2024-01-16\n", "01-15 22:00=90.1 01-15 23:00=91.1 01-16 00:00=92.1"},
	})
	if got, err := read(t, "# Time zone: Etc/GMT-1\ntime,p\n2024-01-15 02:00,90\n", Spec{Column: "p", Unit: "kPa"}); got != "01-15 01:00=90" {
		t.Errorf("Etc/GMT-1: got %q, %v", got, err)
	}
}
