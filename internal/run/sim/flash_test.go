package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// darkLevee has no storage node from its second minute, for some time. It returns the pressures taken until then, too.
func darkLevee(t *testing.T, outage, flashKB, faults string) (story, map[api.Reading]bool) {
	t.Helper()
	for _, n := range "012" {
		faults += "\n  - {what: power-loss, who: storage " + string(n) + ", at: 2m, for: " + outage + "}"
	}
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 8, length: 50, width: 20, flash_kb: `+flashKB+`}
mobility: {roam: 15}
protocol: {period: 5s}
values: {pressure: {mean: 65}}
queries: {rate: 0, watch: 0, census: 0}
faults:`+faults))
	if err != nil {
		t.Fatal(err)
	}
	taken := map[api.Reading]bool{}
	return tellWith(t, sc, sim.Options{RememberAll: true, Truth: sinkFunc(func(e truth.Event) {
		if e.Event == truth.Produced && e.Kind == "pressure" && e.Time <= sim.Start.Add(sc.Faults[len(sc.Faults)-1].For).Stamp() {
			taken[api.Reading{Sensor: e.Sensor, Time: e.Time, Value: e.Value}] = true
		}
	})}), taken
}

// strikeOut leaves those of the readings that are no rows.
func (s story) strikeOut(readings map[api.Reading]bool) {
	s.Helper()
	a, err := s.Ask(s.Context(), api.Query{Kind: "pressure", Last: s.Elapsed()})
	if err != nil || len(readings) == 0 {
		s.Fatalf("%d readings were taken: %v", len(readings), err)
	}
	for _, r := range a.Readings {
		delete(readings, api.Reading{Sensor: r.Sensor, Time: r.Time, Value: r.Value})
	}
}

func TestABacklogOutlastsReboots(t *testing.T) {
	t.Parallel()
	s, taken := darkLevee(t, "10m", "512", `
  - {what: restart, who: subregion 0, share: 1, at: 4m}
  - {what: kill, who: subregion 1, share: 1, at: 5m, for: 2m}
  - {what: kill, who: sensors 0, at: 8m, for: 10s}
  - {what: restart, who: sensors 0, at: 12m20s}`)
	s.runUntil(20 * time.Minute)
	if s.strikeOut(taken); len(taken) > 0 {
		t.Errorf("%d readings are lost", len(taken))
	}
}

// The flash holds 30 minutes.
func TestAFullFlashDropsOrdinaryReadingsAndTheControlCenterLearnsHowMany(t *testing.T) {
	t.Parallel()
	s, lost := darkLevee(t, "40m", "4", `
  - {what: restart, who: sensors 0, at: 39m}
  - {what: restart, who: control 0, at: 54m}
  - {what: wipe, who: control 1, at: 52m, for: 1s}`)
	s.runUntil(55 * time.Minute)
	s.strikeOut(lost)
	bySensor := map[int]int{}
	for r := range lost {
		if bySensor[r.Sensor]++; r.Value > 80 {
			t.Errorf("%+v was dropped", r)
		}
	}
	for replica := range 2 {
		sensors, nodes := s.RosterOf(replica)
		unlisted := 0
		for _, n := range nodes {
			unlisted += n.Dropped
		}
		for _, sensor := range sensors {
			// The first page to go may have a reading that arrived, but whose receipt did not.
			over := sensor.Dropped - bySensor[sensor.Sensor]
			if unlisted -= sensor.Dropped; sensor.Kind == "pressure" && sensor.State != api.SensorSpare && (sensor.Dropped < 100 || over < 0 || over > 1) {
				t.Errorf("control %d says that sensor %d has dropped %d, and %d are lost", replica, sensor.Sensor, sensor.Dropped, bySensor[sensor.Sensor])
			}
		}
		if unlisted != 0 {
			t.Errorf("the status is off by %d", unlisted)
		}
	}
}

// What a paused process still owed a sensor from before its reboot must not be done, or two would write to one flash.
func TestSensorsMayRebootWhileTheirProcessIsPaused(t *testing.T) {
	t.Parallel()
	s, taken := darkLevee(t, "2m", "512", `
  - {what: restart, who: subregion 1, share: 1, at: 3m0.1s}
  - {what: restart, who: subregion 1, share: 1, at: 20.1s}
  - {what: pause, who: sensors 0, at: 20s, for: 20s}
  - {what: pause, who: sensors 0, at: 3m, for: 20s}`)
	if err := s.RunUntil(t.Context(), 10*time.Minute); err != nil {
		t.Fatal(err)
	}
	if s.strikeOut(taken); len(taken) > 0 {
		t.Errorf("%d readings are lost", len(taken))
	}
}
