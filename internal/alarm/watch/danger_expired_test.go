package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

func TestReadingsThatExpireUnjudgedStillAlarm(t *testing.T) {
	flood := func(r *rig, ids ...roster.SensorID) {
		for p := roster.Period(10); p < 16; p++ {
			r.logReadings(p, 1000, ids...)
		}
	}
	expire := func(r *rig) { r.Ledger.QueueUnjudged(30); r.Ledger.Expire(r.Plan.PeriodStart(30)) }
	for name, c := range map[string]struct {
		story func(*rig)
		asks  int
	}{
		"they come afterwards":  {func(r *rig) { expire(r); flood(r, 21, 23, 25, 27) }, 1},
		"they come just before": {func(r *rig) { flood(r, 21, 23, 25, 27); expire(r) }, 1},
		"they come in pieces":   {func(r *rig) { expire(r); flood(r, 21, 23); r.lookFor(time.Minute); flood(r, 25, 27) }, 1},
		"the process restarts": {func(r *rig) {
			expire(r)
			flood(r, 21, 23, 25, 27)
			r.Ledger.Checkpoint(r.Now())
			r.stopAndStart()
		}, 1},
		"the process restarts between the pieces": {func(r *rig) {
			expire(r)
			flood(r, 21, 23)
			r.lookFor(time.Minute)
			r.Ledger.Checkpoint(r.Now())
			r.stopAndStart()
			flood(r, 25, 27)
		}, 1},
		"it crashes between their expiry and a checkpoint": {func(r *rig) {
			flood(r, 21, 23, 25, 27)
			r.Ledger.Checkpoint(r.Now())
			expire(r)
			r.Crash()
			r.open()
		}, 1},
		"a piece that comes again after a restart counts once": {func(r *rig) {
			expire(r)
			flood(r, 21, 23)
			r.lookFor(time.Minute)
			r.Ledger.Checkpoint(r.Now())
			r.stopAndStart()
			flood(r, 21, 23)
		}, 0},
		"they were told before": {func(r *rig) {
			flood(r, 21, 23, 25, 27)
			r.lookFor(time.Minute)
			expire(r)
			flood(r, 21, 23, 25, 27)
		}, 1},
		"one sensor is no share, however often it comes": {func(r *rig) { expire(r); flood(r, 21); flood(r, 21); flood(r, 21); flood(r, 21) }, 0},
	} {
		most := floodRule("most", api.LevelAction)
		most.Share = 0.6
		r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{most} })
		r.At(r.Plan.PeriodStart(60))
		c.story(r)
		if alarms := r.lookFor(time.Minute); len(alarms) != c.asks || r.dangerAsks() != c.asks {
			t.Errorf("%s: %d asks in %+v", name, r.dangerAsks(), alarms)
		}
	}
}

func TestExpiredReadingsAreAShareOfTheSensorsOfTheirOwnTime(t *testing.T) {
	most := floodRule("most", api.LevelAction)
	most.Share = 0.6
	r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{most} })
	for verb, p := range map[ledger.Verb]roster.Period{ledger.Retire: 2, ledger.Enroll: 40} {
		for _, id := range []roster.SensorID{25, 27, 29} {
			r.Ledger.Obey(ledger.Order{Sensor: id, Verb: verb, At: r.Plan.PeriodStart(p), First: p})
		}
	}
	r.Ledger.Expire(r.Plan.PeriodStart(30))
	for p := roster.Period(10); p < 16; p++ {
		r.logReadings(p, 1000, 21, 23)
	}
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 {
		t.Errorf("every sensor in service was flooded, and the alarms are %+v", alarms)
	}
}

func TestAWindowThatIsLongerThanTheRetentionIsRefused(t *testing.T) {
	r := newRig(t)
	book, err := danger.NewBook(r.Plan, []api.Rule{floodRule("high", api.LevelAction)})
	if err != nil {
		t.Fatal(err)
	}
	if short, long := book.CheckWindows(19*time.Second), book.CheckWindows(20*time.Second); short == nil || long != nil {
		t.Errorf("a shorter retention gives %v, and an equal one %v", short, long)
	}
}
