package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Sensor 21 reads high once, at the west end of subregion 2. All the others are at its east end.
func TestADangerEndsOnlyWhenItsPlaceIsSeenToBeCalm(t *testing.T) {
	for name, tc := range map[string]struct {
		// later changes each later report, and hinder the process before each look.
		later  func(*report.Report) (sent bool)
		hinder func(*rig)
		// says is part of the reason of an alarm that stays open.
		says string
	}{
		"all is calm":           {},
		"its radio is cut":      {hinder: func(r *rig) { r.primary.trouble = message.RadioQuiet }, says: "100.0 kPa"},
		"the clock is in doubt": {hinder: func(r *rig) { r.doubtClock(r.now()) }, says: "100.0 kPa"},
		"a sensor has drowned":  {later: func(rep *report.Report) bool { return rep.Sensor != 23 }, says: "Nothing is known of 2 more"},
		"nobody is left there":  {later: func(rep *report.Report) bool { rep.X = 255; return true }, says: "100.0 kPa"},
	} {
		r := newRig(t, func(c *roster.Config) {
			c.Danger = []api.Rule{{Threshold: api.Threshold{Above: new(90.0), Over: api.Duration(20 * time.Second)}}}
		})
		const spike = 60
		for p := roster.Period(spike - 5); p < spike+15; p++ {
			r.at(r.Plan.PeriodStart(p+1) - 1)
			for id := range roster.SensorID(r.Plan.Enrolled()) {
				rep := readingOf(id, p)
				if id != 21 {
					rep.X = 255
				} else if p == spike {
					rep.Value = 1000
				}
				if p <= spike || tc.later == nil || tc.later(rep) {
					r.logIn(rep.Subregion, r.entries(rep)...)
				}
			}
			if p > spike && tc.hinder != nil {
				tc.hinder(r)
			}
			r.watchDanger(r.sub.view)
		}
		all := r.sub.alarms.Episodes()
		if len(all) != 1 {
			t.Fatalf("%s: the episodes are %+v", name, all)
		}
		a := alarm.Incident(all).Alarm()
		if all[0].Open() != (tc.says != "") || !strings.Contains(a.Reason+a.Detail, tc.says) || a.KM.To > 1.1 {
			t.Errorf("%s: closed at %v, at km %v: %s", name, a.Closed, a.KM, a.Reason)
		}
	}
}

// Sensors 21 and 23 are at the east end of subregion 2, and 31 is just across the border. All three read high, and then some drown.
func TestADangerOnABorderDoesNotEndForMissingData(t *testing.T) {
	for name, tc := range map[string]struct {
		drowned, high []roster.SensorID
		open          bool
	}{
		"all is calm":            {},
		"the near side drowns":   {[]roster.SensorID{21, 23}, []roster.SensorID{31}, true},
		"all drown":              {[]roster.SensorID{21, 23, 31}, nil, true},
		"one drowns, one stays":  {[]roster.SensorID{21}, []roster.SensorID{23, 31}, true},
		"too few are left there": {[]roster.SensorID{21, 23}, nil, false},
	} {
		r := newRig(t, func(c *roster.Config) {
			c.Danger = []api.Rule{{Threshold: api.Threshold{Above: new(90.0), Count: 5, Within: 20, Over: api.Duration(20 * time.Second)}}}
		})
		const drown = 60
		for p := roster.Period(drown - 5); p < drown+15; p++ {
			r.at(r.Plan.PeriodStart(p+1) - 1)
			for id := range roster.SensorID(r.Plan.Enrolled()) {
				rep := readingOf(id, p)
				rep.X = map[int]uint8{2: 252, 3: 1}[rep.Subregion]
				if p < drown && (id == 21 || id == 23 || id == 31) || slices.Contains(tc.high, id) {
					rep.Value = 1000
				}
				if p < drown || !slices.Contains(tc.drowned, id) {
					r.logIn(rep.Subregion, r.entries(rep)...)
				}
			}
			r.watchDanger(r.sub.view)
		}
		if all := r.sub.alarms.Episodes(); len(all) != 1 || all[0].Open() != tc.open {
			t.Errorf("%s: the episodes are %+v", name, all)
		}
	}
}

func TestAClaimTimedForTheHeartbeatPutsOffNoDangersEnd(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{floodRule("high", api.LevelWarning)} })
	r.water(21)
	r.look()
	office := r.refuteOffice()
	r.heldUpFor(5*time.Second, func(int) { r.holderSays(1, office) })
	for i := range 10 {
		r.water()
		r.holderSays(1, office, madeUp(r.sub.data.Log, uint64(i+1)))
		if got := r.assessor.condition(r.sub); got != availability.LogUnread {
			t.Fatalf("an answer does not heed the claim: %v", got)
		}
		r.look()
		r.holderSays(1, office)
	}
	if e := r.sub.alarms.Latest(api.Danger); e.Open() {
		t.Errorf("long after the water, these stand: %+v", e.Standing)
	}
}

// A window that is shorter than the period holds no slot of the drowned sensor for most of the time.
func TestADangerWithAShortWindowDoesNotEndBetweenADrownedSensorsSlots(t *testing.T) {
	const period = time.Minute
	for editAt := -10 * time.Second; editAt < period; editAt += 10 * time.Second { // the first has no edit
		r := newRevisedRig(t, func(c *roster.Config) { c.Period, c.Reach = period, 0 })
		r.setRules(floodRule("high", api.LevelAction))
		began := r.now()
		for at := time.Duration(0); at < 6*period; at += time.Second {
			r.after(time.Second)
			for id := roster.SensorID(20); id < 30; id++ {
				rep := readingOf(id, r.Plan.LastDue(id, r.now()))
				if id == 21 {
					rep.Value = 2000
				}
				if taken := r.Plan.TimeOf(rep.Slot); r.now().Sub(taken) < time.Second && (id != 21 || taken.Sub(began) <= period) {
					r.log(rep)
				}
			}
			if editAt >= 0 && at == 3*period+editAt {
				r.setRules(api.Rule{Name: "high", Threshold: api.Threshold{Above: new(90.0)}}, floodRule("renamed", api.LevelAction))
			}
			r.watchDanger(r.sub.view)
		}
		if e := r.sub.alarms.Latest(api.Danger); e == nil || e.DangerLevel() != 2 {
			t.Errorf("with an edit at %v, the episode is %+v", editAt, e)
		}
	}
}
