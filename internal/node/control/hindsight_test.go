package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// lookFor judges subregion 2 once a second, and returns its danger alarms.
func (r *rig) lookFor(d time.Duration) (alarms []api.Alarm) {
	for range d / time.Second {
		r.after(time.Second)
		r.look()
	}
	return alarm.Group(r.sub.alarms.Episodes())
}

// logReadings logs one value for some of subregion 2's sensors, in one period.
func (r *rig) logReadings(p roster.Period, value roster.Value, ids ...roster.SensorID) {
	for _, id := range ids {
		rep := readingOf(id, p)
		rep.Value = value
		r.log(rep)
	}
}

func TestALateReadingIsJudgedEvenIfTheProcessStopsFirst(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(5 * time.Second)
	r.logReadings(10, 1000, 21)
	r.reader.checkpoint()
	restarted, err := Open(r.now(), r.Options)
	if err != nil {
		t.Fatal(err)
	}
	for second := range 5 {
		at := r.now().Add(time.Duration(second) * time.Second)
		restarted.dangerMonitor.watch(evaluation{subregion: 2, now: at, date: at}, 0)
	}
	alarms, taken := alarm.Group(restarted.Episodes()), r.Plan.TimeOf(readingOf(21, 10).Slot).Stamp()
	if len(alarms) != 1 || !alarms[0].Late || alarms[0].During.From < taken || alarms[0].During.To >= taken+20_000 {
		t.Errorf("for a reading of %v: %+v", taken, alarms)
	}
}

func TestALateReadingIsJudgedByTheRulesOfItsTime(t *testing.T) {
	r := newFloodRig(t)
	strict := floodRule("strict", api.LevelAction)
	strict.Above = new(85.0)
	if err := r.Revise(&api.Action{At: r.Plan.PeriodStart(20).Stamp()}, revision.Change{Rules: &revision.Rules{List: []api.Rule{strict}}}); err != nil {
		t.Fatal(err)
	}
	r.logReadings(1, 870, 21)
	r.logReadings(12, 1000, 21)
	r.logReadings(30, 870, 21)
	alarms := r.lookFor(10 * time.Second)
	if len(alarms) != 2 || alarms[0].Level == alarms[1].Level || alarms[0].Peak.Value+alarms[1].Peak.Value != 187 {
		t.Errorf("%+v", alarms)
	}
}

// Replicas that start from one wrong source of time, while storage is out, cannot know it.
func TestRulesThatAreDatedAheadJudgeLateReadings(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		r := newFloodRig(t)
		apply := func(at roster.Time, limit float64) {
			rule := floodRule("changed", api.LevelAction)
			rule.Above = &limit
			if err := r.Revise(&api.Action{At: at.Stamp()}, revision.Change{Rules: &revision.Rules{List: []api.Rule{rule}}}); err != nil {
				t.Fatal(err)
			}
		}
		if apply(r.now().Add(40*24*time.Hour), 85); replaced {
			apply(r.Plan.PeriodStart(20), 200)
		}
		r.logReadings(10, 870, 21)
		r.secondsUntilAlarmed(evaluation{inStep: !replaced}, func(int) {})
		if r.sub.alarms.Latest(alarm.LateDanger) == nil {
			t.Errorf("there is no alarm, with later rules: %v", replaced)
		}
	}
}

func TestAShareIsNotMetByTheAlarmingReadingsThatABacklogBringsFirst(t *testing.T) {
	for _, othersCome := range []bool{true, false} {
		r := newFloodRig(t)
		half := floodRule("half", api.LevelAction)
		half.Share = 0.5
		r.setRules(half)
		r.logReadings(10, 1000, 21)
		if alarms := r.lookFor(25 * time.Second); len(alarms) > 0 {
			t.Fatalf("at once: %+v", alarms)
		}
		for p := roster.Period(8); p <= 12 && othersCome; p++ {
			r.logReadings(p, 500, 23, 25, 27, 29)
		}
		if alarms := r.lookFor(40 * time.Second); (len(alarms) == 0) != othersCome {
			t.Errorf("if the others come is %v: %+v", othersCome, alarms)
		}
	}
}

func TestAReadingThatIsOnlyJustOverdueOpensAnOrdinaryAlarm(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(time.Minute)
	r.logReadings(r.Plan.PeriodAt(r.now())-4, 1000, 21)
	if alarms := r.lookFor(5 * time.Second); len(alarms) != 1 || alarms[0].Late {
		t.Errorf("%+v", alarms)
	}
}

func TestALatePeakReachesAnAlarmThatWasOpenAndAsksOnlyIfMarkedlyHigher(t *testing.T) {
	for value, late := range map[roster.Value]bool{1490: false, 1500: true} {
		r := newFloodRig(t)
		r.water(21)
		r.look()
		p := r.Plan.PeriodAt(r.now()) + 2
		r.lookFor(5 * time.Minute)
		r.logReadings(p, value, 23)
		if alarms := r.lookFor(5 * time.Second); len(alarms) != 1 || alarms[0].Late != late || alarms[0].Peak.Value != value.Float() {
			t.Errorf("for %v kPa: %+v", value.Float(), alarms)
		}
	}
}

