package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const noon api.Time = 1799064000000

// sample has a reading of every possible value, up to the given number.
func sample(readings int) *api.Answer {
	a := &api.Answer{
		Label: api.Suspect, Watermark: noon + 5, From: noon - 600_000, To: noon + 18_050,
		Started: noon - 3_600_000,
		Heading: api.Heading{Query: api.Question{Kind: "moisture", Unit: "%", Above: new(-6.0), Max: new(35.5)}, Network: "0a1b",
			Totals: api.Totals{Expected: 9, Delivered: 4, WitnessedOnly: 3, Silent: 2, OutOfRange: 1}},
		Subregions: []api.Part{{Subregion: 0, Label: api.Complete, Retired: 3}, {Subregion: 1, Label: api.Suspect, Reason: "=HYPERLINK(\"x\")\n<é>"}},
		Gaps:       []api.Gap{{Sensor: 7, Subregion: 1, From: noon, To: noon, Cause: api.Withheld, Reason: " @SUM(1)", Band: &api.Band{nil, new(-5.0)}, Recovered: true, Value: new(-5.5)}},
		Pending:    []api.Pending{{Sensor: 9, Time: noon + 9, Band: api.Band{new(150.0), nil}}},
		Readings:   []api.Reading{},
	}
	for i := range readings {
		a.Readings = append(a.Readings, api.Reading{
			Sensor: i * 251, Subregion: 2 * i / readings, Time: noon + api.Time(i*1777%600_000), Value: roster.Value(i).Float(), KM: float64(i+1) / 1000,
		})
	}
	return a
}

func TestJSONIsTheStandardEncoding(t *testing.T) {
	for _, readings := range []int{0, 1, 1 << 16} {
		var got, want bytes.Buffer
		a := sample(readings)
		a.Subregions = append(a.Subregions, api.Part{Subregion: 2, Label: api.Complete, Expected: 9, Delivered: 3, WitnessedOnly: 4, Silent: 5, OutOfRange: 6, Retired: 7})
		if err := errors.Join(Format(JSON).To(&got, a), json.NewEncoder(&want).Encode(a)); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("%d readings:\n got %.900s\nwant %.900s", readings, &got, &want)
		}
	}
}

func TestLargeAnswersGoOutInPieces(t *testing.T) {
	for name, format := range Formats {
		pieces := 0
		last, err := format(nil, sample(1<<16), func(piece []byte) error {
			if pieces++; len(piece) > Piece+8<<10 {
				t.Errorf("%s: a piece of %d bytes", name, len(piece))
			}
			return nil
		})
		if err != nil || pieces < 10 || len(last) > Piece+8<<10 {
			t.Errorf("%s: %d pieces, then %d bytes, %v", name, pieces, len(last), err)
		}
		if _, err := format(nil, sample(1<<16), func([]byte) error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("%s: a failed write gave %v", name, err)
		}
	}
}

func TestManyGapsGoOutInPiecesAndOnlyUntilOneFails(t *testing.T) {
	a := sample(0)
	a.Gaps = slices.Repeat([]api.Gap{{Reason: strings.Repeat("x", 200)}}, 2000)
	for name, format := range Formats {
		flushes := 0
		_, err := format(nil, a, func(piece []byte) error {
			if flushes++; len(piece) < Piece || len(piece) > Piece+8<<10 {
				t.Errorf("%s: a piece of %d bytes", name, len(piece))
			}
			return map[int]error{1: io.ErrClosedPipe}[flushes]
		})
		if !errors.Is(err, io.ErrClosedPipe) || flushes != 1 {
			t.Errorf("%s: %d pieces, %v", name, flushes, err)
		}
	}
}

