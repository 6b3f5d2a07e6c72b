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

// changeText returns the data of a change that has an answer's entries in each of its places.
func changeText(t testing.TB, answer []byte, late bool) []byte {
	var a api.Answer
	if err := ReadJSON(answer, &a); err != nil {
		t.Fatal(err)
	}
	c := api.Change{Entries: api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}}
	if c.Gone = c.Entries; late {
		c.Late = &c.Gone
	}
	text, err := Event(nil, api.Event{Change: &c})
	if err != nil {
		t.Fatal(err)
	}
	_, data, _ := bytes.Cut(text, []byte("data:"))
	return data
}

func TestAChangeIsReadAsTheStandardLibraryReadsIt(t *testing.T) {
	readsAlike := func(text []byte) {
		var got, want api.Change
		if err, standard := ReadChange(text, &got), json.Unmarshal(text, &want); (err == nil) != (standard == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("%s\n got %+v, %v\nwant %+v, %v", text, got, err, want, standard)
		}
	}
	empty, _ := JSON(nil, new(api.Answer), nil)
	for _, text := range [][]byte{changeText(t, everyField(t), true), changeText(t, empty, false), changeText(t, empty, true)} {
		if readsAlike(text); !readOwnChange(text, new(api.Change)) {
			t.Errorf("%s is left to the general decoder", text)
		}
		for i := range text {
			readsAlike(text[:i])
			readsAlike(slices.Concat(text[:i], text[i+1:]))
		}
	}
}

func BenchmarkReadChange(b *testing.B) {
	long, _ := JSON(nil, sample(1<<16), nil)
	text := changeText(b, long, false)
	for name, read := range map[string]func([]byte, *api.Change) error{"directly": ReadChange, "standard": func(text []byte, c *api.Change) error { return json.Unmarshal(text, c) }} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if err := read(text, new(api.Change)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
