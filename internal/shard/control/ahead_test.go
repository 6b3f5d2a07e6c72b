package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func (b *bench) actOnEveryAlarm(verb string) {
	for _, e := range b.control(0).Episodes() {
		if err := b.control(0).ActOnAlarm(b.now, e, api.Action{At: b.now.Stamp(), What: verb, Subject: e.ID(), By: "operator"}, nil, func() {}); err != nil {
			b.t.Fatal(err)
		}
	}
}

func TestARevokedSensorsSlotsAreExcusedWhateverItDatedAhead(t *testing.T) {
	for name, forge := range map[string]func(b *bench, p roster.Period){
		"a band": func(b *bench, p roster.Period) {
			r := b.reading(21, b.plan.PeriodAt(b.now), 0)
			r.HasReading, r.Earlier = false, []report.Claim{b.reading(21, p, alarming).Claim(b.plan)}
			b.hear(2, r)
		},
		"two readings": func(b *bench, p roster.Period) {
			b.hear(2, b.reading(21, p, ordinary))
			b.hear(2, b.reading(21, p, ordinary+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := running(t)
			due := b.plan.PeriodAt(b.now.Add(3 * time.Minute))
			forge(b, due)
			b.run(10 * time.Second)
			if err := b.revoke(21); err != nil {
				t.Fatal(err)
			}
			b.passRevisions(0, 1)
			b.run(5 * time.Second)
			b.actOnEveryAlarm(api.VerbClear)
			b.run(4 * time.Minute)
			a, _ := b.proven(b.plan.PeriodStart(due-1), b.plan.PeriodStart(due+2))
			if part := a.Subregions[0]; a.Label != api.Complete || part.Retired != 1 {
				t.Errorf("its slot has come due, and the part is %+v", part)
			}
		})
	}
}

func TestSensorsThatDateAheadLeaveAFloodInThePresent(t *testing.T) {
	t.Run("over a third", func(t *testing.T) { floodBesideSensorsDatedAhead(t, 15) })
	t.Run("most", func(t *testing.T) { floodBesideSensorsDatedAhead(t, 24) })
}

func TestAFloodsAlarmEndsHoweverManySensorsDateAhead(t *testing.T) {
	t.Parallel()
	for _, ahead := range []int{15, 24} {
		b := floodBesideSensorsDatedAhead(t, ahead)
		clear(b.mute)
		for range 4 {
			b.run(5 * time.Minute)
			b.actOnEveryAlarm(api.VerbAck)
		}
		if slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind == api.Danger && a.Closed == nil }) {
			t.Errorf("with %d dated ahead, the alarm is open 20 minutes after its flood", ahead)
		}
	}
}

func floodBesideSensorsDatedAhead(t *testing.T, ahead int) *bench {
	b := newBench(t, func(c *roster.Config) {
		c.Period, c.Sensors = 30*time.Second, slices.Repeat([]int{40}, 5)
		c.Danger = []api.Rule{{Name: "severe", Threshold: api.Threshold{Level: api.LevelAction, Above: new(80.0), Share: 0.2, Count: 5}}}
	})
	b.run(2 * time.Minute)
	captured, honest := b.plan.Members(2)[:ahead], b.plan.Members(2)[ahead:40]
	for _, id := range captured {
		b.hear(2, b.reading(id, b.plan.PeriodAt(b.now.Add(50*time.Minute)), ordinary))
	}
	for second := range 360 {
		if second == 240 {
			b.actOnEveryAlarm(api.VerbAck) // which closes an alarm that is only late
		}
		before := b.now
		b.run(time.Second)
		for _, id := range honest {
			if p := b.plan.LastDue(id, b.now); b.mute[id] && p > b.plan.LastDue(id, before) {
				b.hear(2, b.reading(id, p, 1200))
			}
			b.mute[id] = b.plan.Kind(id) == roster.Pressure
		}
	}
	if !slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind == api.Danger && a.Closed == nil }) {
		t.Errorf("no danger of the present is open: %+v", b.alarms(0))
	}
	return b
}
