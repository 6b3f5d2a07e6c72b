package loadgen

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAStreamsEventsAreRecordedExactly(t *testing.T) {
	zero := new(0.0)
	entries := api.Entries{
		Gaps:     []api.Gap{{Sensor: 1, From: 2, To: 2, Cause: api.Withheld, Band: &api.Band{nil, zero}, KM: zero, Value: zero}, {Sensor: 3}},
		Pending:  []api.Pending{{Sensor: 4, Time: 5, Band: api.Band{zero, nil}, KM: zero}},
		Readings: []api.Reading{{}, {Sensor: 6, Subregion: 1, Time: 7, Value: 80.1, KM: 0.5}},
	}
	events := []api.Event{
		{Answer: &api.Answer{Label: api.Suspect, Subregions: []api.Part{{}}, Gaps: entries.Gaps, Pending: entries.Pending, Readings: entries.Readings}},
		{Change: &api.Change{Entries: entries, Late: &entries}},
		{Change: &api.Change{Gone: entries}},
		{Label: &api.Labeling{Label: api.Complete}},
	}
	path := filepath.Join(t.TempDir(), "streams")
	r, err := NewRecorder(path, Header{Subregions: 2, Period: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range events {
		if err := r.Write(Entry{Streamed: &Streamed{Event: e}}); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(path)
	got, err := replay(data)
	if err != nil || len(got) != len(events) {
		t.Fatalf("%d events, %v", len(got), err)
	}
	for i, want := range events {
		if !reflect.DeepEqual(got[i].Streamed.Event, want) {
			t.Errorf("event %d came back as %+v", i, got[i].Streamed.Event)
		}
		// Earlier releases stored all of it as JSON.
		whole, _ := json.Marshal(Streamed{Event: want})
		if old, err := (&stored{Streamed: whole}).streamed(); err != nil || !reflect.DeepEqual(old.Event, want) {
			t.Errorf("in the old form, event %d came back as %+v, %v", i, old.Event, err)
		}
	}
}
