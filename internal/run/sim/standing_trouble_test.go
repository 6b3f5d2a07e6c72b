package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func about(subregion int) func(api.Alarm) bool {
	return func(a api.Alarm) bool { return a.Closed == nil && slices.Contains(a.Subregions, subregion) }
}

// hasOpen asks control 0, whatever its clock.
func (s story) hasOpen(at time.Duration, kind api.AlarmKind) bool {
	s.runUntil(at)
	return slices.ContainsFunc(s.AlarmsOf(0), func(a api.Alarm) bool { return a.Kind == kind && a.Closed == nil })
}

const eightSmall = `layout: {subregions: 8, sensors: 30, length: 100}
queries: {rate: 0, watch: 0, census: 0}
faults:
`

func TestADeadNodeHasAnAlarmThoughAReplicaThatIsGoneClosedItsLast(t *testing.T) {
	t.Parallel()
	s := calmStory(t, eightSmall+`
  - {what: kill, who: storage 2, at: 40s, for: 25s}
  - {what: pause, who: control 0, at: 60s, for: 62s}
  - {what: kill, who: control 1, at: 2m}
  - {what: kill, who: storage 2, at: 2m}`)
	if !slices.ContainsFunc(s.asking(160*time.Second, api.NodeDown), about(2)) {
		t.Errorf("the alarms are %+v", s.alarmsAt(160*time.Second, api.NodeDown))
	}
}

func TestANodeThatIsRepairedInAWideOutageLeavesItsAlarmUntilItDiesAgain(t *testing.T) {
	t.Parallel()
	s := calmStory(t, eightSmall+`
  - {what: kill, who: storage 1, at: 40s, for: 50s}
  - {what: kill, who: storage 3-7, at: 60s}
  - {what: kill, who: storage 1, at: 130s}`)
	for _, a := range s.asking(85*time.Second, api.NodeDown) {
		s.ActOnAlarm(a.ID, api.VerbAck)
	}
	if all := s.alarmsAt(125*time.Second, api.NodeDown); slices.ContainsFunc(all, about(1)) || slices.ContainsFunc(all, about(2)) || !slices.ContainsFunc(all, about(3)) {
		t.Errorf("after the repair: %+v", all)
	}
	if !slices.ContainsFunc(s.asking(140*time.Second, api.NodeDown), about(1)) {
		t.Error("its second death asks nobody")
	}
}

func TestAWrongClockMutesNoDrowningOfMostSensors(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.6, 1} {
		for _, offset := range []string{"-10s", "30m"} {
			s := calmStory(t, oneReplica+fmt.Sprintf(`
  - {what: skew-clock, who: control 0, offset: %s, at: 40s}
  - {what: kill, who: subregion 0-2, share: %v, at: 2m}`, offset, share))
			if !s.hasOpen(200*time.Second, api.Silence) {
				t.Errorf("no alarm for a share of %v, with the clock %s off", share, offset)
			}
		}
	}
}

func TestDeadSensorsDoNotStopThePresentOfAProcessWithAWrongClock(t *testing.T) {
	t.Parallel()
	for _, offset := range []string{"-30m", "30m"} {
		s := calmStory(t, "values: {floods: [{subregions: 1, at: 8m, share: 0.9, above: 130}]}\n"+oneReplica+`
  - {what: kill, who: subregion 0-2, share: 0.75, at: 1m}
  - {what: kill, who: control 0, at: 421s, for: 2s}
  - {what: skew-clock, who: control 0, at: 7m, offset: `+offset+"}")
		if !s.hasOpen(570*time.Second, api.Danger) {
			t.Errorf("no danger, with the clock %s off", offset)
		}
	}
}

func TestAlarmsGetTrueDatesWhereNoSensorIsHeard(t *testing.T) {
	t.Parallel()
	s := calmStory(t, oneReplica+`
  - {what: kill, who: subregion 2, at: 10s}
  - {what: power-loss, who: cluster, at: 2m, for: 2s}
  - {what: cut, who: storage 0-2, from: radio, at: 115s, for: 45s}
  - {what: kill, who: storage 2, at: 145s, for: 10s}
`+allSlow(-time.Hour, 121*time.Second, 90*time.Second))
	for _, a := range append(s.alarmsAt(8*time.Minute, api.NodeDown), s.alarmsAt(8*time.Minute, api.Silence)...) {
		if s.into(a.Raised) > 8*time.Minute {
			t.Errorf("this is still dated ahead: %+v", a)
		}
	}
}

func TestAReplicaThatWasPausedUndoesNoClear(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		s := watch(t, fmt.Sprintf(`
seed: %d
layout: {subregions: 3}
mobility: {min_speed: 0, max_speed: 0}
faults: [{what: pause, who: control 1, at: 40s, for: 114s}, {what: kill, who: subregion 1, share: 0.1, at: 45s}]`, seed+1)).story
		s.answer(149*time.Second, api.Silence, api.VerbClear)
		if all := s.alarmsAt(5*time.Minute, api.Silence); len(all) != 1 {
			t.Errorf("seed %d: %+v", seed+1, all)
		}
	}
}
