package export

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
)

// everyField has each field of each sort of entry, and times on both sides of an hour.
func everyField(t testing.TB) []byte {
	a := sample(3)
	a.Gaps = append(a.Gaps, api.Gap{From: noon - 1, To: noon + 3_599_999, Cause: api.Undetermined, Reason: "é<", KM: new(0.0), Witnesses: 32, OutOfRange: true})
	a.Pending[0].KM, a.Readings[1].KM = new(99.9995), 0
	text, err := JSON(nil, a, nil)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// readsAlike reports whether a text is read directly. If so, the standard library must make the same of it.
func readsAlike(t *testing.T, text []byte, room *api.Answer) bool {
	if !readOwnJSON(text, room) {
		return false
	}
	var standard api.Answer
	if err := json.Unmarshal(text, &standard); err != nil || !reflect.DeepEqual(*room, standard) {
		t.Fatalf("%s\n got %+v\nwant %+v, %v", text, *room, standard, err)
	}
	return true
}

func TestWhatAServerWritesIsReadDirectly(t *testing.T) {
	long, _ := JSON(nil, sample(1<<16), nil)
	empty, _ := JSON(nil, new(api.Answer), nil)
	var room api.Answer
	for _, text := range [][]byte{long, everyField(t), empty, long} {
		if !readsAlike(t, text, &room) {
			t.Errorf("%.900s is left to the general decoder", text)
		}
	}
}

const bareHead = `{"subregions":[],"gaps":`

func entriesOf(text []byte) []byte {
	_, entries, _ := bytes.Cut(text, []byte(`],"gaps":`))
	return entries
}

func TestNoChangeOfOneByteIsMisread(t *testing.T) {
	entries, room := entriesOf(everyField(t)), new(api.Answer)
	for i := range entries {
		readsAlike(t, slices.Concat([]byte(bareHead), entries[:i], entries[i+1:]), room)
		for _, c := range []byte("01369-+.,:eE\"\\{}[] Z/\x00\xff") {
			readsAlike(t, slices.Concat([]byte(bareHead), entries[:i], []byte{c}, entries[i:]), room)
			readsAlike(t, slices.Concat([]byte(bareHead), entries[:i], []byte{c}, entries[i+1:]), room)
		}
	}
}

func TestAnotherSpellingKeepsNothingOfTheLastAnswer(t *testing.T) {
	a := sample(3)
	err := ReadJSON([]byte(bareHead+`[],"pending":[],"readings":[{"sensor":1,"value":8e1}]}`), a)
	if err != nil || a.Label != "" || len(a.Gaps) > 0 || !slices.Equal(a.Readings, []api.Reading{{Sensor: 1, Value: 80}}) {
		t.Errorf("%+v, %v", a, err)
	}
}

func FuzzReadJSON(f *testing.F) {
	f.Add(entriesOf(everyField(f)))
	f.Fuzz(func(t *testing.T, entries []byte) {
		readsAlike(t, append([]byte(bareHead), entries...), new(api.Answer))
	})
}
