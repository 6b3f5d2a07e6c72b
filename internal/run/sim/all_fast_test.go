package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

// untilNodeDownAfterBoot has every server start with its clock so far ahead for a minute. It returns how long a later outage's alarm takes.
func untilNodeDownAfterBoot(t *testing.T, ahead time.Duration, faults string) time.Duration {
	const dies = 6 * time.Minute
	faults += "  - {what: power-loss, who: cluster, at: 2m, for: 2s}\n  - {what: kill, who: storage 1, at: 6m, for: 2m}\n"
	if ahead != 0 {
		faults += allSlow(-ahead, 121*time.Second, time.Minute)
	}
	s := calmStory(t, oneReplica+faults)
	for s.runUntil(dies); s.Elapsed() < dies+time.Minute; s.runUntil(s.Elapsed() + 250*time.Millisecond) {
		if o, _ := s.Observe(0); slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.NodeDown && a.Closed == nil }) {
			break
		}
	}
	return s.Elapsed() - dies
}

func TestAlarmsAreOnTimeAfterServersThatAllStartedFastArePutRight(t *testing.T) {
	t.Parallel()
	if usual, got := untilNodeDownAfterBoot(t, 0, ""), untilNodeDownAfterBoot(t, time.Hour, ""); got > usual+2*time.Second {
		t.Errorf("the alarm took %v, and usually takes %v", got, usual)
	}
}

const deafAtBoot = "  - {what: cut, who: storage 0-2, from: radio, at: 115s, for: 30s}\n"

func TestAlarmsAreOnTimeAfterServersWereAllFastWithNoSensorHeard(t *testing.T) {
	t.Parallel()
	if usual, got := untilNodeDownAfterBoot(t, 0, deafAtBoot), untilNodeDownAfterBoot(t, time.Hour, deafAtBoot); got > usual+2*time.Second {
		t.Errorf("the alarm took %v, and usually takes %v", got, usual)
	}
}

// fastTogether has two replicas, and a primary that drops every alarming reading from 6m.
// All servers are put ahead by so many steps of 1.5 s, four a second from 2m, and are right again at 3m.
func fastTogether(t *testing.T, steps int, faults string) story {
	for i := range steps {
		at := 2*time.Minute + time.Duration(i)*250*time.Millisecond
		for _, who := range []string{"storage 0-2", "control 0", "control 1"} {
			faults += fmt.Sprintf("  - {what: skew-clock, who: %s, offset: %v, at: %v, for: %v}\n", who, time.Duration(i+1)*1500*time.Millisecond, at, 3*time.Minute-at)
		}
	}
	return calmStory(t, `layout: {subregions: 3, sensors: 60, length: 200}
queries: {rate: 0, watch: 0, census: 0}
values: {seepage: [{subregions: 1, share: 0.2, at: 6m}]}
attackers: [{kind: drop-before-ack, subregions: 1, at: 6m}]
faults:
`+faults)
}

func TestReplicasThatWereFastWithAllOthersRecoverInTurnAndNameADropper(t *testing.T) {
	t.Parallel()
	s := fastTogether(t, 0, deafAtBoot+"  - {what: power-loss, who: cluster, at: 2m, for: 2s}\n"+allSlow(-time.Hour, 121*time.Second, time.Minute)+
		"  - {what: skew-clock, who: control 1, offset: 1h, at: 121s, for: 1m}\n")
	answered := false
	for at := 3*time.Minute + 2*time.Second; at < 6*time.Minute; at += 500 * time.Millisecond {
		s.runUntil(at)
		_, err := s.Ask(s.Context(), api.Query{Kind: "pressure", Subregions: []int{1}, Last: 10 * time.Second})
		if answered && err != nil {
			t.Fatalf("at %v: %v", at, err)
		}
		answered = err == nil
	}
	if !answered || len(s.alarmsAt(9*time.Minute, api.Misbehaviour)) != 1 {
		t.Errorf("answered is %v, and the alarms are %+v", answered, s.troubles(0))
	}
}

func TestADropperIsNamedAfterAllServersRacedAheadTogether(t *testing.T) {
	t.Parallel()
	if s := fastTogether(t, 200, ""); len(s.alarmsAt(9*time.Minute, api.Misbehaviour)) != 1 {
		t.Errorf("the alarms are %+v", s.troubles(0))
	}
}

// The cut of the radio is recorded an hour ahead, and later records of its kind must replay after it.
func TestAlarmsHaveTrueDatesAfterOneThatFastServersRecorded(t *testing.T) {
	t.Parallel()
	s := calmStory(t, oneReplica+"  - {what: power-loss, who: cluster, at: 2m, for: 2s}\n  - {what: cut, who: storage 0-2, from: radio, at: 115s, for: 45s}\n"+
		"  - {what: kill, who: storage 1, at: 7m}\n"+allSlow(-time.Hour, 121*time.Second, 90*time.Second))
	open := s.asking(8*time.Minute, api.NodeDown)
	if len(open) != 1 {
		t.Fatalf("the alarms are %+v", open)
	}
	if opened := s.into(open[0].Opened); opened < 7*time.Minute || opened > 8*time.Minute || !slices.Equal(open[0].Affected, []int{1}) {
		t.Errorf("an outage at 7m has an alarm that opened at %v: %+v", opened, open[0])
	}
	for _, a := range s.alarmsAt(8*time.Minute, api.NodeDown) {
		if s.into(a.Raised) > 8*time.Minute {
			t.Errorf("this is still dated ahead: %+v", a)
		}
	}
	s.ActOnAlarm(open[0].ID, api.VerbAck)
	s.asksNothing(8*time.Minute+10*time.Second, api.NodeDown)
}
