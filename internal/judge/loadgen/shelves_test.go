package loadgen

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/api"
)

// recordBodies returns what a recording of some bodies plays back, and its size.
func recordBodies(dir string, bodies ...[]byte) ([]Entry, int, error) {
	path := filepath.Join(dir, "bodies")
	defer func() { _ = os.Remove(path) }()
	recorder, err := NewRecorder(path, Header{Subregions: 4, Period: time.Second})
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, _, err = recorder.writeBody(&Exchange{Query: Query{Query: api.Query{Kind: "pressure", Last: time.Minute}}}, bodies[i])
	}
	if err == nil {
		err = recorder.Close()
	}
	if err != nil {
		return nil, 0, err
	}
	data, _ := os.ReadFile(path)
	entries, err := replay(data)
	return entries, len(data), err
}

// Rows come in any order, twice, in several versions and hours apart, and some bodies are damaged.
func TestShelvedRowsReadAsTheBodyWould(t *testing.T) {
	row := rapid.Custom(func(t *rapid.T) api.Reading {
		small := func(name string, most int) int { return rapid.IntRange(0, most).Draw(t, name) }
		return api.Reading{Sensor: small("sensor", 1), Subregion: small("subregion", 1), Time: api.Time(1e12 + small("time", 5)*600_000), Value: float64(small("value", 1))}
	})
	body := rapid.Custom(func(t *rapid.T) []byte {
		text, _ := json.Marshal(api.Answer{Label: api.Complete, Readings: rapid.SliceOfN(row, 1, 12).Draw(t, "rows")})
		if at := len(text) - rapid.IntRange(1, 400).Draw(t, "damage"); at > len(text)-200 {
			return slices.Concat(text[:at], []byte(rapid.SampledFrom([]string{"", ",", "}", "]", " ", `"`, "},]"}).Draw(t, "insert")), text[at+rapid.IntRange(0, 1).Draw(t, "cut"):])
		}
		return text
	})
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		bodies := rapid.SliceOfN(body, 1, 12).Draw(t, "bodies")
		entries, _, err := recordBodies(dir, bodies...)
		if err != nil || len(entries) != len(bodies) {
			t.Fatalf("%d of %d are read: %v", len(entries), len(bodies), err)
		}
		for i, e := range entries {
			var want Exchange
			if want.decode(bodies[i], new(api.Answer)); !reflect.DeepEqual(e.Exchange.Answer, want.Answer) {
				t.Fatalf("%s is read as %+v, and not %+v", bodies[i], e.Exchange.Answer, want.Answer)
			}
			e.Exchange.Release()
		}
	})
}

// floodBody has ten minutes of 16 flooded subregions, up to a second, with the values above a limit.
func floodBody(second int, above float64) []byte {
	a := api.Answer{Label: api.Complete, Gaps: []api.Gap{}, Pending: []api.Pending{}}
	for s := range 16 {
		for n := second * 10 / 3; n < second*10/3+2000; n++ {
			if value := float64(700+(n*7919+s)%500) / 10; value > above {
				a.Readings = append(a.Readings, api.Reading{Sensor: s*200 + n%100*2, Subregion: s, Time: api.Time(1e12 + n*300), Value: value, KM: float64(s*500+n%499) / 1000})
			}
		}
	}
	body, _ := json.Marshal(a)
	return body
}

func TestAFloodsAnswerTakesLittleRoomOnceItsRowsAreKnown(t *testing.T) {
	bodies := [][]byte{floodBody(0, 72), floodBody(1, 72), floodBody(2, 72), floodBody(3, 72)}
	_, first, _ := recordBodies(t.TempDir(), bodies[0])
	entries, all, err := recordBodies(t.TempDir(), bodies...)
	if err != nil || len(entries[3].Exchange.Answer.Readings) < 30_000 || (all-first)/3 > 1500 {
		t.Errorf("the first answer takes %d bytes, and four take %d; %v", first, all, err)
	}
}

func BenchmarkRecordingAFloodsAnswer(b *testing.B) {
	bodies := [][]byte{floodBody(0, 72), floodBody(1, 80), floodBody(1, 72), floodBody(2, 91.5), floodBody(2, 72)}
	recorder, err := NewRecorder(filepath.Join(b.TempDir(), "bodies"), Header{})
	for i := 0; err == nil && b.Loop(); i++ {
		_, _, err = recorder.writeBody(&Exchange{Query: Query{Query: api.Query{Kind: "pressure", Last: time.Minute}}}, bodies[i%len(bodies)])
	}
	if err != nil || recorder.Close() != nil {
		b.Fatal(err)
	}
}
