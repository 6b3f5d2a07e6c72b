package logfile

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func write(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "logger.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// read returns the samples as "month-day hour:minute=value", in UTC.
func read(t *testing.T, text string, spec Spec) (string, error) {
	t.Helper()
	series, err := ReadFile(write(t, text), spec)
	if err != nil {
		return "", err
	}
	var out []string
	for _, s := range series.Samples {
		out = append(out, fmt.Sprintf("%s=%.6g", s.Time.Format("01-02 15:04"), s.Value))
	}
	return strings.Join(out, " "), nil
}

func TestFilesAsPeopleSaveThemReadLikeTheCleanOne(t *testing.T) {
	const clean = "time,p\n2024-03-13 23:00,1234.5\n2024-03-13 23:30,\n2024-03-14 00:00,-0.25\n"
	const want = "03-13 22:00=1234.5 03-13 22:30=NaN 03-13 23:00=-0.25"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, text := range map[string]string{
		"clean":     clean,
		"CRLF, BOM": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":        strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":    utf16,
		"tabs":      strings.ReplaceAll(clean, ",", "\t"),
		"padded":    strings.NewReplacer(",", " , ", "\n", ",,\n,,,\n\n").Replace(clean),
		"quoted":    "\"time\" ,\"p\"  \n" + strings.TrimPrefix(clean, "time,p\n"),
		"titled":    "sep=,\nP,\nWell 4, north toe\n\n" + clean + "Exported 2024-04-01\n",
		"Dutch":     "Date;Time;P\n;;[kPa]\n13-03-2024;23:00;1.234,5\n13-03-2024;23:30;-9999\n14-03-2024;0:00;\u22120,25",
		"American":  "#,Date Time,p\n1,3/13/24 11:00 PM,\"1,234.5\"\n2,3/13/24 11:30 PM,#N/A\n3,3/14/24 12:00 AM,-.25",
		"offsets":   "timestamp,p\n2024-03-13T22:00:00.000Z,1.2345e3\n2024-03-13T17:30:00-05:00,null\n14 Mar 2024 00:00,-0.25",
		"refilled":  "time,p\n2024-03-13 24:00,-0.25\n2024-03-13 23:00,NAN\n2024-03-13 23:30\np,time\n1234.5,2024/03/13 23:00\n-0.25,2024-03-14",
		"TOA5": `"TOA5","well","CR1000"` + "\n" + `"TIMESTAMP","RECORD","T(1,1)","p"` + "\n" + `"TS","RN","","kPa"` + "\n" + `"","","Smp","Avg"` + "\n" +
			`"2024-03-13 23:00:00",1,5,1234.5` + "\n" + `"2024-03-13 23:30:00",2,5,"NAN"` + "\n" + `2024-03-14 00:00:00,3,5,-0.25`,
		"RDB": "# \"note\n#\nagency_cd\tdatetime\ttz_cd\tp\tp_cd\n5s\t20d\t6s\t14n\t10s\n" +
			"USGS\t2024-03-13 17:00\tEST\t1234.5\tP\nUSGS\t2024-03-13 18:30\tEDT\tIce\tP\nUSGS\t2024-03-13 19:00\tEDT\t-0.25\tP\n",
	} {
		if got, err := read(t, text, Spec{Column: "p", Unit: "kPa", Zone: "Europe/Amsterdam"}); got != want {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
}

func TestSettings(t *testing.T) {
	for _, c := range []struct {
		spec       Spec
		text, want string
	}{
		{Spec{Unit: "psi", Barometer: "air", BarometerUnit: "mmHg"}, "time,p,air\n2024-01-01,20,760\n2024-01-02,20,", "01-01 00:00=36.5701 01-02 00:00=NaN"},
		{Spec{Unit: "ft", Offset: -6}, "time,p\n2024-01-01,16", "01-01 00:00=29.8907"},
		{Spec{Unit: "m3/m3", Scale: 0.0004, Offset: -0.7}, "time,p\nTS,mm\n2024-01-01,2500", "01-01 00:00=30"},
		{Spec{Unit: "kPa", Decimal: comma, DateOrder: dayFirst}, "time;p\n01/02/2024;1,234", "02-01 00:00=1.234"},
		{Spec{Unit: "kPa", Decimal: point, DateOrder: monthFirst}, "time;p\n01/02/2024;1,234", "01-02 00:00=1234"},
		{Spec{Unit: "kPa", Missing: []string{"0", "err"}}, "time,p\n2024-01-01,0.0\n2024-01-02,ERR\n2024-01-03,1.234", "01-01 00:00=NaN 01-02 00:00=NaN 01-03 00:00=1.234"},
		{Spec{Unit: "kPa", DateColumn: "Datum", TimeColumn: "Tijd"}, "Datum;Tijd;p\n2024-01-01;12:00;3", "01-01 12:00=3"},
	} {
		c.spec.Column, c.spec.Zone = "p", "UTC"
		if got, err := read(t, c.text, c.spec); got != c.want {
			t.Errorf("%q: got %s, %v; want %s", c.text, got, err, c.want)
		}
	}
}

func TestTheHourThatComesTwice(t *testing.T) {
	rows := []string{"2024-10-27 01:30,1", "2024-10-27 02:00,2", "2024-10-27 02:30,3", "2024-10-27 02:00,4", "2024-10-27 02:30,5", "2024-10-27 03:00,6"}
	const want = "10-26 23:30=1 10-27 00:00=2 10-27 00:30=3 10-27 01:00=4 10-27 01:30=5 10-27 02:00=6"
	spec := Spec{Column: "p", Unit: "kPa", Zone: "Europe/Amsterdam"}
	for range 2 {
		if got, err := read(t, "time,p\n"+strings.Join(rows, "\n"), spec); got != want {
			t.Errorf("got %s, %v", got, err)
		}
		slices.Reverse(rows)
	}
	rows[0], rows[3] = rows[3], rows[0]
	if _, err := read(t, "time,p\n"+strings.Join(rows, "\n"), spec); err == nil || !strings.Contains(err.Error(), "came twice") {
		t.Errorf("shuffled rows gave %v", err)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                              "the file is empty",
		"time;head\n2024-01-01;1":                       `no column "p": the columns are ["time" "head"]`,
		"when,p\n2024-01-01,1":                          "set time_column",
		"time,p,p\n2024-01-01,1,2":                      `line 1: two columns are named "p"`,
		"time,p\n":                                      "no row of data",
		"time,p\nTS,PSI\n2024-01-01,1":                  `line 2: the file gives "p" in PSI, but the scenario says kPa`,
		"time,p\n2024-01-01,1,5":                        "line 2: 3 cells under 2 column names",
		"time;p\n2024-01-01;1.234":                      `line 2: "1.234" could be 1.234 or 1234: set decimal`,
		"time;p\n2024-01-01;1.5\n2024-01-02;1,5":        `line 3: "1,5" is not a number with a decimal point`,
		"time,p\n2024-01-01,1 kPa":                      `line 2: "1 kPa" is not a number`,
		"time,p\n2024-01-01,0x10":                       "not a number",
		"time,p\n2024-01-01,99999":                      "line 2: the cell comes to 99999 kPa, more than a sensor measures",
		"time,p\n01/02/2024,1":                          "could be 1 February 2024 or 2 January 2024: set date_order",
		"time,p\n13/02/2024,1\n02/13/2024,1":            `line 3: "02/13/2024" is not a date`,
		"time,p\n45292.5,1":                             "is not a date",
		"time,p\n2024-01-01 25:00,1":                    "not a time of day",
		"time,p\n,1":                                    "line 2: the row has a value and no time",
		"time,p\n2024-03-31 02:30,1":                    "clocks in Europe/Amsterdam skipped",
		"time,p\n2024-01-01 00:00 XYZ,1":                `unknown time zone "XYZ"`,
		"time,p\n2024-01-01,1\n2024-01-01,2":            "lines 2 and 3 give different values",
		"time,p,note\n2024-01-01,1,\"a\n2024-01-02,2,b": "line 2: a quotation mark",
	} {
		if _, err := read(t, text, Spec{Column: "p", Unit: "kPa", Zone: "Europe/Amsterdam"}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	if _, err := read(t, "time,p\n2024-01-01,1", Spec{Column: "p", Unit: "kPa"}); err == nil || !strings.Contains(err.Error(), "set zone") {
		t.Errorf("no zone gave %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("time,p\n2024-10-27 02:30,1.5\n")
	f.Add("TOA5\nDate;Time;p\n;;kPa\n13/3/24;1:00 PM +01:00;\"1,5\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		series, err := ReadFile(write(t, text), Spec{Column: "p", Unit: "kPa", Zone: "Europe/Amsterdam"})
		if err != nil {
			return
		}
		samples := series.Samples
		for i, s := range samples {
			if math.Abs(s.Value) > 3277 || i > 0 && !s.Time.After(samples[i-1].Time) {
				t.Fatalf("sample %d of %v", i, samples)
			}
		}
	})
}
