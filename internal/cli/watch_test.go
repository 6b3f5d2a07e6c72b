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

func TestWatchPrintsEachRunOfSilenceOnce(t *testing.T) {
	var out strings.Builder
	w := watcher{out: &out, kind: "pressure"}
	run := func(from, to api.Time) api.Gap {
		return api.Gap{Sensor: 7, From: from, To: to, Cause: api.Undetermined}
	}
	for i, step := range []struct {
		gaps    []api.Gap
		printed int
	}{
		{[]api.Gap{run(0, 0)}, 1},
		{[]api.Gap{run(0, 30_000)}, 1},
		{[]api.Gap{run(30_000, 30_000), run(90_000, 90_000)}, 2},
		{[]api.Gap{run(90_000, 120_000)}, 2},
	} {
		if err := w.update(&api.Answer{Gaps: step.gaps}); err != nil {
			t.Fatal(err)
		}
		if got := strings.Count(out.String(), "gap  "); got != step.printed {
			t.Fatalf("after answer %d it has printed %d gaps:\n%s", i, got, &out)
		}
	}
}
