package sim_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// alarmsAt returns the alarms of one kind once the run has reached a time.
func (s story) alarmsAt(at time.Duration, kind api.AlarmKind) []api.Alarm {
	s.Helper()
	if err := s.RunUntil(s.Context(), at); err != nil {
		s.Fatal(err)
	}
	o, _ := s.Observe(0)
	return slices.DeleteFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind != kind })
}

func TestDrownedSensorsAlarmWithin90Seconds(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"a tenth":           "{what: kill, who: subregion 1, share: 0.15, at: 40s}",
		"all":               "{what: kill, who: subregion 1, at: 40s}",
		"half and the node": "{what: kill, who: subregion 1, share: 0.5, at: 40s}, {what: kill, who: storage 1, at: 40s}",
		"all and the node":  "{what: kill, who: subregion 1, at: 40s}, {what: kill, who: storage 1, at: 40s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := tell(t, fmt.Sprintf("faults: [%s]", faults))
			if alarms := s.alarmsAt(strikeAt+90*time.Second, api.Silence); len(alarms) != 1 || !slices.Contains(alarms[0].Subregions, struck) {
				t.Errorf("got %+v", alarms)
			}
		})
	}
}

func TestAnAcknowledgedSilenceAsksAgainWhenMoreDrown(t *testing.T) {
	t.Parallel()
	s := tell(t, "faults: [{what: kill, who: subregion 1, share: 0.2, at: 40s}, {what: kill, who: subregion 1, share: 0.8, at: 150s}]")
	s.ActOnAlarm(s.alarmsAt(130*time.Second, api.Silence)[0].ID, "ack")
	if a := s.alarmsAt(150*time.Second, api.Silence)[0]; a.Acknowledged == nil {
		t.Fatalf("before more drown: %+v", a)
	}
	if a := s.alarmsAt(240*time.Second, api.Silence)[0]; a.Acknowledged != nil || len(a.Acknowledgements) != 1 {
		t.Fatalf("afterwards: %+v", a)
	}
}

func TestNodesLostTogetherAreOneAlarm(t *testing.T) {
	t.Parallel()
	s := tell(t, "faults: [{what: kill, who: storage 0, at: 40s}, {what: kill, who: storage 3, at: 40s}]")
	if alarms := s.alarmsAt(time.Minute, api.NodeDown); len(alarms) != 1 || !slices.Equal(alarms[0].Subregions, []int{0, 3}) {
		t.Errorf("got %+v", alarms)
	}
}

func TestADeadControlReplicaIsAnAlarmUntilItIsBack(t *testing.T) {
	t.Parallel()
	s := tell(t, "faults: [{what: kill, who: control 1, at: 40s, for: 30s}]")
	if alarms := s.alarmsAt(time.Minute, api.ControlDown); len(alarms) != 1 || alarms[0].Closed != nil {
		t.Fatalf("while it is dead: %+v", alarms)
	}
	if alarms := s.alarmsAt(90*time.Second, api.ControlDown); len(alarms) != 1 || alarms[0].Closed == nil {
		t.Errorf("afterwards: %+v", alarms)
	}
}

func TestOrdinaryWearRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	s := tell(t, "wear: {fades: 10, reboots: 10, deaths: 1, restarts: 1000}")
	s.ask(5*time.Minute, struck)
	if kinds, _ := s.alarms(); kinds != "" {
		t.Errorf("alarms: %s", kinds)
	}
}

func TestASparseStretchDoesNotCryWolf(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nlayout: {subregions: 6, sensors: 25}\nqueries: {rate: 1, watch: 1, census: 1}"))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	if down, silence := s.alarmsAt(20*time.Minute, api.NodeDown), s.alarmsAt(20*time.Minute, api.Silence); len(down) > 0 || len(silence) > 2 {
		t.Errorf("got %+v and %+v", down, silence)
	}
}

// standingStill is a calm levee on which sensors drown that are picked by their places.
func standingStill(t *testing.T, layout string, pick func(plan *roster.Plan, x func(roster.SensorID) float64) []roster.SensorID) story {
	sc, err := scenario.Parse(t.Name(), []byte("extends: calm\nmobility: {min_speed: 0, max_speed: 0}\nqueries: {rate: 0, watch: 0, census: 0}\n"+layout))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := sc.Plan(sim.Start)
	if err != nil {
		t.Fatal(err)
	}
	field, err := sc.Field(plan)
	if err != nil {
		t.Fatal(err)
	}
	for _, id := range pick(plan, func(id roster.SensorID) float64 { return field.Locate(id, sim.Start).X }) {
		sc.Faults = append(sc.Faults, scenario.Fault{What: scenario.Kill, Who: scenario.Target{Role: scenario.Sensor, Index: int(id)}, At: strikeAt})
	}
	return tellWith(t, sc, sim.Options{})
}

func TestAPatchThatDrownsOnAShardsBorderAlarms(t *testing.T) {
	t.Parallel()
	// The two nearest on each side are too few for an alarm by themselves.
	s := standingStill(t, "layout: {subregions: 4, sensors: 50, length: 150}\ndeployment: {shard_size: 2}", func(plan *roster.Plan, x func(roster.SensorID) float64) []roster.SensorID {
		eastward := func(s int) []roster.SensorID {
			return slices.SortedFunc(slices.Values(plan.Members(s)[:50]), func(a, b roster.SensorID) int { return cmp.Compare(x(a), x(b)) })
		}
		return append(eastward(1)[48:], eastward(2)[:2]...)
	})
	if alarms := s.alarmsAt(strikeAt+90*time.Second, api.Silence); len(alarms) != 2 || !slices.Equal(slices.Sorted(slices.Values(slices.Concat(alarms[0].Subregions, alarms[1].Subregions))), []int{1, 2}) {
		t.Errorf("got %+v", alarms)
	}
}

// The sensors in the way are dead, and those beyond them alive. The control center sees no difference.
func TestSensorsBeyondABreakAtTheLeveesEndAreOnlyUnheard(t *testing.T) {
	t.Parallel()
	s := standingStill(t, "layout: {subregions: 2, sensors: 100, length: 400}", func(plan *roster.Plan, x func(roster.SensorID) float64) []roster.SensorID {
		return slices.DeleteFunc(slices.Clone(plan.Members(0)[:100]), func(id roster.SensorID) bool { return x(id) < 80 || x(id) > 140 })
	})
	if alarms := s.alarmsAt(strikeAt+90*time.Second, api.Silence); len(alarms) != 1 || !strings.Contains(alarms[0].Reason, "No radio path to them is known") {
		t.Errorf("got %+v", alarms)
	}
}
