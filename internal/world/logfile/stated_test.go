package logfile

import "testing"

const oneRow = "\n2024-05-01 10:00,2"

func TestAUnitIsNoticedHoweverItIsWritten(t *testing.T) {
	cases := map[string]layout{}
	for column, c := range map[string]struct{ unit, value string }{
		"Head (ft H2O)":            {"ft", "5.97813"},
		"Head (ft H₂O)":            {"ft", "5.97813"},
		"Head {in. of water}":      {"in", "0.498178"},
		"Head (m H2O)":             {"mH2O", "19.6133"},
		"Depth, Meters (S/N: 7)":   {"m", "19.6133"},
		"Stand [mNAP]":             {"m", "19.6133"},
		"Stand [m+NAP]":            {"m", "19.6133"},
		"Stand (cm t.o.v. NAP)":    {"cm", "0.196133"},
		"Well 3 (mm above sensor)": {"mm", "0.0196133"},
		"Level (in feet)":          {"ft", "5.97813"},
		"Lvl_cm_Avg":               {"cm", "0.196133"},
		"Air (mm Hg)":              {"mmHg", "0.266645"},
		"Pres [dbar]":              {"dbar", "20"},
		"Water (m3 m-3)":           {"m3/m3", "200"},
		"Water [m3.m-3]":           {"m3/m3", "200"},
		"Water m³ m⁻³":             {"m3/m3", "200"},
		"Water, m^3 m^-3":          {"m3/m3", "200"},
		"VWC_m3m-3_avg":            {"m3/m3", "200"},
		"Water (cm³·cm⁻³)":         {"m3/m3", "200"},
		"Pore (kN m-2)":            {"kPa", "2"},
		"Water (L L-1)":            {"m3/m3", "200"},
		"Water (m^3 m^{-3})":       {"m3/m3", "200"},
		"VWC_m3m3":                 {"m3/m3", "200"},
		"Water (m3 m^(-3))":        {"m3/m3", "200"},
		"VWC_m3_m3":                {"m3/m3", "200"},
		"VWC m³/m³":                {"m3/m3", "200"},
	} {
		text, wrong := `time,"`+column+`"`+oneRow, "psi"
		if c.unit == "m3/m3" {
			wrong = "percent"
		}
		cases[column] = layout{Spec{Column: column, Unit: c.unit}, text, "05-01 10:00=" + c.value}
		cases[column+" in another"] = layout{Spec{Column: column, Unit: wrong}, text, "refused: but the scenario says " + wrong}
	}
	for _, column := range []string{"Sand Bar well", "bar_pressure", "Ft Smith", "Head (in situ)", "PZ 2 m deep", "Head_ms", "Head_mod"} {
		cases[column] = layout{Spec{Column: column}, `time,"` + column + `"` + oneRow, "05-01 10:00=2"}
	}
	for _, column := range []string{"Water (% v/v)", "Water v/v %", "Water (%v/v)", "Water (%, v/v)"} {
		cases[column] = layout{Spec{Column: column, Unit: "percent"}, `time,"` + column + `"` + oneRow, "05-01 10:00=2"}
	}
	cases["Head (ms)"] = layout{Spec{Column: "Head (ms)", Unit: "m"}, "time,Head (ms)" + oneRow, "refused: no known unit"}
	cases["a row of units"] = layout{Spec{}, "time,p\n,m w.c." + oneRow, "refused: in m w.c."}
	cases["absolute"] = layout{Spec{Column: "Abs Pres (kPa)"}, "time,Abs Pres (kPa)" + oneRow, "refused: absolute pressure"}
	check(t, cases)
}

