package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestAnActionReachesAHolderAheadOfItsBacklogOfRecords(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 2, sensors: 40, length: 100}
deployment: {replicas: 1, backhaul: {round_trip: 100ms, mbits: 0.064}}
queries: {rate: 0.01, watch: 0, census: 0}
faults:
- {what: power-loss, who: storage 0, at: 20s, for: 280s}
- {what: wipe, who: control 0, at: 312s, for: 3s}
- {what: wipe, who: storage 1, at: 313s, for: 1s}`))
	if err != nil {
		t.Fatal(err)
	}
	var last api.Action
	s := tellWith(t, sc, sim.Options{Confirmed: func(_ int, a api.Action) { last = a }})
	for i := range 1000 {
		s.runUntil(30*time.Second + time.Duration(i)*250*time.Millisecond)
		s.ActOnSensor(roster.SensorID(50+i%8), api.VerbRetire)
	}
	s.runUntil(307 * time.Second)
	s.ActOnSensor(70, api.VerbRetire)
	if s.runUntil(312*time.Second - time.Millisecond); last.Subject != "sensor 70" {
		t.Fatalf("the last confirmed action is %+v", last)
	}
	s.runUntil(7 * time.Minute)
	if o, _ := s.Observe(0); !slices.Contains(o.Actions, last) {
		t.Errorf("%+v is not among the %d actions that are left", last, len(o.Actions))
	}
}

func TestRepeatsDuringALongOutageLeaveNoBacklogOfRecords(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 2, sensors: 40, length: 100}
deployment: {replicas: 1}
queries: {rate: 0.01, watch: 0, census: 0}
faults: [{what: cut, who: storage 0-1, from: control, at: 40s, for: 15m}]`))
	if err != nil {
		t.Fatal(err)
	}
	confirmed := map[string]bool{}
	s := tellWith(t, sc, sim.Options{Confirmed: func(_ int, a api.Action) { confirmed[a.What] = true }})
	s.runUntil(41 * time.Second)
	s.ActOnSensor(70, api.VerbEnroll)
	s.runUntil(2 * time.Minute)
	o, _ := s.Observe(0)
	if len(o.Alarms) == 0 {
		t.Fatal("the outage has no alarm")
	}
	s.ActOnAlarm(o.Alarms[0].ID, api.VerbAck)
	s.runUntil(15 * time.Minute)
	if o, _ = s.Observe(0); len(o.Actions) > 70 {
		t.Errorf("%d actions are filed", len(o.Actions))
	}
	if s.runUntil(17 * time.Minute); !confirmed[api.VerbAck] || !confirmed[api.VerbEnroll] {
		t.Errorf("after the repair, only %v is confirmed", confirmed)
	}
}

func TestAnAlarmsOwnEventReachesAHolderAheadOfItsBacklogOfRecords(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 2, sensors: 40, length: 100}
deployment: {replicas: 1, backhaul: {round_trip: 100ms, mbits: 0.064}}
queries: {rate: 0.01, watch: 0, census: 0}
values: {floods: [{subregions: 1, at: 299s, rise: 2s, share: 0.9}]}
faults:
- {what: power-loss, who: storage 0, at: 20s, for: 280s}
- {what: wipe, who: control 0, at: 312s, for: 3s}
- {what: wipe, who: storage 1, at: 313s, for: 1s}`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	for i := range 1000 {
		s.runUntil(30*time.Second + time.Duration(i)*250*time.Millisecond)
		s.ActOnSensor(roster.SensorID(50+i%8), api.VerbRetire)
	}
	opened := func(by time.Duration) api.Time {
		s.runUntil(by)
		o, _ := s.Observe(0)
		i := slices.IndexFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger })
		if i < 0 {
			t.Fatalf("at %v, the alarms are %+v", by, o.Alarms)
		}
		return o.Alarms[i].Opened
	}
	if before, after := opened(312*time.Second-time.Millisecond), opened(7*time.Minute); before != after {
		t.Errorf("the danger opened at %v, and now at %v", before, after)
	}
}
