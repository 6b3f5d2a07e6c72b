package truth

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const at = 1799057400000 // 2027-01-04T10:10:00Z

var sample = []Event{
	{Event: Produced, Time: at, Kind: "pressure"},
	{Event: Acknowledged, Sensor: 8123, Time: at, At: at + 250},
	{Event: Witnessed, Sensor: 8123, Time: at, At: at + 250},
	{Event: Attacked, Sensor: 8123, Time: at, At: at + 250, By: "storage 2"},
	{Event: Captured, Who: "sensor 8150", Subregion: 40, At: at},
	{Event: Fault, What: Kill, Who: "storage 0", At: at},
	{Event: Repair, Who: "storage 0", At: at},
}

const sampleText = `{"event":"produced","sensor":0,"time":"2027-01-04T10:10:00.000Z","kind":"pressure","value":0,"subregion":0}
{"event":"acknowledged","sensor":8123,"time":"2027-01-04T10:10:00.000Z","at":"2027-01-04T10:10:00.250Z"}
{"event":"witnessed","sensor":8123,"time":"2027-01-04T10:10:00.000Z","at":"2027-01-04T10:10:00.250Z","by":0}
{"event":"attacked","sensor":8123,"time":"2027-01-04T10:10:00.000Z","at":"2027-01-04T10:10:00.250Z","by":"storage 2"}
{"event":"captured","who":"sensor 8150","subregion":40,"at":"2027-01-04T10:10:00.000Z"}
{"event":"fault","what":"kill","who":"storage 0","subregion":0,"at":"2027-01-04T10:10:00.000Z"}
{"event":"repair","who":"storage 0","subregion":0,"at":"2027-01-04T10:10:00.000Z"}
`

func readAll(text []byte) (events []Event, err error) {
	for r := NewReader(bytes.NewReader(text)); ; {
		e, err := r.Next()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return events, err
		}
		events = append(events, e)
	}
}

func TestWriterResumesAfterATornLine(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "radio.jsonl")
	if err := os.WriteFile(path, []byte(sampleText+`{"event":"prod`), 0o600); err != nil {
		t.Fatal(err)
	}
	w, err := Create(dir, "radio")
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range sample {
		w.Record(e)
	}
	// Not closed yet, as after a kill.
	if text, _ := os.ReadFile(path); string(text) != sampleText+sampleText {
		t.Errorf("the log is\n%s", text)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestReaderLeavesOutOnlyATornLastLine(t *testing.T) {
	if got, err := readAll([]byte(sampleText + `{"event":"prod`)); err != nil || !slices.Equal(got, sample) {
		t.Errorf("read %v, %v", got, err)
	}
	if _, err := readAll([]byte(sampleText + "{\"event\":\"prod\n")); err == nil || !strings.Contains(err.Error(), "line 8") {
		t.Errorf("a broken line gave %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Fuzz(func(t *testing.T, text []byte) {
		if events, _ := readAll(text); len(events) > bytes.Count(text, []byte("\n")) {
			t.Errorf("%d events from %q", len(events), text)
		}
	})
}
