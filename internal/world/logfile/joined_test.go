package logfile

import "testing"

func TestWhatAFileSaysBelowItsFirstRowsCounts(t *testing.T) {
	const first, later = "time,p\n2024-01-15 01:00,50\n", "2024-01-15 04:00,92\n"
	const both = "01-15 01:00=50 01-15 04:00=92"
	check(t, map[string]layout{
		"a unit in the name": {Spec{}, first + "time,p (kPa)\n" + later, `refused: line 3: this header has "p (kPa)"`},
		"in the first name":  {Spec{}, "time,P_psi\n" + later + first, `refused: line 1: this header has "P_psi"`},
		"another well":       {Spec{}, first + "time,p (well 2)\n" + later, "01-15 01:00=50"},
		"another unit":       {Spec{}, "# unit: kPa\n" + first + "# unit: psi\n" + later, "refused: by line 4, the file gives \"p\" in psi"},
		"the same unit":      {Spec{}, first + "# unit: kPa\n" + later, both},
		"a row of units":     {Spec{}, first + ",psi\n" + later, "refused: line 3: the file gives \"p\" in psi"},
		"the same row":       {Spec{}, first + ",[kPa]\n" + later, both},
		"a note of a depth":  {Spec{}, first + "# p probe lowered by half a metre\n" + later, both},
		"another zone":       {Spec{}, first + "# time zone: UTC+2\n" + later, "refused: the file gives its times in UTC+2"},
		"each its own zone":  {Spec{Zone: "-"}, "# time zone: UTC\n" + first + "# time zone: UTC+2\n" + later + "# visit\n2024-01-15 05:00,93\n", "01-15 01:00=50 01-15 02:00=92 01-15 03:00=93"},
	})
}

func TestAZoneCodeOfSeveralMeaningsMustAgreeWithTheScenario(t *testing.T) {
	const file = "time (BST),p\n2024-07-15 07:00,50\n"
	check(t, map[string]layout{
		"UTC":    {Spec{}, file, "refused: the file gives its times in BST"},
		"London": {Spec{Zone: "Europe/London"}, file, "07-15 06:00=50"},
		"Dhaka":  {Spec{Zone: "+06:00"}, file, "07-15 01:00=50"},
		"none":   {Spec{Zone: "-"}, file, "refused: has no time zone"},
	})
}

func TestAZeroBesideAFailureIsAGap(t *testing.T) {
	file := func(usual, status string) string {
		return "time,p,status\n2024-01-15 01:00,92.1," + usual + "\n2024-01-15 02:00,0.0," + status + "\n"
	}
	check(t, map[string]layout{
		"an error": {Spec{}, file("OK", "ERR"), "01-15 01:00=92.1 01-15 02:00=NaN"},
		"no error": {Spec{}, file("no error", "no error"), "01-15 01:00=92.1 01-15 02:00=0"},
		"dry":      {Spec{}, file("OK", "dry"), "01-15 01:00=92.1 01-15 02:00=0"},
	})
}

func TestARowThatLacksAnEarlierCellIsRefused(t *testing.T) {
	const begun, read = "time,temp,p,batt\n2024-01-15 01:00,8.1,92.1,12.6\n2024-01-15 02:00,", "01-15 01:00=92.1 01-15 02:00=12.6"
	check(t, map[string]layout{
		"the first":       {Spec{}, begun + "92.2,12.6\n", "refused: line 3: the row seems to lack a cell"},
		"the last":        {Spec{}, begun + "8.2,12.6\n", read},
		"as it was meant": {Spec{}, begun + "92.2,12.6,\n", read},
	})
}
