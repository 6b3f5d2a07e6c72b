package watch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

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
		if apply(r.Now().Add(40*24*time.Hour), 85); replaced {
			apply(r.Plan.PeriodStart(20), 200)
		}
		r.logReadings(10, 870, 21)
		r.secondsUntilAlarmed(evaluation{inStep: !replaced}, func(int) {})
		if r.Sub.Alarms.Latest(alarm.LateDanger) == nil {
			t.Errorf("there is no alarm, with later rules: %v", replaced)
		}
	}
}

// secondsUntilAlarmed has the monitor look once a second as told, and returns when it first raises a late alarm.
func (r *rig) secondsUntilAlarmed(l evaluation, each func(second int)) (second int) {
	for ; second < 1000 && r.Sub.Alarms.Latest(alarm.LateDanger) == nil; second++ {
		r.After(time.Second)
		each(second)
		l.subregion, l.now, l.date = 2, r.Now(), r.Now()
		r.watcher.danger.watch(l, 0)
		parttest.Finish(r.watcher.JudgeDanger)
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

func TestReadingsThatTrickleInAreJudgedManyAtATime(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(time.Minute)
	looks := 0
	for second := range 100 {
		r.logReadings(roster.Period(second/10), 500, roster.SensorID(20+second%10))
		r.lookFor(time.Second)
		if _, _, listed := r.Ledger.Listed(ledger.Arrived, 2, 0, 10); !listed {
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
	r.After(10 * time.Minute)
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 || !alarms[0].Late {
		t.Errorf("%+v", alarms)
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
	if late := r.Sub.Alarms.OfKind(alarm.LateDanger); len(late) != 2 || late[0].OpenLevel() == late[1].OpenLevel() || late[0].Peak().Value+late[1].Peak().Value != 187 {
		t.Errorf("%+v", alarms)
	}
}

func TestAReadingThatIsOnlyJustOverdueOpensAnOrdinaryAlarm(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(time.Minute)
	r.logReadings(r.Plan.PeriodAt(r.Now())-4, 1000, 21)
	if alarms := r.lookFor(5 * time.Second); len(alarms) != 1 || alarms[0].Late {
		t.Errorf("%+v", alarms)
	}
}

func TestALatePeakReachesAnAlarmThatWasOpenAndAsksOnlyForAStep(t *testing.T) {
	for value, asks := range map[roster.Value]int{1340: 1, 1350: 2} {
		r := newFloodRig(t)
		r.water(21)
		r.look()
		p := r.Plan.PeriodAt(r.Now()) + 2
		r.lookFor(5 * time.Minute)
		r.logReadings(p, value, 23, 25, 27)
		if alarms := r.lookFor(5 * time.Second); len(alarms) != 1 || r.dangerAsks() != asks || alarms[0].Peak.Value != value.Float() {
			t.Errorf("for %v kPa: %+v", value.Float(), alarms)
		}
	}
}

func TestAWeeksBacklogAsksOnceForEachSpellAndDelaysNothing(t *testing.T) {
	const hour, week = 60, 7 * 24 * 60
	spells := [][2]roster.Period{{5 * hour, 77 * hour}, {100 * hour, 101 * hour}, {150 * hour, 150*hour + 10}}
	for name, order := range map[string]func([]int){
		"oldest first": slices.Sort[[]int],
		"newest first": func(hours []int) { slices.Sort(hours); slices.Reverse(hours) },
		"in any order": func([]int) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			high, low := floodRule("high", api.LevelWarning), floodRule("low", api.LevelWarning)
			high.Over, low.Above, low.Below = 0, nil, new(10.0)
			r := newRig(t, func(c *roster.Config) { c.Period, c.Reach, c.Danger = time.Minute, 0, []api.Rule{high, low} })
			r.At(r.Plan.PeriodStart(week + hour))
			hours := rand.New(rand.NewPCG(1, 2)).Perm(week / hour)
			order(hours)
			for _, h := range hours {
				for p := roster.Period(h * hour); p < roster.Period(h*hour+hour); p++ {
					var reports []*report.Report
					for id := roster.SensorID(21); id < 30; id += 2 {
						rep := parttest.Reading(id, p)
						if slices.ContainsFunc(spells, func(s [2]roster.Period) bool { return s[0] <= p && p < s[1] }) {
							rep.Value = 1000
						}
						reports = append(reports, rep)
					}
					r.Report(reports...)
				}
				r.After(time.Second)
				r.look()
			}
			if _, _, listed := r.Ledger.Listed(ledger.Arrived, 2, 0, week); !listed {
				t.Fatal("a week was judged as fast as it came")
			}
			// One is too late for a look at the present.
			r.logReadings(r.Plan.PeriodAt(r.Now())-3, 20, 21)
			if r.lookFor(restEach); r.asksWithPeak(20) == 0 {
				t.Error("a reading that is a little late waits for the backlog")
			}
			r.logReadings(r.Plan.LastDue(21, r.Now()), 1000, 21)
			if r.look(); r.standing("high") == nil {
				t.Error("a fresh reading waits for the backlog")
			}
			for range 20 * 60 {
				r.After(time.Second)
				r.watchDanger(r.Sub)
			}
			var got [][2]roster.Period
			for _, e := range r.Sub.Alarms.Episodes() {
				if e.Kind == alarm.LateDanger && e.During.To < r.Plan.PeriodStart(week) {
					for range e.Asks {
						got = append(got, [2]roster.Period{r.Plan.PeriodAt(e.During.From), r.Plan.PeriodAt(e.During.To) - 1})
					}
				}
			}
			if slices.SortFunc(got, func(a, b [2]roster.Period) int { return int(a[0] - b[0]) }); !slices.Equal(got, spells) {
				t.Errorf("it asks about the minutes %v, for %v", got, spells)
			}
		})
	}
}

func TestAShareIsNotMetByAWindowWhoseCalmReadingsHaveExpired(t *testing.T) {
	for _, flooded := range []bool{false, true} {
		r := newFloodRig(t)
		half := floodRule("half", api.LevelAction)
		half.Share = 0.5
		r.setRules(half)
		r.Ledger.Expire(r.Plan.PeriodStart(10))
		sensors := []roster.SensorID{21, 23, 25, 27, 29}
		slices.SortFunc(sensors, func(a, b roster.SensorID) int {
			return int(r.Plan.TimeOf(roster.Slot{Sensor: a}) - r.Plan.TimeOf(roster.Slot{Sensor: b}))
		})
		others := map[bool]roster.Value{false: 500, true: 1000}[flooded]
		r.logReadings(10, 1000, sensors[0])
		r.logReadings(10, others, sensors[1:]...)
		r.logReadings(11, 500, sensors...)
		if alarms := r.lookFor(65 * time.Second); (len(alarms) > 0) != flooded {
			t.Errorf("if the oldest period is flooded is %v: %+v", flooded, alarms)
		}
	}
}

// A flood of two hours has been found late. Its calm readings then trickle in, all over it, and one that is not calm comes among them.
func TestADrainingBacklogHasAKnownFloodJudgedSeldomAndHidesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		period roster.Period
		value  roster.Value
		within time.Duration
	}{
		"another flood":       {150, 1100, time.Minute},
		"a graver rule":       {60, 3000, time.Minute},
		"growth, and no more": {60, 1600, postponeAtMost + time.Minute},
	} {
		grave := floodRule("grave", api.LevelAction)
		grave.Above = new(200.0)
		r := newRig(t, func(c *roster.Config) {
			c.Period, c.Reach, c.Danger = time.Minute, 0, []api.Rule{floodRule("high", api.LevelWarning), grave}
			c.Danger[0].Over = 0
		})
		r.At(r.Plan.PeriodStart(200))
		for p := range roster.Period(120) {
			r.logReadings(p, 1000, 21)
		}
		tried := 0
		drain := func(lasts time.Duration) {
			for range lasts / time.Second {
				r.After(time.Second)
				r.Ledger.List(ledger.Arrived, 2, 0, 179)
				r.watcher.danger.watch(evaluation{subregion: 2, now: r.Now(), date: r.Now(), clear: true}, 0)
				parttest.Finish(func() (func(), bool) {
					aside, more := r.watcher.JudgeDanger()
					if k := r.watcher.danger.looking; k != nil && k.first <= 60 && 60 <= k.last && slices.ContainsFunc(k.trials, func(t trial) bool { return t.rule.Name == "high" }) {
						tried++
					}
					return aside, more
				})
			}
		}
		drain(postponeAtMost + time.Minute) // its pieces wait for each other that long
		tried = 0
		if drain(10 * time.Minute); tried == 0 || tried > 6 {
			t.Errorf("%s: the flood was tried %d times in ten minutes", name, tried)
		}
		r.logReadings(c.period, c.value, 23, 25, 27)
		if drain(c.within); r.asksWithPeak(c.value) == 0 {
			t.Errorf("%s has not asked within %v", name, c.within)
		}
	}
}
