package logfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileIsReadRightOrRefused(t *testing.T) {
	const first, second, third = "2024-01-01 00:00", "2024-01-01 00:15", "2024-01-01 00:30"
	const both, holed = "01-01 00:00=50.1 01-01 00:15=51.2", "01-01 00:00=50.1 01-01 00:15=NaN 01-01 00:30=51.2"
	under := func(name string) string { return "time," + name + "\n" + first + ",50.1\n" + second + ",51.2\n" }
	coded := func(code string) string {
		return "time;P\n" + first + ";50,1\n" + second + ";" + code + "\n" + third + ";51,2\n"
	}
	beside := func(names, cells string) string {
		return "time," + names + "\n" + first + ",50.1," + cells + "\n" + second + ",51.2," + cells + "\n"
	}
	for name, c := range map[string]struct{ text, column, missing, want string }{
		"a code as the file has it":      {coded("999,9"), "P", "999,9", holed},
		"a code with more decimals":      {coded("999,90"), "P", "999,9", holed},
		"a code with a point":            {coded("999,9"), "P", "999.9", holed},
		"a row torn among others":        {"time,P,V\n" + first + ",85.1,12\n" + second + ",8\n" + third + ",85.3,12\n", "P", "", "line 3: the row seems cut short"},
		"a torn last row":                {under("P") + third + ",5", "P", "", "line 4: the row seems cut short"},
		"a whole last row with no end":   {strings.TrimSpace(under("P")), "P", "", both},
		"a typed last row with no end":   {"time,P\n" + first + ",50.1\n" + second + ",51.25\n" + third + ",53", "P", "", "line 4: the row seems cut short"},
		"the same with its end":          {"time,P\n" + first + ",50.1\n" + second + ",51.25\n" + third + ",53\n", "P", "", "01-01 00:00=50.1 01-01 00:15=51.25 01-01 00:30=53"},
		"a torn last row after a code":   {"time,P\n" + first + ",85.1\n" + second + ",-9999\n" + third + ",8", "P", "", "line 4: the row seems cut short"},
		"a whole one after a long code":  {"time,P\n" + first + ",50.1\n" + second + ",-9999.99\n" + third + ",51.2", "P", "", holed},
		"a torn second row":              {"time,P\n" + first + ",85.1\n" + second + ",8", "P", "", "line 3: the row seems cut short"},
		"a torn whole number":            {"time,P\n" + first + ",85\n" + second + ",86\n" + third + ",8", "P", "", "line 4: the row seems cut short"},
		"a torn exponent":                {"time,P\n" + first + ",8.512E+01\n" + second + ",8.513E+01\n" + third + ",8.513", "P", "", "line 4: the row seems cut short"},
		"a column of rare units":         {beside("P,unit", "ksf"), "P", "", `gives "P" in ksf`},
		"a column of unknown units":      {beside("P,unit", "tsf"), "P", "", `line 2: the file gives "P" in "tsf", which is no known unit`},
		"a column that gives no unit":    {beside("P,unit", "-"), "P", "", both},
		"the unit before the name":       {beside("P,unit_T,unit_P", "C,psi"), "P", "", "in psi"},
		"the name in brackets":           {beside("P,Unit (P)", "psi"), "P", "", "in psi"},
		"units before each column":       {"time,unit,P,unit,Q\n" + first + ",psi,8.1,kPa,3\n", "P", "", "in psi"},
		"its units before each column":   {"time,unit,P,unit,T\n" + first + ",kPa,50.1,C,3\n" + second + ",kPa,51.2,C,3\n", "P", "", both},
		"units on either side":           {"time,site,unit,P,unit,Q\n" + first + ",a,psi,8.1,kPa,3\n", "P", "", "in psi"},
		"units after each flag":          {beside("P,flag,unit,T,flag,unit", "A,psi,3,A,C"), "P", "", "in psi"},
		"notes on most rows":             {"time,P,note\n" + first + ",50.1,a\n" + second + ",50.5\n" + third + ",51.2,b\n", "P", "", "01-01 00:00=50.1 01-01 00:15=50.5 01-01 00:30=51.2"},
		"a note on one row":              {"time,P,note\n" + first + ",50.1,visit\n" + second + ",\n" + third + ",51.2\n", "P", "", holed},
		"a column of other units":        {beside("value,unit_of_measure", "ft"), "value", "", `line 2: the file gives "value" in ft`},
		"a column of its units":          {beside("value,Units", "kPa"), "value", "", both},
		"a column of its units, by name": {beside("P,T,T unit,P unit", "9,C,psi"), "P", "", `gives "P" in psi`},
		"another column's units":         {beside("P,Level,Level unit", "2,m"), "P", "", both},
		"units after each column":        {beside("P,Unit,Level,Unit", "kPa,2,m"), "P", "", both},
		"units that change":              {beside("P,unit", "kPa") + third + ",7.4,psi\n", "P", "", "line 4: the file gives"},
		"barg":                           {under("P [barg]"), "P [barg]", "", "in barg"},
		"kPag":                           {under("P [kPag]"), "P [kPag]", "", both},
		"kg/cm2":                         {under("P (kg/cm²)"), "P (kg/cm²)", "", "in kg/cm²"},
		"kPaA":                           {under("P (kPaA)"), "P (kPaA)", "", "absolute"},
		"kPa(a)":                         {under("P kPa(a)"), "P kPa(a)", "", "absolute"},
		"Abs.":                           {under("Abs. Pres (kPa)"), "Abs. Pres (kPa)", "", "absolute"},
		"AbsPres":                        {under("AbsPres"), "AbsPres", "", "absolute"},
		"Pabs":                           {under("Pabs"), "Pabs", "", "absolute"},
		"an unknown unit in brackets":    {under("Pore (tsf)"), "Pore (tsf)", "", `in "tsf", which is no known unit`},
		"an unknown quotient":            {under("P [t/m2]"), "P [t/m2]", "", `in "t/m2", which is no known unit`},
		"a raw signal in a row of units": {under("P\nTS,Hz\n,Smp"), "P", "", `in "Hz", which is no known unit`},
		"a statistic in that row":        {under("P\nTS,\n,Avg"), "P", "", both},
		"a label in brackets":            {under("P (PZ3)"), "P (PZ3)", "", both},
		"a place in brackets":            {under("P (toe)"), "P (toe)", "", both},
		"a short word beside a unit":     {under("P (Ems)\n,kPa"), "P (Ems)", "", both},
		"water with a zero":              {under("P (mH20)"), "P (mH20)", "", "in mH20"},
		"a median in the row below":      {under("P\nTS,\n,Med"), "P", "", both},
		"a place called Slabs":           {under("Slabs (kPa)"), "Slabs (kPa)", "", both},
	} {
		spec := Spec{Column: c.column, Unit: "kPa", Zone: "UTC"}
		if c.missing != "" {
			spec.Missing = []string{c.missing}
		}
		got, err := read(t, c.text, spec)
		if err != nil && !strings.Contains(err.Error(), c.want) || err == nil && got != c.want {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}

// In pascals, all of these are within what a sensor measures.
func TestALoggersCodeIsAGapUnlessItsNeighboursBearItOut(t *testing.T) {
	for cells, gaps := range map[string]int{
		"50100 -9999.9 51200": 1, "50100 -9999.99 -99999.9": 2, "50100 9999 51200": 1, "9999 9999.00 51200": 2, "50100 99999 9999.9": 2, "50100 7999 999.9": 2,
		"50100 -99.99 51200": 1, "50100 -888.8 -99.90": 2, "50100 -99.0 -8888": 2, "50100 888.8 -777": 2, "-95.2 -99.9 -101.4": 0, "-870 -888.8 -99.8": 0, "20.5 88.8 99.9": 0,
		"11.1 -9999 11.2 -99.0 -99.0 11.3": 3, "85.1 -9999 85.2 -99 85.3": 2, "-7.45 -9.99 -12.31": 0, "701 888 1040": 0,
		"320 9999 12000": 1, "320 999 999 999 2600": 3, "4200 9999 9999 61000": 2, "120 -9999 999.9 1350": 2, "120 999.9 NAN 1350": 2,
		"9950 9999 10020": 0, "99999 100010 100020": 0, "50100 9998 51200": 0,
	} {
		text := "time,P\n"
		for i, cell := range strings.Fields(cells) {
			text += fmt.Sprintf("2024-01-01 0%d:00,%s\n", i, cell)
		}
		if got, err := read(t, text, Spec{Column: "P", Unit: "Pa", Zone: "UTC"}); err != nil || strings.Count(got, "NaN") != gaps {
			t.Errorf("%s: got %q, %v; want %d gaps", cells, got, err, gaps)
		}
	}
}

func TestOneOddRowHidesNoMisreading(t *testing.T) {
	const failed, shifted, whole = "@3,0.0,ERR\n", "@2,92.2,12.6\n", "@3,8.1,92.1,12.6\n"
	const plain, later = "time,p\n@1,50\n@2,51\n", "@3,9.2\n"
	for name, c := range map[string]struct{ text, want string }{
		"a failed 0 after a code":       {"time,p,status\n@1,92.1,OK\n@2,-9999.0,ERR\n" + failed, "03:00=NaN"},
		"a failed 0 after a repeat":     {"time,p,status\n@1,92.1,OK\n@2,92.1,ERR\n" + failed, "03:00=NaN"},
		"a failed code on a rise":       {"time,p,status\n@2,320,OK\n@3,999,E7\n2024-01-01 04:00,1600,OK\n", "03:00=NaN"},
		"a failed repeat":               {"time,p,status\n@1,92.1,\n@2,92.2,\n@3,92.2,probe timeout\n", "03:00=NaN"},
		"the same, newest first":        {"time,p,status\n@3,92.2,probe timeout\n@2,92.2,\n@1,92.1,\n", "03:00=NaN"},
		"a repeat beside a message":     {"time,p,message\n@1,92.1,\n@2,92.2,\n@3,92.2,probe timeout\n", "03:00=NaN"},
		"a repeat beside a bare ERR":    {"time,p,Meldung\n@1,92.1,OK\n@2,92.2,OK\n@3,92.2,ERR\n", "03:00=NaN"},
		"a repeat of a failed sensor":   {"time,p,note\n@1,92.1,\n@2,92.2,\n@3,92.2,SENSOR_FAULT\n", "03:00=NaN"},
		"a rise beside a message":       {"time,p,message\n@1,92.1,\n@2,92.2,\n@3,99.5,probe timeout\n", "03:00=99.5"},
		"a crest as a modem fails":      {"time,p,message\n@1,40,\n@2,95,\n@3,95,modem timeout\n", "03:00=95"},
		"the same in the status":        {"time,p,status\n@1,40,OK\n@2,95,OK\n@3,95,GPRS error\n", "03:00=95"},
		"a crest and a rain sensor":     {"time,p,message\n@1,40,\n@2,95,\n@3,95,rain sensor fault\n", "03:00=95"},
		"a crest and a bare timeout":    {"time,p,message\n@1,40,\n@2,95,\n@3,95,timeout\n", "03:00=95"},
		"a crest and a modem's ERR":     {"time,p,modem message\n@1,40,\n@2,95,\n@3,95,ERR\n", "03:00=95"},
		"a channel that never worked":   {"time,p,Temp\n@1,40,NAN\n@2,95,NAN\n@3,95,ERR\n", "03:00=95"},
		"a message of another sensor":   {"time,p,temp,message\n@1,40,8,\n@2,95,8,\n@3,95,NAN,sensor fault\n", "03:00=95"},
		"a crest while offline":         {"time,p,status\n@1,40,OK\n@2,95,OK\n@3,95,offline\n", "03:00=95"},
		"a 0 while offline":             {"time,p,status\n@1,40,OK\n@2,41,OK\n@3,0,offline\n", "03:00=NaN"},
		"a 0 beside NOK":                {"time,p,status\n@1,40,OK\n@2,32767,NOK\n@3,0,NOK\n", "02:00=NaN 01-01 03:00=NaN"},
		"a repeat with a decimal":       {"time,p,status\n@1,31,OK\n@2,32,OK\n@3,32.0,E5\n", "03:00=NaN"},
		"a message after a count":       {"time,p,message\n@1,92.1,2 retries\n@2,92.2,\n@3,92.2,probe timeout\n", "03:00=NaN"},
		"a crest beside a modem":        {"time,p,modem\n@1,92.1,up\n@2,92.2,up\n@3,92.2,no signal\n", "03:00=92.2"},
		"a crest beside a dead channel": {"time,p,temp\n@1,92.1,8\n@2,92.2,8\n@3,92.2,ERR\n", "03:00=92.2"},
		"a crest in an east wind":       {"time,p,wind\n@1,92.1,N\n@2,92.2,N\n@3,92.2,E\n", "03:00=92.2"},
		"a crest beside a remark":       {"time,p,note\n@1,92.1,\n@2,92.2,\n@3,92.2,levee failure\n", "03:00=92.2"},
		"a rise beside a bad channel":   {"time,p,Quality,T,Quality\n@1,9,Good,8,Good\n@2,9.1,Good,8,Good\n@3,95,Good,,Bad\n", "03:00=95"},
		"a status of no error":          {"time,p,status\n@1,92.1,ERR0\n@2,92.2,ERR0\n@3,92.3,ERR0\n", "03:00=92.3"},
		"the same in two words":         {"time,p,status\n@1,92.1,Error 0\n@2,92.1,OK\n", "01:00=92.1"},
		"a failure of two words":        {"time,p,status\n@1,92.1,OK\n@2,92.2,OK\n@3,327.67,NO_DATA\n", "03:00=NaN"},
		"a failure with its own code":   {"time,p,status\n@1,92.1,OK\n@2,327.67,ERR\n" + failed, "02:00=NaN 01-01 03:00=NaN"},
		"a register's limit beside E5":  {"time,p,status\n@1,92.1,OK\n@2,3276.7,E5\n@3,0.0,E5\n", "02:00=NaN 01-01 03:00=NaN"},
		"the same with two statuses":    {"time,p,status,error_code\n@1,92.1,OK,0\n@2,327.67,ERR,5\n@3,0.0,ERR,5\n", "02:00=NaN 01-01 03:00=NaN"},
		"such a number with no failure": {"time,p,status\n@1,92.1,OK\n@2,65.535,OK\n@3,0.0,E5\n", "02:00=65.535"},
		"a ramp in files that overlap":  {"time,p\n@1,-50\n@2,-99\n@3,-130\n@1,-50\n@2,-99\n@3,-130\n", "02:00=-99"},
		"a ramp whose hole is filled":   {"time,p\n@1,-50\n@2,NAN\n@2,-99\n@3,-130\n", "02:00=-99"},
		"a code in files that overlap":  {"time,p\n@1,50\n@2,-99\n@2,-99\n@3,51\n", "02:00=NaN"},
		"a rise on a failing battery":   {"time,p,status\n@1,92.1,OK\n@2,99.5,battery fault\n@3,99.5,battery fault\n", "02:00=99.5 01-01 03:00=99.5"},
		"an estimated crest":            {"time,p,flag\n@1,40,A\n@2,95,A\n@3,95,e\n", "03:00=95"},
		"an estimate":                   {"time,p,flag\n@1,92.1,\n@2,92.2,\n@3,92.3,e\n", "03:00=92.3"},
		"a code in rows out of order":   {"time,p\n@2,32\n@3,888\n2024-01-01 05:00,1200\n2024-01-01 04:00,33\n", "03:00=NaN"},
		"a failure in a message":        {"time,p,message\n@1,92.1,OK\n@2,92.2,OK\n" + failed, "03:00=NaN"},
		"a message beside a number":     {"time,p,status,message\n@1,92.1,0,OK\n@2,92.2,0,OK\n@3,0.0,3,ERR\n", "03:00=NaN"},
		"a message beside no status":    {"time,p,qc,message\n@1,92.1,,\n@2,92.2,,\n@3,0.0,,sensor timeout\n", "03:00=NaN"},
		"a code in any column":          {"time,p,code\n@1,92.1,OK\n@2,92.2,OK\n@3,0.0,E01\n", "03:00=NaN"},
		"the device's status":           {"time,p,device_status\n@1,92.1,OK\n@2,92.2,OK\n" + failed, "03:00=NaN"},
		"words joined by underscores":   {"time,p,status\n@1,92.1,OK\n@2,92.2,OK\n@3,0.0,ERR_TIMEOUT\n", "03:00=NaN"},
		"a word among numeric codes":    {"time,p,code\n@1,92.1,0\n@2,92.2,0\n" + failed, "03:00=NaN"},
		"a modem beside a good status":  {"time,p,status,modem\n@1,0.2,OK,up\n@2,0.1,OK,up\n@3,0.0,OK,no signal\n", "03:00=0"},
		"a status that denies an error": {"time,p,status\n@1,0.0,NO_ERROR\n@2,0.0,NO_ERROR\n@3,0.0,NO_ERROR\n", "03:00=0"},
		"another's failure":             {"time,p,rain_flag\n@1,0.2,OK\n@2,0.1,OK\n" + failed, "03:00=0"},
		"a thermometer that failed":     {"time,p,status,temp\n@1,92.1,OK,8\n@2,92.2,OK,ERR\n@3,0.0,ERR,8\n", "03:00=NaN"},
		"a dry well beside that":        {"time,p,status,temp\n@1,0.2,OK,8\n@2,0.1,OK,8\n@3,0.0,OK,ERR\n", "03:00=0"},
		"a thermometer failing twice":   {"time,p,status,temp\n@1,0.1,OK,8\n@2,0.0,OK,ERR\n@3,0.0,OK,ERR\n", "03:00=0"},
		"a dry well called E1":          {"time,well,p\n@1,E1,0.0\n@2,E1,0.0\n@3,E1,0.0\n", "03:00=0"},
		"a wind from the east":          {"time,p,wind\n@1,0.2,N\n@2,0.1,E\n@3,0.0,E\n", "03:00=0"},
		"a shifted row after NAN":       {"time,temp,p,batt\n@1,NAN,92.1,12.6\n" + shifted + whole, "line 3: the row seems to lack a cell"},
		"a shifted first row":           {"time,temp,p,batt\n" + shifted + whole, "line 2: the row seems to lack a cell"},
		"a unit of two words":           {plain + "time,p (m H2O)\n" + later, "give the column one name"},
		"a unit of three words":         {plain + "time,p (ft of water)\n" + later, "give the column one name"},
		"a remark that gives a unit":    {plain + "# p in psi\n" + later, "in psi"},
		"a remark that gives a depth":   {plain + "# p lowered to 2 m\n" + later, "03:00=9.2"},
	} {
		text := strings.NewReplacer("@1", "2024-01-01 01:00", "@2", "2024-01-01 02:00", "@3", "2024-01-01 03:00").Replace(c.text)
		got, err := read(t, text, Spec{Column: "p", Unit: "kPa", Zone: "UTC"})
		if !strings.Contains(fmt.Sprint(got, err), c.want) {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}

func TestABarometersZeroIsAGap(t *testing.T) {
	const text = "time,P,B\n2024-01-01 00:00,110,100\n2024-01-01 01:00,110,0\n2024-01-01 02:00,190,100\n"
	got, err := read(t, text, Spec{Column: "P", Unit: "kPa", Barometer: "B", BarometerUnit: "kPa", Zone: "UTC"})
	if want := "01-01 00:00=10 01-01 01:00=NaN 01-01 02:00=90"; err != nil || got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestABarometerOfDeparturesHidesNoFlood(t *testing.T) {
	spec := Spec{Column: "P", Unit: "kPa", Barometer: "B", BarometerUnit: "kPa", Zone: "UTC"}
	got, err := read(t, "time,P,B\n2024-01-01 00:00,11,1\n2024-01-01 01:00,90,0\n2024-01-01 02:00,92,-3\n", spec)
	if want := "01-01 00:00=10 01-01 01:00=90 01-01 02:00=95"; err != nil || got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	for _, spec.Established = range []bool{false, true} {
		if _, err := read(t, "time,P,B\n2024-01-01 00:00,90,0\n", spec); (err == nil) != spec.Established {
			t.Errorf("a barometer that shows only 0 must stop a new network, and no other: established %t, %v", spec.Established, err)
		}
	}
}
