package watch

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

func TestARemovedReplicasAlarmsEnd(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Replicas = 3 })
	keeper := r.Layout.Keeper()
	for _, process := range []string{"control 1", "control 2"} {
		for _, kind := range []api.AlarmKind{api.Clock, api.Disk, api.Certificate} {
			r.Office.Raise(keeper, alarm.Finding{Kind: kind, Cause: process, Process: process})
		}
	}
	r.Office.Raise(r.Sub, alarm.Finding{Kind: api.Disk, Cause: "lost segments at control 2"})
	var err error
	if r.watcher.plan, err = r.Plan.Amended(roster.Amendment{Edition: 1, Replicas: 2}); err != nil {
		t.Fatal(err)
	}
	r.After(time.Minute)
	r.watcher.WatchReplicas()
	other := func(e *alarm.Episode) bool { return len(e.Standing) != 1 || e.Standing[0].Process != "control 1" }
	if open := slices.Concat(keeper.Alarms.Open(), r.Sub.Alarms.Open()); len(open) != 3 || slices.ContainsFunc(open, other) {
		t.Errorf("%d are open, and not just those of control 1", len(open))
	}
}
