package logfile

import (
	"strings"
	"testing"

	"example.com/levee/internal/platform/known"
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

func TestOnlyItsOwnFailuresCutAGapInALoggersRecord(t *testing.T) {
	day := func(names, rows string) string {
		return "time,p," + names + "\n2024-05-01 " + strings.ReplaceAll(rows, " ", "\n2024-05-01 ") + "\n"
	}
	halves := func(names, beside, between string) layout {
		rows := strings.NewReplacer("+", beside, "-", between).Replace("01:00,1,+ 01:30,,- 02:00,2,+ 02:30,,- 03:00,3,+ 03:30,,- 04:00,4,+")
		return layout{Spec{}, day(names, rows), "05-01 01:00=1 05-01 02:00=2 05-01 03:00=3 05-01 04:00=4"}
	}
	check(t, map[string]layout{
		"a second well":      halves("terrace_well", "", "12.5"),
		"a pump":             halves("pump", "", "ON"),
		"a pump's fault":     halves("pump_status", "", "FAULT"),
		"a gauge's flag":     halves("rain,rain_flag", "0.2,", "0.2,E"),
		"a flag of both":     halves("rain,flag", "0.2,", "0.2,E"),
		"a status of both":   halves("rain,status", ",OK", "0.2,OK"),
		"a note":             halves("note", "", "visit"),
		"a note as a status": halves("status", "", "visit"),
		"an error in a note": {Spec{}, day("note", "01:00,1, 02:00,2, 03:00,,ERR 04:00,4,"), "05-01 01:00=1 05-01 02:00=2 05-01 03:00=NaN 05-01 04:00=4"},
		"an error beside OK": {Spec{}, day("pStatus", "01:00,1,OK 02:00,,ERR 03:00,3,OK 04:00,,ERR 05:00,5,OK 06:00,,ERR"),
			"05-01 01:00=1 05-01 02:00=NaN 05-01 03:00=3 05-01 04:00=NaN 05-01 05:00=5 05-01 06:00=NaN"},
	})
}

func TestATimeThatIsTornToALaterOneIsRefusedIfItLeavesTheStep(t *testing.T) {
	const daily, days = "p,time\n90.1,2024-01-13 09:00\n91.1,2024-01-14 09:00\n92.1,2024-01-15 09:00\n", "01-13 09:00=90.1 01-14 09:00=91.1 01-15 09:00=92.1"
	const hourly, hours = "p,time\n90.1,2024-01-15 21:00\n91.1,2024-01-15 22:00\n92.1,2024-01-15 23:00\n", "01-15 21:00=90.1 01-15 22:00=91.1 01-15 23:00=92.1"
	check(t, map[string]layout{
		"torn":            {Spec{}, daily + "93.1,2024-01-16", "refused: line 5: the row seems cut short"},
		"torn and ended":  {Spec{}, daily + "93.1,2024-01-16\n94.1,2024-01-17 09:00\n", "refused: line 5: the row seems cut short"},
		"written in full": {Spec{}, daily + "93.1,2024-01-16 00:00\n", days + " 01-16 00:00=93.1"},
		"a bare midnight": {Spec{}, hourly + "93.1,2024-01-16", hours + " 01-16 00:00=93.1"},
	})
}

// A logger that leaves out the time at midnight writes the same bytes.
func TestKnownIssueATimeThatIsTornToAMidnightOnTheStepIsRead(t *testing.T) {
	found := ""
	const file = "p,time\n90.1,2024-01-15 20:00\n91.1,2024-01-15 21:00\n92.1,2024-01-15 22:00\n93.1,2024-01-16\n"
	if got, err := read(t, file, Spec{Column: "p", Unit: "kPa", Zone: "UTC"}); err == nil {
		found = "2024-01-16 04:00, torn after its date, is read: " + got
	}
	known.Issue(t, found)
}

func TestARemarkJustBeforeTheMeasurementThatWasDueIsNoGap(t *testing.T) {
	day := func(rows string) string {
		return "time,p,status,toe_status\n2024-05-01 " + strings.ReplaceAll(rows, " ", "\n2024-05-01 ") + "\n"
	}
	read := func(samples string) string { return "05-01 " + strings.ReplaceAll(samples, " ", " 05-01 ") }
	const begun, before = "01:00,1,OK, 02:00,2,OK, 03:00,3,OK, ", "01:00=1 02:00=2 03:00=3 "
	check(t, map[string]layout{
		"another probe":      {Spec{}, day(begun + "03:59,,,ERR 04:00,4,OK, 04:59,,,ERR 05:00,5,OK,"), read(before + "04:00=4 05:00=5")},
		"after an extra row": {Spec{}, day(begun + "03:01,3,OK, 03:59,,,ERR 04:00,4,OK, 04:59,,,ERR 05:00,5,OK,"), read(before + "03:01=3 04:00=4 05:00=5")},
		"after a hole":       {Spec{}, day(begun + "23:00,,,ERR 23:30,4,OK,"), read(before + "04:30=NaN 23:00=NaN 23:30=4")},
		"two of them":        {Spec{}, day(begun + "03:58,,,ERR 03:59,,,ERR 04:00,4,OK,"), read(before + "04:00=4")},
		"a little late":      {Spec{}, day(begun + "03:58,,,ERR 04:02,4,OK,"), read(before + "04:02=4")},
		"both are late":      {Spec{}, day(begun + "04:02,,,ERR 04:04,4,OK,"), read(before + "04:04=4")},
		"its own row":        {Spec{}, day(begun + "04:00,,ERR, 04:02,4,OK,"), read(before + "04:00=NaN 04:02=4")},
		"none follows soon":  {Spec{}, day(begun + "04:00,,,ERR 04:10,4,OK,"), read(before + "04:00=NaN 04:10=4")},
	})
}
