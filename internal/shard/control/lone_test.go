package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

func TestALoneReplicaEndsTheAlarmThatARemovedOneRaisedAboutIt(t *testing.T) {
	for replicas, open := range map[int]bool{1: false, 2: true} {
		r := newRig(t, func(c *roster.Config) { c.Replicas = replicas })
		alarms := r.layout.keeper().alarms
		alarms.Add(alarm.Event{At: r.now(), Step: alarm.Raise, Finding: alarm.Finding{Kind: api.ControlDown, Cause: "control 0", Process: "control 0"}})
		for range 90 {
			r.after(time.Second)
			r.tendSubregion(r.layout.keeper())
		}
		if (alarms.Standing(api.ControlDown, "control 0") != nil) != open {
			t.Errorf("with %d replicas: %+v", replicas, alarms.Episodes())
		}
	}
}
