package posted

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
)

// now is 2027-01-15T08:00:00Z.
const now = 1_800_000_000

func catalogOf(t testing.TB) *instrument.Catalog {
	authority := keys.Authority{Secret: keys.Secret{1}}
	book, edit := revision.NewBook(revision.Signers{Authority: authority.Key()}), instrument.Edit{}
	for i, name := range []string{"dike/river", "dike/Brücke"} {
		edit.Declare = append(edit.Declare, api.Instrument{Name: name, Unit: "m", Subregion: i, Interval: api.Duration(time.Minute), From: (now - 86400) * 1000})
	}
	if err := book.Revise(authority.Signer(), nil, edit.Change()); err != nil {
		t.Fatal(err)
	}
	return new(instrument.Shelf).Of(book.State())
}

func TestEveryFormOfAPostGivesTheSameReadings(t *testing.T) {
	const long = "instrument,time,value\ndike/river,2027-01-15T07:58:00Z,2.5\ndike/river,2027-01-15T07:59:00Z,NAN\ndike/Brücke,2027-01-15T07:59:00Z,-1\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(long)
	catalog := catalogOf(t)
	for name, body := range map[string]string{
		"a row for each reading":      long,
		"with a BOM and CRLF":         "\ufeff" + strings.ReplaceAll(long, "\n", "\r\n") + ",,\r\n",
		"in Windows-1252":             strings.ReplaceAll(long, "ü", "\xfc"),
		"with CR alone":               strings.ReplaceAll(long, "\n", "\r"),
		"in UTF-16":                   utf16,
		"as a Dutch spreadsheet":      "Time;Name;Unit;Value;Note\n2027-01-15 08:58+01:00;dike/river;m;2,5;\n1799999940;dike/river;;;ice\n1799999940.2; dike/Brücke ;m;-1;",
		"a column for each":           "time\tdike/river\tdike/Brücke\n1799999880\t2.5\t\n1799999940\tNaN\t-1\n",
		"SenML with base fields":      `[{"bn":"dike/","bt":1799999880,"bu":"m","bver":10},{"n":"river","v":2.5},{"n":"river","t":60,"v":null},{"n":"Brücke","t":60,"bv":-3,"v":2,"ut":60}]`,
		"SenML packs, relative times": `[{"bn":"dike/river","t":-120,"v":2.5},{"t":-60,"v":null}]` + "\n" + `[{"n":"dike/Brücke","t":-60,"v":-1e0}]`,
	} {
		p, err := Read([]byte(body), catalog, now*1000)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		got := fmt.Sprint(p.Subregions[0][catalog.Named("dike/river").Key], p.Subregions[1][catalog.Named("dike/Brücke").Key], p.Readings, p.Instruments())
		if got != "[{1799999880 2.5} {1799999940 NaN}] [{1799999940 -1}] 3 2" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestABadPostIsRefusedWithItsLineAndCause(t *testing.T) {
	const head, good = "instrument,time,value\ndike/river,1799999880,1\n", "[\n{\"n\":\"dike/river\",\"v\":1},\n"
	catalog := catalogOf(t)
	for body, cause := range map[string]string{
		" \n":                            "the body is empty",
		"date,level\n1,2":                "line 1: the columns are",
		"time,dike/river,dike/river\n":   "line 1: there are two columns",
		"time,sea\n":                     `line 1: there is no instrument "sea"`,
		head + "dike/RIVER,1799999880,1": `line 3: there is no instrument "dike/RIVER", but there is "dike/river"`,
		head + "dike/river,2027-01-15 07:00:00,1":                               "line 3: the time \"2027-01-15 07:00:00\" is neither one with its zone",
		head + "dike/river,20270115,1":                                          "line 3: the time",
		head + "dike/river,1799999880000,1":                                     "not milliseconds",
		head + "dike/river,1800000301,1":                                        "line 3: the time 2027-01-15T08:05:01.000Z is in the future",
		head + "dike/river,1700000000,1":                                        "an earlier from",
		head + "dike/river,1799999880,2,5":                                      "line 3: it has 4 cells",
		head + "dike/river,1799999880":                                          "line 3: it has 2 cells",
		head + "dike/river,1799999880,2.5 m":                                    "is no number",
		head + "dike/river,1799999880,Inf":                                      "is no number",
		head + "dike/river,1799999880,1e200":                                    "is beyond",
		head + "\"dike/river,1799999880,1\n\n":                                  "line 3",
		"time;dike/river\n1799999880;1,5\n1799999940;1.000":                     "line 3: instrument dike/river: the value \"1.000\" has another decimal mark",
		`{"n":"dike/river","v":1}`:                                              "line 1: SenML is a list",
		good + `{"n":"dike/river","v":"1"}]`:                                    "line 3, record 2: v must be a number",
		good + `{"n":"dike/river","vs":"high"}]`:                                "line 3, record 2: v is missing",
		good + `{"n":"dike/river","v":1,"u":"ft"}]`:                             `the value is in "ft"`,
		good + `{"v":1}]`:                                                       "n is missing",
		good + `{"n":"dike/river","v":1,"x_":1}]`:                               "must be understood",
		good + `{"n":"dike/river","v":1`:                                        "line 3, record 2",
		good + `{"n":"dike/river","v":1}`:                                       "line 3",
		head + strings.Repeat("dike/river,1799999880,1\n", api.MaxPostReadings): "line 100002: a post can have 100000",
	} {
		if _, err := Read([]byte(body), catalog, now*1000); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%.80q: want %q, got %v", body, cause, err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	catalog := catalogOf(b)
	for name, body := range map[string]string{
		"csv":   "instrument,time,value\n" + strings.Repeat("dike/river,2027-01-15T07:58:00Z,2.51\n", 10_000),
		"senml": "[" + strings.Repeat(`{"n":"dike/river","t":1799999880,"v":2.51},`, 9_999) + `{"n":"dike/river","v":1}]`,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Read([]byte(body), catalog, now*1000); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
