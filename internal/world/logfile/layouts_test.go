package logfile

import (
	"cmp"
	"strings"
	"testing"
	"time"
)

// layout is a file, and what it must read as or the refusal must say. The
// Spec's column, unit and zone are p, kPa and UTC unless given; a zone of "-" is none.
type layout struct {
	spec       Spec
	text, want string
}

func check(t *testing.T, cases map[string]layout) {
	t.Helper()
	for name, c := range cases {
		c.spec.Column, c.spec.Unit = cmp.Or(c.spec.Column, "p"), cmp.Or(c.spec.Unit, "kPa")
		c.spec.Zone = strings.TrimSuffix(cmp.Or(c.spec.Zone, "UTC"), "-")
		got, err := read(t, c.text, c.spec)
		if refusal, refused := strings.CutPrefix(c.want, "refused: "); refused {
			if err == nil || !strings.Contains(err.Error(), refusal) {
				t.Errorf("%s: got %s, %v; want a refusal with %s", name, got, err, refusal)
			}
		} else if got != c.want {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, c.want)
		}
	}
}

func TestATwoDigitYearIsNeverGuessed(t *testing.T) {
	const text = "time,p\n23/05/17 23:00,1\n23/05/18 00:00,2"
	check(t, map[string]layout{
		"either":      {Spec{}, text, "refused: 23 May 2017 or 17 May 2023: set date_order to day-first or year-first"},
		"year first":  {Spec{DateOrder: yearFirst}, text, "05-17 23:00=1 05-18 00:00=2"},
		"settled":     {Spec{}, "time,p\n31/05/99 23:00,1\n01/06/99 00:00,2", "05-31 23:00=1 06-01 00:00=2"},
		"spreadsheet": {Spec{}, "time,p\n23-May-17 23:00,1", "05-23 23:00=1"},
		"named month": {Spec{DateOrder: yearFirst}, "time,p\n23-May-17 23:00,1", "05-17 23:00=1"},
	})
}

func TestARowIsReadOnlyByItsOwnHeader(t *testing.T) {
	const first, want = "time,p,volts\n2024-05-01,81,12\n", "05-01 00:00=81"
	check(t, map[string]layout{
		"renamed":      {Spec{}, first + "TOA5,b,1\ntime,volts,p_avg\nTS,V,kPa\n2024-05-02,12,82", `refused: line 6: the header on line 4 has no column "p"`},
		"and back":     {Spec{}, first + "time,volts\nvolts,p,time\n12,83,2024-05-03", want + " 05-03 00:00=83"},
		"all renamed":  {Spec{}, first + "Zeit,Volt,Druck\n2024-05-02,12,82", "refused: line 4: line 3 seems to give the columns new names"},
		"a footer":     {Spec{}, first + "Exported by,the toe crew", want},
		"a note":       {Spec{}, first + "Time\n2024-05-02,82,time", want + " 05-02 00:00=82"},
		"other unit":   {Spec{}, first + "time,p\nTS,psi\n2024-05-02,12", "refused: line 4: the file gives \"p\" in psi"},
		"second site":  {Spec{}, "datetime\tp\n20d\t14n\n2024-05-01\t81\n# next\ndatetime\tq\n20d\t14n\n2024-05-01\t5", want},
		"TOACI1":       {Spec{}, "TOACI1,toe,daily\nTMSTAMP,RECNBR,p\n2024-05-01,1,81", want},
		"no such time": {Spec{}, "a long title,with,many,more,names\nwhen,p\n2024-05-01,1", `refused: set time_column (and date_column, if the date is apart) to one of ["when" "p"]`},
	})
}

func TestAHeaderThatContradictsTheScenarioIsRefused(t *testing.T) {
	const row = "\n2024-05-01 10:00,2"
	named := func(column string) layout {
		return layout{Spec{Column: column}, `time,"` + column + `"` + row, "05-01 10:00=2"}
	}
	cases := map[string]layout{
		"zone":        {Spec{}, `"Date Time, GMT-04:00",p` + row, "refused: line 2: the file gives its times in GMT-04:00, but the scenario says UTC"},
		"its zone":    {Spec{Zone: "-"}, `"Date Time, GMT-04:00",p` + row, "05-01 14:00=2"},
		"same zone":   {Spec{Zone: "America/New_York"}, `Time (UTC-4),p` + row, "05-01 14:00=2"},
		"in units":    {Spec{}, "time,p\nCET,kPa" + row, "refused: in CET"},
		"absolute":    {Spec{Unit: "psi"}, "time,p\nTS,psia" + row, "refused: absolute pressure"},
		"overridden":  {Spec{Column: "p_psi", Scale: 1}, "time,p_psi" + row, "05-01 10:00=2"},
		"a barometer": {Spec{Barometer: "air [hPa]", BarometerUnit: "kPa"}, "time,p,air [hPa]" + row + ",1", "refused: in hPa"},
	}
	for _, column := range []string{"Pres, psi (S/N: 12)", "Level[cmH2O]", "stage_ft", "PZ1 mbar"} {
		c := named(column)
		c.want = "refused: but the scenario says kPa"
		cases[column] = c
	}
	for _, column := range []string{"Pres, kPa", "P_in", "PZ_M", "PZ at 3 m", "PZ (3 m)"} {
		cases[column] = named(column)
	}
	check(t, cases)
}