func TestWhatIsStatedAboveTheTableCounts(t *testing.T) {
	const channels = "Location:\nToe\nHEAD\nUNIT: cm\nOffset: 1.5 m\nAIR\nUNIT: hPa\ntime,HEAD,AIR" + oneRow + ",1"
	const rdb = "#  04  00045  Rain, inches\n#  09  00065  Gage height, feet\ndatetime\t04_00045\t09_00065\n20d\t14n\t14n\n2024-05-01 10:00\t1\t2"
	check(t, map[string]layout{
		"a channel":          {Spec{Column: "HEAD", Unit: "cm"}, channels, "05-01 10:00=0.196133"},
		"its unit":           {Spec{Column: "HEAD", Unit: "m"}, channels, `refused: by line 4, the file gives "HEAD" in cm`},
		"another's unit":     {Spec{Column: "HEAD", Unit: "hPa"}, channels, "refused: in cm"},
		"the second":         {Spec{Column: "AIR", Unit: "cm"}, channels, "refused: in hPa"},
		"overridden":         {Spec{Column: "HEAD", Scale: 1}, channels, "05-01 10:00=2"},
		"RDB":                {Spec{Column: "09_00065", Unit: "ft"}, rdb, "05-01 10:00=5.97813"},
		"RDB in inches":      {Spec{Column: "09_00065", Unit: "in"}, rdb, "refused: in feet"},
		"of the file":        {Spec{}, "#ts_unitsymbol,cm\ntime,p" + oneRow, "refused: in cm"},
		"by number":          {Spec{Column: "2", TimeColumn: "1"}, "Units = psi" + oneRow, "refused: in psi"},
		"one of several":     {Spec{}, "Unit: m\nUnit: kPa\ntime,p" + oneRow, "05-01 10:00=2"},
		"the table's is own": {Spec{}, "Unit: m\ntime,p\n,kPa" + oneRow, "05-01 10:00=2"},
		"not the air's":      {Spec{Barometer: "air", BarometerUnit: "hPa"}, "Unit: kPa\ntime,p,air" + oneRow + ",10", "05-01 10:00=1"},
		"a joined file":      {Spec{}, "Unit: kPa\ntime,p" + oneRow + "\nUnit: psi\ntime,p\n2024-05-02,3", "refused: by line 4"},
		"a zone":             {Spec{Zone: "-"}, "Time zone: GMT+2\ntime,p" + oneRow, "05-01 08:00=2"},
		"another zone":       {Spec{}, "# timezone = Europe/Berlin\ntime,p" + oneRow, "refused: its times in Europe/Berlin"},
	})
}

func TestAZoneIsNoticedHoweverItIsWritten(t *testing.T) {
	cases := map[string]layout{"no such zone": {Spec{}, "Time (UTC+3.1),p" + oneRow, `refused: unknown time zone "UTC+3.1"`}}
	for zone, want := range map[string]string{
		"UTC+9.0": "01:00", "UTC+5.5": "04:30", "UTC+5,75": "04:15", "GMT+05.30": "04:30", "utc + 2": "08:00", "UTC\u22124": "14:00",
		"UTC-03:00:00": "13:00", "UTC+1h": "09:00", "America/New_York": "14:00", "AEST": "00:00",
	} {
		text := `"Datetime [` + zone + `]",p` + oneRow
		cases[zone] = layout{Spec{Zone: "-"}, text, "05-01 " + want + "=2"}
		cases[zone+" as UTC"] = layout{Spec{}, text, "refused: but the scenario says UTC"}
	}
	check(t, cases)
}

func TestAHeaderInACommentCountsIfThereIsNoOther(t *testing.T) {
	check(t, map[string]layout{
		"alone":        {Spec{}, "#site;Toe\n#Timestamp;p;flag\n2024-05-01 10:00;2;7", "05-01 10:00=2"},
		"joined":       {Spec{}, "# time,p" + oneRow + "\n# p,time\n3,2024-05-01 11:00", "05-01 10:00=2 05-01 11:00=3"},
		"beside one":   {Spec{}, "#p,time\ntime,p\n#p,time" + oneRow, "05-01 10:00=2"},
		"other column": {Spec{}, "#site,Toe\n#time,q" + oneRow, `refused: no column "p": the columns are ["time" "q"]`},
	})
}

func TestRefusalsOfSpacesAndOfCoarseTimes(t *testing.T) {
	check(t, map[string]layout{
		"spaces":     {Spec{Column: "3", DateColumn: "1", TimeColumn: "2"}, "Toe  12.5\n2024/05/01 10:00   0.25 G", "refused: spaces do not separate columns"},
		"with names": {Spec{}, "date  time  p\n2024/05/01 10:00  2", "refused: spaces do not separate columns"},
		"seconds":    {Spec{}, "time,p\n2024-05-01 10:00:07,1\n2024-05-01 10:00:08,2\n2024-05-01 10:00:08,3", "refused: too coarse"},
		"days":       {Spec{}, "time,p\n2024-05-01,1\n2024-05-01,2\n2024-05-02,3", "refused: too coarse"},
		"hours":      {Spec{}, "time,p\n2024-10-27 01:00,1\n2024-10-27 02:00,2\n2024-10-27 02:00,3", "refused: daylight saving"},
	})
}
