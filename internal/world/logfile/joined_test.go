package logfile

import "testing"

func TestWhatAFileSaysBelowItsFirstRowsCounts(t *testing.T) {
	const first, later = "time,p\n2024-01-15 01:00,50\n", "2024-01-15 04:00,92\n"
	const both = "01-15 01:00=50 01-15 04:00=92"
	check(t, map[string]layout{
		"a unit in the name": {Spec{}, first + "time,p (kPa)\n" + later, `refused: the header on line 3 has no column "p"`},
		"in the first name":  {Spec{}, "time,P_psi\n" + later + first, `refused: the header on line 1 has no column "p"`},
		"another well":       {Spec{}, first + "time,p (well 2)\n" + later, "refused: on line 3 has no column"},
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

func TestNoDataIsPassedOver(t *testing.T) {
	const own, read = "time,p\n2024-01-15 01:00,50\n", "01-15 01:00=50"
	const flood = "2024-01-15 02:00,120\n2024-01-15 03:00,121\n"
	check(t, map[string]layout{
		"a new name":        {Spec{}, own + "time,p_avg\n" + flood, `refused: line 4: the header on line 3 has no column "p"`},
		"and the old again": {Spec{}, own + "time,q\n" + flood + "time,p\n2024-01-15 04:00,50\n", "refused: on line 3 has no column"},
		"above the header":  {Spec{}, flood + own, "refused: line 2: this row and line 1 look like data"},
		"other names first": {Spec{}, "Zeit,Druck\n" + flood + own, "refused: look like data"},
		"other separators":  {Spec{}, own + "Jan 15 2024 02:00;120\nJan 15 2024 03:00;121\n", "refused: line 4: this row and line 3"},
		"moved columns":     {Spec{}, own + "toe,well,2024-01-15 02:00,120\ntoe,well,2024-01-15 03:00,121\n", "refused: look like data"},
		"commented out":     {Spec{}, own + "#2024-01-15 02:00,120\n#2024-01-15 03:00,121\n", read},
		"a table of events": {Spec{}, own + "time,event\n2024-01-15 02:00,battery changed\n", read},
		"a dated title":     {Spec{}, "Exported,2024-01-16,2 wells\n" + own, read},
		"the barometer's":   {Spec{Barometer: "air", BarometerUnit: "kPa"}, own + "time,air\n2024-01-15 01:00,10\n", "01-15 01:00=40"},
	})
}

func TestUnitsAboveTheNamesCount(t *testing.T) {
	const table, read = "time,p,air\n2024-01-15 01:00,50,9\n", "01-15 01:00=50"
	check(t, map[string]layout{
		"another":       {Spec{}, ",mbar,C\n" + table, `refused: by line 1, the file gives "p" in mbar`},
		"the same":      {Spec{}, ",[kPa],mbar\n" + table, read},
		"the next's":    {Spec{}, "Units,mbar,kPa\nType,Avg,Avg\n" + table, "refused: in mbar"},
		"in a heading":  {Spec{}, "When,Head (ft),Air\n" + table, "refused: in ft"},
		"with the zone": {Spec{}, "CET,kPa,C\n" + table, "refused: its times in CET"},
		"a key":         {Spec{}, "Elevation in,m\n" + table, read},
		"a place":       {Spec{}, "Site,Sand Bar,north\n" + table, read},
	})
}

func TestAZoneInWordsMustAgreeWithTheScenario(t *testing.T) {
	const row = "\n2024-01-15 01:00,50\n"
	const table, eastern = "time,p" + row, "01-15 06:00=50"
	check(t, map[string]layout{
		"on a line":       {Spec{}, "Time zone: Eastern Standard Time\n" + table, "refused: its times in Eastern Standard Time, but the scenario says UTC"},
		"by its offset":   {Spec{Zone: "-05:00"}, "Time zone: Eastern Standard Time\n" + table, eastern},
		"by its name":     {Spec{Zone: "America/Toronto"}, "Time zone: Eastern Time (US & Canada)\n" + table, eastern},
		"in summer":       {Spec{Zone: "-05:00"}, "Time zone: Eastern Daylight Time\n" + table, "refused: but the scenario says -05:00"},
		"in the heading":  {Spec{}, "Time (Central European Time),p" + row, "refused: its times in Central European Time"},
		"in a sentence":   {Spec{}, "# All times are in Pacific Standard Time.\n" + table, "refused: its times in Pacific Standard Time"},
		"a code there":    {Spec{}, "Timestamps in CET\n" + table, "refused: its times in CET"},
		"it settles none": {Spec{Zone: "-"}, "Time zone: Eastern\n" + table, "refused: has no time zone"},
		"an unknown one":  {Spec{}, "Time zone: Amsterdam\n" + table, `refused: the file states an unknown time zone "Amsterdam"`},
		"in a heading":    {Spec{}, "Time (India Standard Time),p" + row, "refused: unknown time zone"},
		"local":           {Spec{Zone: "-05:00"}, "Time zone: local time\nTime (Local Standard Time),p" + row, eastern},
		"an export's":     {Spec{Zone: "-05:00"}, "Export time: 2024-01-16 10:00 CET\n" + table, eastern},
	})
}
