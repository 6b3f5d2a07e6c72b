package logfile

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

const twoRows = "\n2024-01-01 00:00;0.25\n2024-01-01 01:00;0.26\n"

func TestAUnitIsNoticedWhateverJoinsItToTheName(t *testing.T) {
	refusal := func(name, unit string, established bool) error {
		_, err := read(t, "time;"+name+twoRows, Spec{Column: name, Unit: unit, Zone: "UTC", Established: established})
		return err
	}
	for unit, names := range map[string]string{
		"mbar":   "Pore.mbar Pore-mbar Pore/mbar Pore:mbar Pore<mbar> Pore（mbar） Pore_mbar* PoreMbar P1mbar PZ_3_mbar mbar.Pore Pore.hPa.avg PoreHPa",
		"psi":    "Pore.psi Pore..lb.in2. PorePsi",
		"ft":     "Level..ft. Well.3..ft. LevelFeet",
		"m":      "Level.m Level/m Level.m.NAP Level..m.H2O.",
		"in":     "Level..in.",
		"kg/cm2": "Pore..kg.cm2. Pore_kg_cm2",
		"m3/m3":  "VWC..m3.m3. VWC.fraction",
	} {
		other := map[bool]string{false: "kPa", true: "percent"}[unit == "m3/m3"]
		for name := range strings.FieldsSeq(names) {
			if err := refusal(name, other, false); !strings.Contains(fmt.Sprint(err), "the scenario says "+other) {
				t.Errorf("%s, which is not in %s: %v", name, other, err)
			}
			if own, established := refusal(name, unit, false), refusal(name, other, true); own != nil || established != nil {
				t.Errorf("%s in its own unit: %v; in a network that replays it already: %v", name, own, established)
			}
		}
	}
	for name := range strings.FieldsSeq("Pore.kPa Pore..kPa. Pore.kPag Sand.Bar.well bar.pressure PZ.M Pore.10.cm Level_1.5m P10cm P.in PiezoMeter T.Avg") {
		if err := refusal(name, "kPa", false); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := refusal("P.kPaA", "kPa", false); !strings.Contains(fmt.Sprint(err), "absolute") {
		t.Errorf("an absolute pressure: %v", err)
	}
}

func TestAZoneIsNoticedWhateverJoinsItToTheName(t *testing.T) {
	for name, want := range map[string]string{"Time.EST": "EST", "Time..EST.": "EST", "Time-UTC": "UTC", "Time..GMT.01.00.": "12-31 23:00="} {
		got, err := read(t, name+";P"+twoRows, Spec{Column: "P", TimeColumn: name, Unit: "kPa", Zone: "CET"})
		if !strings.Contains(fmt.Sprint(got, err), want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestANameThatLooksTheSameIsFound(t *testing.T) {
	for written, typed := range map[string]string{"Ho\u0308he": "H\u00f6he", "Pore\u00a0P": "Pore P", "Pore  P": "Pore P", "\"Pore\nkPa\"": "Pore kPa"} {
		if _, err := read(t, "time;"+written+twoRows, Spec{Column: typed, Unit: "kPa", Zone: "UTC"}); err != nil {
			t.Errorf("%q: %v", written, err)
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	western := func(text string) string {
		encoded, _ := charmap.Windows1252.NewEncoder().String(text)
		return encoded
	}
	unmarked, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String("time;P" + twoRows)
	for name, c := range map[string]struct{ text, column, timeColumn, want string }{
		"a name in Windows-1252":     {western("time;Höhe" + twoRows), "Höhe", "", "=0.26"},
		"that name as 0.6.0 read it": {western("time;Höhe" + twoRows), "H\ufffdhe", "", "=0.26"},
		"a name that was lost":       {"time;H\ufffdhe" + twoRows, "Höhe", "", "has lost characters"},
		"a time's name":              {western("Durée;P" + twoRows), "P", "Durée", "=0.26"},
		"a unit":                     {western("time;P\n;kg/cm²" + twoRows), "P", "", "in kg/cm², but the scenario says kPa"},
		"a unit in a remark":         {western("Unit: kg/cm²\ntime;P" + twoRows), "P", "", "in kg/cm², but the scenario says kPa"},
		"a minus":                    {western("time;P" + twoRows + "2024-01-01 02:00;–0.25\n"), "P", "", `"–0.25" is not a number`},
		"another column's name":      {western("time;P;T °C" + twoRows), "P", "", "=0.26"},
		"UTF-16 with no mark":        {unmarked, "P", "", "not UTF-8 text"},
		"a workbook":                 {"PK\x03\x04\x14\x00\x06\x00", "P", "", "may be a workbook"},
		"a column by number alone":   {"time;P" + twoRows, "2", "", "give time_column as one too"},
		"a wrong time_column":        {"time;P" + twoRows, "P", "Zeit", `no column "Zeit"`},
		"a header far down":          {strings.Repeat("note\n", headerLines) + "time;P" + twoRows, "P", "", "in the first 1000 lines"},
		"a unit in the cell":         {"time;P" + twoRows + "2024-01-01 02:00;0.27 kPa\n", "P", "", "is not a number alone"},
		"a spreadsheet's error":      {"time;P" + twoRows + "2024-01-01 02:00;#DIV/0!\n", "P", "", "is not a number: "},
	} {
		got, err := read(t, c.text, Spec{Column: c.column, TimeColumn: c.timeColumn, Unit: "kPa", Zone: "UTC"})
		if !strings.Contains(fmt.Sprint(got, err), c.want) {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}