func TestColumnsWithoutNames(t *testing.T) {
	numbered := Spec{Column: "3", TimeColumn: "1"}
	check(t, map[string]layout{
		"no header":    {numbered, "2024-05-01\t1\t3\n2024-05-02\t2\t4.5", "05-01 00:00=3 05-02 00:00=4.5"},
		"some header":  {numbered, "a;b;c\n2024-05-01;1;3,5", "05-01 00:00=3.5"},
		"too few":      {numbered, "2024-05-01,1", "refused: columns count from 1"},
		"by name":      {Spec{}, "2024-05-01,1", "refused: give column and time_column as numbers"},
		"events":       {Spec{}, "#,time,p,,\n1,2024-05-01,5,,\n2,2024-05-01 07:00,,,Coupler\n3,2024-05-02,6,,", "05-01 00:00=5 05-02 00:00=6"},
		"split number": {Spec{}, "time,p,,\n2024-05-01,5,5,", "refused: 3 cells under 2 column names"},
	})
}

func TestAnotherInstrumentsRowsAreNotMissingMeasurements(t *testing.T) {
	gauge := Spec{Barometer: "air", BarometerUnit: "kPa"}
	apart := Spec{Barometer: "p", BarometerUnit: "hPa", BarometerFile: write(t, "time,p\n2024-05-01 09:50,1000\n2024-05-01 10:50,990")}
	day := func(rows ...string) string { return "time,p,air\n2024-05-01 " + strings.Join(rows, "\n2024-05-01 ") }
	interleaved := day("10:00,,100", "10:10,120,", "10:30,,99", "10:40,121,", "11:00,,98")
	check(t, map[string]layout{
		"interleaved":        {gauge, interleaved, "05-01 10:10=20 05-01 10:40=22"},
		"without the air":    {Spec{}, interleaved, "05-01 10:10=120 05-01 10:40=121"},
		"slower than it":     {Spec{}, day("10:00,1,9", "10:30,,9", "11:00,2,9", "11:30,,9", "12:00,3,9", "12:30,,9"), "05-01 10:00=1 05-01 11:00=2 05-01 12:00=3"},
		"truly missing":      {Spec{}, day("10:00,1,9", "10:30,,9", "11:00,2,9"), "05-01 10:00=1 05-01 10:30=NaN 05-01 11:00=2"},
		"a file apart":       {apart, day("10:00,120", "11:00,120", "12:00,120"), "05-01 10:00=20 05-01 11:00=21 05-01 12:00=NaN"},
		"on another day":     {apart, "time,p\n2024-06-01,120", "refused: has no value at the time of any measurement"},
		"no such column":     {gauge, "time,p\n2024-06-01,120", `refused: no column "air"`},
		"a file but no name": {Spec{BarometerFile: "air.csv", BarometerUnit: "kPa"}, "", "refused: a barometer needs a column"},
	})
}

func TestARowStandsForTheLoggersStepAndHolesShow(t *testing.T) {
	file := func(times ...string) string { return "time,p\n2024-05-" + strings.Join(times, ",1\n2024-05-") + ",1" }
	check(t, map[string]layout{
		"daily, then hourly": {Spec{}, file("01", "02", "03", "03 01:00", "03 02:00", "03 03:00", "03 04:00"),
			"05-01 00:00=1 05-02 00:00=1 05-03 00:00=1 05-03 01:00=1 05-03 02:00=1 05-03 03:00=1 05-03 04:00=1"},
		"a hole": {Spec{}, file("01", "02", "03", "09", "10"), "05-01 00:00=1 05-02 00:00=1 05-03 00:00=1 05-04 12:00=NaN 05-09 00:00=1 05-10 00:00=1"},
		"held":   {Spec{Hold: time.Hour}, file("01", "02"), "05-01 00:00=1 05-01 01:00=NaN 05-02 00:00=1 05-02 01:00=NaN"},
	})
}

func TestAHugeRowIsRefusedUnread(t *testing.T) {
	const first = "time,p\n2024-05-01,1\n"
	check(t, map[string]layout{
		"one line":   {Spec{}, first + strings.Repeat(",", 2*maxRecord), "refused: line 3: the row is over 1 MiB"},
		"many lines": {Spec{}, first + strings.Repeat("\"\n\",,,,", maxRecord/4), "refused: line 3: the row is over 1 MiB"},
		"the header": {Spec{}, strings.Repeat(",", 2*maxRecord), "refused: line 1: the row is over 1 MiB"},
	})
}
