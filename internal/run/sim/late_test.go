package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// into returns how far into the run a time lies.
func (s story) into(t api.Time) time.Duration { return t.UTC().Sub(s.Plan.Start.Stamp().UTC()) }

// controlsOut has every control process suffer one fault.
func controlsOut(fault string) (faults string) {
	for c := range 4 {
		faults += fmt.Sprintf("\n  - {who: control %d, %s}", c, fault)
	}
	return "\nfaults:" + faults
}

func TestAFloodThatPassesUnseenRaisesOneLateAlarmInEachShard(t *testing.T) {
	for name, faults := range map[string]string{
		"control is cut off":   controlsOut("what: cut, at: 30s, for: 5m"),
		"control has no disks": controlsOut("what: wipe, at: 30s, for: 5m"),
		"the radio is dead":    "\nfaults: [{what: kill, who: radio 0, at: 30s, for: 5m}]",
	} {
		t.Run(name, func(t *testing.T) {
			s := calmUntil(t, "values: {floods: [{subregions: Pump house, at: 60s, for: 60s, share: 0.7}]}"+faults)
			began := time.Hour
			for i, a := range s.dangers(9 * time.Minute) {
				if !a.Late || a.Closed != nil || a.Level != api.LevelAction || !slices.Equal(a.Subregions, []int{2 + i}) {
					t.Fatalf("%+v", a)
				}
				// The rules look back 2 minutes.
				if from, to := s.into(a.During.From), s.into(a.During.To); from < time.Minute || to < 3*time.Minute || to > 4*time.Minute {
					t.Errorf("the danger was from %v to %v", from, to)
				}
				began = min(began, s.into(a.During.From))
				s.ActOnAlarm(a.ID, api.VerbAck)
			}
			if began > 90*time.Second {
				t.Errorf("the danger began at %v", began)
			}
			for _, a := range s.dangers(s.Elapsed() + 10*time.Second) {
				if a.Closed == nil || a.Acknowledged == nil {
					t.Errorf("once acknowledged: %+v", a)
				}
			}
		})
	}
}

func TestABacklogsAlarmHasEachFloodInItsHistory(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: 1, at: 30s, for: 40s, share: 0.7}, {subregions: 1, at: 6m, share: 0.7}]}`+controlsOut("what: kill, at: 20s, for: 10m"))
	alarms := s.alarmsAt(11*time.Minute+30*time.Second, api.Danger)
	calm := slices.IndexFunc(alarms[0].History, func(stage api.Stage) bool { return stage.Level == "" })
	if len(alarms) != 1 || !alarms[0].Late || s.into(alarms[0].During.From) > 70*time.Second || s.into(alarms[0].History[calm+1].At).Truncate(time.Minute) != 6*time.Minute {
		t.Fatalf("%+v", alarms)
	}
	for _, a := range alarms {
		s.ActOnAlarm(a.ID, api.VerbAck)
	}
	// The second flood is still there.
	alarms = slices.DeleteFunc(s.alarmsAt(12*time.Minute, api.Danger), func(a api.Alarm) bool { return a.Closed != nil })
	if len(alarms) != 1 || alarms[0].Level != api.LevelAction || alarms[0].Acknowledged == nil {
		t.Errorf("once it is acknowledged: %+v", alarms)
	}
}

func TestAFloodThatWasSeenIsNotFoundAgainInTheBacklog(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: 1, at: 20s, for: 60s, share: 0.7}]}
faults: [{what: cut, who: control 1, at: 10s, for: 5m}, {what: wipe, who: control 0, at: 5m, for: 5s}]`)
	if a := s.danger(6*time.Minute + 30*time.Second); a.Late || a.Closed == nil {
		t.Errorf("%+v", a)
	}
}

// hushed is a story without queries, since answers are promised only while clocks keep to a sane rate.
func hushed(t *testing.T, settings string) story {
	t.Helper()
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte("queries: {rate: 0, watch: 0, census: 0}\nmobility: {min_speed: 0, max_speed: 0}\n"+settings))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{})
}

func TestNoClockKeepsADangerBack(t *testing.T) {
	var creeping, shared string
	for step := range 100 {
		creeping += fmt.Sprintf("\n  - {what: skew-clock, who: control 0, offset: %dms, at: %dms}", 1500*(step+1), 60_000+400*step)
	}
	for _, who := range []string{"control 0", "control 1", "storage 0-2"} {
		shared += "\n  - {what: skew-clock, offset: 1h, at: 115s, for: 25s, who: " + who + "}"
	}
	for name, faults := range map[string]string{
		"one creeps ahead, and is put right": creeping + "\n  - {what: heal, who: control 0, at: 105s}",
		"all are briefly fast":               shared,
	} {
		t.Run(name, func(t *testing.T) {
			s := hushed(t, `
layout: {subregions: 3, sensors: 60, length: 200}
values: {seepage: [{subregions: 1, share: 0.15}], floods: [{subregions: 1, at: 150s, share: 0.9}]}
faults:`+faults)
			if err := s.RunUntil(t.Context(), 200*time.Second); err != nil {
				t.Fatal(err)
			}
			for replica := range 2 {
				o, _ := s.Observe(replica)
				open := slices.DeleteFunc(o.Alarms, func(a api.Alarm) bool { return a.Closed != nil })
				if len(open) != 1 || open[0].Level != api.LevelAction || open[0].Late || s.into(open[0].Raised) > s.Elapsed() {
					t.Errorf("replica %d shows %+v", replica, open)
				}
			}
		})
	}
}

func TestASmallSubregionAmongLargeOnesAlarms(t *testing.T) {
	for sensors, within := range map[int]time.Duration{2: 6 * time.Minute, 12: 70 * time.Second} {
		t.Run(fmt.Sprint(sensors), func(t *testing.T) {
			s := hushed(t, fmt.Sprintf(`
layout: {subregions: 3, sensors: 120, length: 100, sizes: [{subregions: 2, sensors: %d}]}
values: {floods: [{subregions: 2, at: 10s, share: 0.9}]}`, sensors))
			if a := s.danger(within); !slices.Equal(a.Subregions, []int{2}) {
				t.Errorf("%+v", a)
			}
		})
	}
}