func TestAFailureIsNotLostAndEndsTheWork(t *testing.T) {
	a := sample(1 << 14)
	a.Subregions, a.Gaps = slices.Repeat(a.Subregions, 4000), slices.Repeat(a.Gaps, 2000)
	for name, format := range Formats {
		if rest, _ := format(nil, a, func([]byte) error { return io.ErrClosedPipe }); len(rest) > 8<<10 {
			t.Errorf("%s: %d bytes are made for a reader that has gone", name, len(rest))
		}
	}
	if full := (pieces{buf: make([]byte, Piece), flush: func([]byte) error { return nil }, objects: objects{err: io.ErrClosedPipe}}); full.pass() {
		t.Error("a later piece hides the failure")
	}
	a = sample(0)
	a.Gaps[0].Value = new(math.NaN())
	for _, format := range []Format{JSON, Arrow} {
		if format.To(io.Discard, a) == nil {
			t.Error("a gap that cannot be written is left out")
		}
	}
}

func TestEventsAreTheStandardEncoding(t *testing.T) {
	a := sample(1 << 11) // more than a piece
	a.Subregions = append(a.Subregions, api.Part{Label: api.Unavailable}, api.Part{Label: api.Complete, Reason: "why"})
	a.Gaps, a.Readings[0].KM = slices.Repeat(a.Gaps, 17), 0
	entries := api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings[:2]}
	change, label := &api.Change{Entries: entries, Gone: entries}, &api.Labeling{Label: api.Suspect}
	listing := &api.Labeling{Subregions: a.Subregions, Missed: &api.Missed{Subregions: []int{}}}
	for _, tc := range []struct {
		name  string
		event api.Event
		data  any
	}{{"answer", api.Event{Answer: a}, a}, {"change", api.Event{Change: change}, change}, {"label", api.Event{Label: label}, label},
		{"label", api.Event{Label: listing}, listing}} {
		data, _ := json.Marshal(tc.data)
		if got, err := Event([]byte(":\n\n"), tc.event); err != nil || string(got) != fmt.Sprintf(":\n\nevent: %s\ndata: %s\n\n", tc.name, data) {
			t.Errorf("got %.900s, %v\nwant %.900s", got, err, data)
		}
	}
}

func TestCSV(t *testing.T) {
	var text bytes.Buffer
	a := sample(2)
	a.Subregions[0].Started = noon
	if err := Format(CSV).To(&text, a); err != nil {
		t.Fatal(err)
	}
	if strings.Count(text.String(), "\n") != strings.Count(text.String(), "\r\n") {
		t.Error("some lines end in a bare newline")
	}
	lines, err := csv.NewReader(&text).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	want := [][]string{
		header[:],
		{"answer", "suspect", "2027-01-04T12:00:00.005Z", "2027-01-04T11:50:00.000Z", "2027-01-04T12:00:18.050Z", "9", "4", "3", "2", "1",
			"subregion 0 began at 2027-01-04T12:00:00.000Z, and nothing is known of earlier times", "moisture", "%", "-6", "35.5", "0a1b", "2027-01-04T11:00:00.000Z"},
		{"subregion", "complete", "0", "0", "0", "0", "0", "0", "3", "2027-01-04T12:00:00.000Z"},
		{"subregion", "suspect", "1", "0", "0", "0", "0", "0", "'=HYPERLINK(\"x\")\n<é>", "0"},
		{"gap", "suspect", "1", "7", "-5.5", "2027-01-04T12:00:00.000Z", "2027-01-04T12:00:00.000Z", "withheld", "-5", "0", "true", "false", "' @SUM(1)"},
		{"pending", "complete", "0", "9", "2027-01-04T12:00:00.009Z", "150"},
		{"reading", "complete", "0", "0", "2027-01-04T12:00:00.000Z", "0", "0.001"},
		{"reading", "suspect", "1", "251", "2027-01-04T12:00:01.777Z", "0.1", "0.002"},
		{"end", "suspect", "1 gaps, 1 pending, 2 readings"},
	}
	for i := range lines {
		lines[i] = slices.DeleteFunc(lines[i], func(cell string) bool { return cell == "" })
	}
	if !slices.EqualFunc(lines, want, slices.Equal) {
		t.Errorf("got  %q\nwant %q", lines, want)
	}
}

