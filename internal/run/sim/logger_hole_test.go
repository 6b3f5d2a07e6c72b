package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestAHoleInALoggerFileAlarmsAndBreaksNoPromise(t *testing.T) {
	t.Parallel()
	text := "time,kpa\n"
	for minute := range 15 {
		value := "40"
		if 2 <= minute && minute < 6 {
			value = ""
		}
		text += fmt.Sprintf("2025-02-01T00:%02d:00Z,%s\n", minute, value)
	}
	path := filepath.Join(t.TempDir(), "log.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: calm
layout: {subregions: 4, sensors: 50, length: 200}
queries: {rate: 1}
values: {replays: [{file: %q, column: kpa, unit: kPa, subregions: '2', hold: 1m}]}`, path))
	if err != nil {
		t.Fatal(err)
	}
	open := map[message.Name]bool{}
	s := tellWith(t, sc, sim.Options{Truth: sinkFunc(func(e truth.Event) {
		switch e.Event {
		case truth.Fault:
			open[e.Who] = true
		case truth.Repair:
			delete(open, e.Who)
		}
	})})
	s.runUntil(8 * time.Minute)
	if o, _ := s.Observe(0); !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Silence }) {
		t.Errorf("the hole raised only %+v", o.Alarms)
	}
	if r := s.Result(); r.BrokenPromises > 0 || len(open) > 0 {
		t.Errorf("%d sensors are still excused after the hole:\n%s", len(open), r.Details())
	}
}
