package export

import (
	"encoding/json"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
)

func FuzzReadJSON(f *testing.F) {
	for _, readings := range []int{0, 1, 3} {
		a := sample(readings)
		if readings > 1 {
			a.Subregions[1] = api.Part{Subregion: 1, Label: api.Complete, Expected: 2, Delivered: 3, WitnessedOnly: 4, Silent: 5, OutOfRange: 6, Retired: 7}
			a.Readings[1].KM, a.Readings[1].Value = 0, -0.5
		}
		text, _ := JSON(nil, a, nil)
		f.Add(string(text))
		for _, change := range [][2]string{{`,"value":0,`, `, "value":1e1,`}, {`"km":0.001}`, `"km":0.001,"new":[]}`}, {"]}\n", `],"proof":{"a":[],"readings":[]}}`}, {"Z", "+01:00"}} {
			f.Add(strings.ReplaceAll(string(text), change[0], change[1]))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		var want api.Answer
		if json.Unmarshal([]byte(text), &want) != nil || strings.Count(strings.ToLower(text), `"readings"`) != 1 && !strings.Contains(text, `"proof"`) {
			return
		}
		got := api.Answer{Readings: slices.Repeat([]api.Reading{{KM: 7}}, 4)[:0]}
		err := ReadJSON([]byte(text), &got)
		if len(want.Readings) == 0 {
			want.Readings = got.Readings[:0]
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v\nwant %+v", got, err, want)
		}
	})
}

func TestJSONThatIsCutOffIsAnError(t *testing.T) {
	text, _ := JSON(nil, sample(3), nil)
	if _, laidOut := readRows(nil, text[strings.Index(string(text), `"readings":[`)+len(`"readings":[`):]); !laidOut {
		t.Error("the reader does not know the writer's layout")
	}
	for n := range len(text) - 1 {
		if ReadJSON(text[:n], new(api.Answer)) == nil {
			t.Errorf("no error for %s", text[:n])
		}
	}
}

// These are written and read field by field, so a new field must be added there too.
func TestPartsAndReadingsHaveOnlyTheFieldsThatAreWritten(t *testing.T) {
	if parts, readings := reflect.TypeFor[api.Part]().NumField(), reflect.TypeFor[api.Reading]().NumField(); parts != 9 || readings != 5 {
		t.Errorf("a part has %d fields and a reading %d: see appendPart, appendRow and their inverses", parts, readings)
	}
}

// An answer of another version may have fields that this one lacks, and a damaged one anything.
func TestJSONWithOneChangeIsReadAsTheStandardLibraryReadsIt(t *testing.T) {
	a := sample(2)
	a.Subregions[1] = api.Part{Subregion: 1, Label: api.Complete, Expected: 29}
	a.Gaps, a.Pending, a.Readings[1].KM = nil, nil, 0
	whole, _ := JSON(nil, a, nil)
	text := string(whole)
	// ReadJSON also takes the numbers .1, 01 and 1., as Go does.
	looseNumber := regexp.MustCompile(`":(\.|0\d|\d+\.[,}])`)
	for i := strings.Index(text, `"subregions"`); i < len(text); i++ {
		for _, changed := range []string{text[:i] + text[i+1:], text[:i] + "x" + text[i+1:], text[:i] + "-" + text[i:], text[:i] + " " + text[i:], text[:i] + `,"new":1` + text[i:]} {
			if looseNumber.MatchString(changed[i-8:]) {
				continue
			}
			var got, want api.Answer
			err, wantErr := ReadJSON([]byte(changed), &got), json.Unmarshal([]byte(changed), &want)
			if len(want.Readings) == 0 {
				want.Readings = got.Readings[:0]
			}
			if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("%s\n got %+v, %v\nwant %+v, %v", changed, got, err, want, wantErr)
			}
		}
	}
	twice := strings.Replace(text, `"pending":[]`, `"subregions":[{"subregion":7}],"pending":[]`, 1)
	if got := new(api.Answer); ReadJSON([]byte(twice), got) != nil || len(got.Subregions) != 1 {
		t.Errorf("two lists of parts give %+v", got.Subregions)
	}
	part := string(appendPart(nil, &a.Subregions[0]))
	nested := `{"new":{"a":{},"subregions":[` + part + `]},"pending":[],"readings":[]}`
	if got := new(api.Answer); ReadJSON([]byte(nested), got) != nil || len(got.Subregions) != 0 {
		t.Errorf("another object's parts give %+v", got.Subregions)
	}
	for _, damaged := range []string{part + "}", part[:len(part)-1]} {
		if _, err := readPart([]byte(damaged)); err == nil {
			t.Errorf("%s is read", damaged)
		}
	}
}

func TestWhatIsWrittenIsReadTheShortWay(t *testing.T) {
	a := sample(3)
	a.Subregions[1] = api.Part{Subregion: 19, Label: api.Complete}
	a.Readings[1].KM, a.Readings[1].Value = 0, -0.9
	text, _ := JSON(nil, a, nil)
	_, list, _ := strings.Cut(strings.TrimSpace(string(text)), `"readings":[`)
	_, parts, _ := cutParts(text)
	if _, laidOut := readRows(nil, []byte(list)); !laidOut || !slices.Equal(parts, a.Subregions) {
		t.Errorf("the rows are known: %v; the parts are %+v", laidOut, parts)
	}
}