func BenchmarkFormats(b *testing.B) {
	for _, rows := range []int{320, 9600, 800_000} {
		a := sample(rows)
		for i := range a.Readings {
			r, each := &a.Readings[i], rows/16
			r.Sensor, r.Subregion, r.Time, r.Value = 8000+i*251%3200, 40+i/each, noon+api.Time(i%each*600_000/each), roster.Value(801+i*31%300).Float()
		}
		for name, format := range Formats {
			b.Run(fmt.Sprint(name, "/", rows), func(b *testing.B) {
				var buf []byte
				for b.Loop() {
					buf, _ = format(buf[:0], a, func([]byte) error { return nil })
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows), "ns/row")
			})
		}
	}
}

// These are written field by field, so a new field must be added there too.
func TestPartsAndReadingsHaveOnlyTheFieldsThatAreWritten(t *testing.T) {
	if parts, readings := reflect.TypeFor[api.Part]().NumField(), reflect.TypeFor[api.Reading]().NumField(); parts != 10 || readings != 5 {
		t.Errorf("a part has %d fields and a reading %d: see appendPart and appendRow", parts, readings)
	}
}

// Every field is drawn by reflection, so one that is added to the API and not written here fails this.
func TestAnyAnswerIsWrittenAsTheStandardLibraryWould(t *testing.T) {
	numbers := rapid.OneOf(rapid.Float64(), rapid.Map(rapid.IntRange(-5000, 2e9), func(n int) float64 { return float64(n) / 1000 }))
	times := rapid.Map(rapid.Int64Range(-1e12, 3e14), func(t int64) api.Time { return api.Time(t) })
	answers := rapid.MakeCustom[api.Answer](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[float64](): numbers.AsAny(), reflect.TypeFor[api.Time](): times.AsAny(),
	}})
	rapid.Check(t, func(t *rapid.T) {
		a := answers.Draw(t, "answer")
		a.Readings = sample(3).Readings
		var got, want bytes.Buffer
		if err := errors.Join(Format(JSON).To(&got, &a), json.NewEncoder(&want).Encode(a)); err != nil || got.String() != want.String() {
			t.Fatalf("%v\n got %s\nwant %s", err, &got, &want)
		}
		var read, standard api.Answer
		if json.Unmarshal(want.Bytes(), &standard) == nil && (ReadJSON(got.Bytes(), &read) != nil || !reflect.DeepEqual(read, standard)) {
			t.Fatalf("%s is read as %+v", &got, read)
		}
		if cut := got.Bytes()[:rapid.IntRange(0, got.Len()-2).Draw(t, "cut")]; ReadJSON(cut, &read) == nil {
			t.Fatalf("%s is read", cut)
		}
		if got, want := a.From.String(), a.From.UTC().Format("2006-01-02T15:04:05.000Z"); got != want {
			t.Fatalf("the time %s is written as %s", want, got)
		}
	})
}

func TestEachFieldOfAGapIsInItsColumn(t *testing.T) {
	a := sample(0)
	a.Gaps = []api.Gap{{Sensor: 7, Subregion: 1, From: noon, To: noon + 30_001, Cause: api.Withheld, Reason: "=\"a\",\nb", Band: &api.Band{new(1.0), new(2.5)},
		KM: new(3.125), Witnesses: 4, Value: new(-5.5), OutOfRange: true}}
	text, _ := CSV(nil, a, nil)
	lines, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	want := record{colRecord: "gap", colLabel: "suspect", colSubregion: "1", colSensor: "7", colValue: "-5.5", colFrom: noon.String(), colTo: (noon + 30_001).String(),
		colCause: "withheld", colBandAbove: "1", colBandMax: "2.5", colWitnesses: "4", colRecovered: "false", colOutOfRange: "true", colReason: "'=\"a\",\nb", colKM: "3.125"}
	if err != nil || !slices.ContainsFunc(lines, func(line []string) bool { return slices.Equal(line, want[:]) }) {
		t.Errorf("%v\n%s", err, text)
	}
}
