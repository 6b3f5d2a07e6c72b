package cli

import (
	"errors"
	"strings"
	"testing"

	"example.com/levee/api"
)

// A stream over a narrow link brings changes before any label that can be believed.
func TestAChangeBeforeTheFirstLabelIsShownOnce(t *testing.T) {
	var out strings.Builder
	w, rows := watcher{out: &out, kind: "pressure"}, []api.Reading{{Sensor: 7, Value: 85}}
	if err := errors.Join(w.add(&api.Change{Entries: api.Entries{Readings: rows}}), w.update(&api.Answer{Label: api.Complete, Readings: rows})); err != nil {
		t.Fatal(err)
	}
	if strings.Count(out.String(), "sensor 7") != 1 {
		t.Errorf("it printed %s", &out)
	}
}