func TestTheSensorsTellThePresentWhenEveryClockIsSlow(t *testing.T) {
	for sensors, want := range map[int]int{3: 0, 4: 1} {
		r := newFloodRig(t)
		ahead := r.Plan.PeriodAt(r.now().Add(30 * time.Minute))
		r.logReadings(ahead-1, 1000, 21)
		r.logReadings(ahead, 500, []roster.SensorID{21, 22, 23, 24}[:sensors]...)
		if alarms := r.lookFor(time.Second); len(alarms) != want {
			t.Errorf("with %d of 10 sensors ahead: %+v", sensors, alarms)
		}
	}
}

// secondsUntilAlarmed has the monitor look once a second as told, and returns when it first raises a late alarm.
func (r *rig) secondsUntilAlarmed(l evaluation, each func(second int)) (second int) {
	for ; second < 1000 && r.sub.alarms.Latest(alarm.LateDanger) == nil; second++ {
		r.after(time.Second)
		each(second)
		l.subregion, l.now, l.date = 2, r.now(), r.now()
		r.dangerMonitor.watch(l, 0)
	}
	return second - 1
}

func TestNothingHoldsABacklogUpForLong(t *testing.T) {
	half := floodRule("half", api.LevelAction)
	half.Share = 0.5
	for name, c := range map[string]struct {
		rule api.Rule
		look evaluation
		// trickle has an old reading arrive every second.
		trickle bool
		want    int
	}{
		"other replicas' records":           {floodRule("high", api.LevelWarning), evaluation{}, false, 3},
		"a holder that claims more of them": {floodRule("high", api.LevelWarning), evaluation{recordsUnread: true}, false, 15},
		"calm readings that may come":       {half, evaluation{clear: true}, false, 34},
		"a node that stays away":            {half, evaluation{}, false, 304},
		"a backlog that never stops":        {half, evaluation{clear: true}, true, 306},
	} {
		r := newFloodRig(t)
		r.setRules(c.rule)
		r.lookFor(time.Minute)
		r.logReadings(10, 1000, 21)
		got := r.secondsUntilAlarmed(c.look, func(second int) {
			if c.trickle {
				r.logReadings(0, roster.Value(100+second/10), roster.SensorID(20+second%10))
			}
		})
		if got < c.want-2 || got > c.want+2 {
			t.Errorf("%s: the alarm comes after %d s", name, got)
		}
	}
}

func TestAWindowIsJudgedEvenIfItEndsAfterTheLastReadingAndNobodyLooks(t *testing.T) {
	r := newFloodRig(t)
	most := floodRule("most", api.LevelAction)
	most.Share, most.Over = 0.9, api.Duration(time.Minute)
	r.setRules(most)
	// The rule is met once the calm readings have left its window.
	r.water(21, 23, 25, 27, 29)
	if alarms := r.lookFor(35 * time.Second); len(alarms) > 0 {
		t.Fatalf("%+v", alarms)
	}
	r.after(10 * time.Minute)
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 || !alarms[0].Late {
		t.Errorf("%+v", alarms)
	}
}

func TestAFloodThatEbbsAndReturnsWithinABacklogIsOneAlarm(t *testing.T) {
	r := newFloodRig(t)
	two := floodRule("two", api.LevelWarning)
	two.Count, two.Over = 2, api.Duration(r.Plan.Period)
	r.setRules(two)
	r.lookFor(time.Minute)
	// One high sensor is half way to the rule, which then stands. Each period comes on its own.
	for p := roster.Period(10); p < 30; p++ {
		r.logReadings(p, 1000, 21)
		if r.logReadings(p, 500, 25, 27); p == 10 || p == 29 {
			r.logReadings(p, 1000, 23, 29)
		}
		r.lookFor(5 * time.Second)
	}
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 {
		t.Errorf("%+v", alarms)
	}
}

func TestReadingsThatTrickleInAreJudgedManyAtATime(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(time.Minute)
	looks := 0
	for second := range 100 {
		r.logReadings(roster.Period(second/10), 500, roster.SensorID(20+second%10))
		r.lookFor(time.Second)
		if _, _, listed := r.dangerMonitor.ledger.Listed(ledger.Arrived, 2, 0, 10); !listed {
			looks++
		}
	}
	if looks == 0 || looks > 10 {
		t.Errorf("100 late readings took %d looks", looks)
	}
	r.logReadings(10, 1000, 21)
	if alarms := r.lookFor(restEach); len(alarms) != 1 || !alarms[0].Late {
		t.Errorf("one that arrives during a rest gives %+v", alarms)
	}
}
