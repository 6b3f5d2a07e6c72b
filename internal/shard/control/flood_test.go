package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/office"
	"example.com/levee/internal/shard/parttest"
	"example.com/levee/internal/shard/view"
)

// floodRule is met by one reading over 90 kPa in the last 20 s.
func floodRule(name string, level api.Level) api.Rule {
	return api.Rule{Name: name, Threshold: api.Threshold{Level: level, Above: new(90.0), Over: api.Duration(20 * time.Second)}}
}

func (r *rig) setRules(rules ...api.Rule) {
	r.revise(revision.Change{Rules: &revision.Rules{List: rules}})
}

// newFloodRig returns a process with one rule, and a minute of calm readings.
func newFloodRig(t *testing.T) *rig {
	r := newRevisedRig(t)
	r.setRules(floodRule("high", api.LevelWarning))
	for range 6 {
		r.water()
	}
	return r
}

// water passes to the end of the next period, in which the given sensors read 100 kPa.
func (r *rig) water(high ...roster.SensorID) {
	p := roster.Period(r.now().Add(1).Sub(r.Plan.Start) / r.Plan.Period)
	r.at(r.Plan.PeriodStart(p+1) - 1)
	for id := range roster.SensorID(r.Plan.Enrolled()) {
		rep := readingOf(id, p)
		rep.X = uint8(id % 10 * 25)
		if slices.Contains(high, id) {
			rep.Value = 1000
		}
		r.logIn(rep.Subregion, r.entries(rep)...)
	}
}

// look judges subregion 2, and returns the event that it adds, if any.
func (r *rig) look() *alarm.Event {
	before := len(r.records())
	r.watchDanger(r.sub.view)
	if all := r.records(); len(all) > before {
		return all[len(all)-1].Event
	}
	return nil
}

// standing returns the last Raise of a rule that stands in subregion 2, or nil.
func (r *rig) standing(name string) *alarm.Event {
	if open := r.sub.alarms.Latest(api.Danger); open != nil && open.Open() {
		for _, f := range open.Standing {
			if f.Name == name {
				return open.LastRaise(f.Cause)
			}
		}
	}
	return nil
}

func TestADangerEndsOnlyAfterThirtyUnbrokenSecondsOfCalm(t *testing.T) {
	for name, tc := range map[string]struct {
		interrupt func(*rig)
		periods   int
	}{
		"unbroken":          {func(*rig) {}, 1},
		"a moment of doubt": {func(r *rig) { r.doubtClock(r.now()); r.look() }, 4},
		"the other replica raises it again": {func(r *rig) {
			again := *r.standing("high")
			again.At = r.now()
			r.office.Record(r.sub.view, office.Record{Event: &again}, nil)
		}, 4},
	} {
		r := newFloodRig(t)
		r.water(21)
		r.look()
		for range 6 {
			r.water()
		}
		for range 2 {
			r.look()
			r.water()
		}
		r.look()
		tc.interrupt(r)
		periods := 0
		for ; periods < 9 && r.standing("high") != nil; periods++ {
			r.water()
			r.look()
		}
		if periods != tc.periods {
			t.Errorf("%s: it ends after %d more periods, not %d", name, periods, tc.periods)
		}
	}
}

func TestADangerFollowsTheWaterEvenWhileTheViewIsUnclear(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.startup.ready.Store(false)
	r.startup.began = r.steady()
	if e := r.look(); e != nil {
		t.Fatalf("before catching up: %+v", e)
	}
	r.startup.ready.Store(true)
	first := r.look()
	for range 3 {
		r.water(29)
	}
	r.doubtClock(r.now())
	if later := r.look(); first == nil || later == nil || later.KM.From <= first.KM.To || strings.Contains(later.Reason, "Nothing is known") {
		t.Errorf("first %+v, and then %+v", first, later)
	}
}

func TestAStandingDangerFollowsTheOperatorsRules(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.look()
	r.setRules(floodRule("high", api.LevelAction))
	r.after(time.Second)
	if e := r.look(); e == nil || e.Level != alarm.DangerExtent(api.LevelAction, nil).Level {
		t.Fatalf("a graver rule gives %+v", e)
	}
	r.setRules(api.Rule{Name: "nonsense"})
	if rules := r.Rules(); len(rules.Rules) != 1 || rules.Rules[0].Name != "high" || rules.Applied == nil || rules.Applied.Revision != 2 {
		t.Errorf("the rules in force are %+v", rules)
	}
	if rules := newRig(t).Rules(); rules.Applied != nil {
		t.Errorf("the scenario's rules are %+v", rules)
	}
	// The other replica has read a later revision, whose rule is met.
	newer := api.Threshold{Kind: "pressure", Level: api.LevelWarning, Above: new(80.0), Count: 1, Over: api.Duration(time.Minute)}
	r.office.Record(r.sub.view, office.Record{Event: &alarm.Event{At: r.now(), Step: alarm.Raise, Measure: &alarm.Measure{Rule: &newer},
		Finding: alarm.Finding{Kind: api.Danger, Cause: "newer", Extent: alarm.DangerExtent(api.LevelWarning, nil)}}}, nil)
	r.setRules(floodRule("other", api.LevelWarning))
	for range 8 {
		r.water()
		r.look()
	}
	if r.standing("high") != nil || r.standing("newer") == nil {
		t.Errorf("these stand: %+v", r.sub.alarms.Latest(api.Danger).Standing)
	}
}

func TestADangerIsRestatedForANewPeakOrByItsGravestRule(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.look()
	higher := readingOf(23, r.Plan.LastDue(23, r.now())+1)
	higher.Value, higher.X = 1200, 25 // where sensor 21 is, since a new place would ask at once
	r.after(5*time.Second - 1)
	if r.log(higher); r.look() != nil {
		t.Error("a peak is recorded within 5 s")
	}
	if r.after(1); r.look() == nil {
		t.Error("a peak is not recorded after 5 s")
	}
	if r.after(20*time.Second - 1); r.look() != nil {
		t.Error("it is restated within 20 s")
	}
	if r.after(1); r.look() == nil {
		t.Error("it is not restated after 20 s")
	}

	r = newFloodRig(t)
	r.setRules(floodRule("high", api.LevelWarning), floodRule("grave", api.LevelAction))
	r.water(21)
	r.look()
	for range 3 {
		r.water(21)
	}
	if e := r.look(); e == nil || e.Name != "grave" {
		t.Errorf("of two rules, %+v", e)
	}
}

func TestARecordThatIsDatedAheadHoldsNothingBack(t *testing.T) {
	for cause, limit := range map[string]float64{"high": 90, "other": 95} {
		r := newFloodRig(t)
		r.setRules(floodRule("high", api.LevelWarning), floodRule("grave", api.LevelAction))
		rule := api.Threshold{Kind: "pressure", Level: api.LevelWarning, Above: new(limit), Count: 1, Over: api.Duration(20 * time.Second)}
		r.office.Record(r.sub.view, office.Record{Event: &alarm.Event{At: r.now().Add(time.Hour), Step: alarm.Raise, Measure: &alarm.Measure{Rule: &rule},
			Finding: alarm.Finding{Kind: api.Danger, Cause: cause, KM: api.KMRange{From: 1, To: 1.1}, Extent: alarm.DangerExtent(api.LevelWarning, nil)}}}, nil)
		r.water(21)
		if r.look(); r.standing("grave") == nil || r.sub.alarms.Latest(api.Danger).Peak() == nil {
			t.Errorf("after a record of %q: %+v", cause, r.sub.alarms.Episodes())
		}
		for range 10 {
			r.water()
			r.look()
		}
		if e := r.sub.alarms.Latest(api.Danger); e.Open() {
			t.Errorf("after a record of %q, these never end: %+v", cause, e.Standing)
		}
	}
}

func TestAReplicaThatWakesOpensNothingUntilItKnowsTheTime(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	if r.doubtClock(r.now()); r.look() != nil {
		t.Error("it opens an alarm by the time at which it fell asleep")
	}
	for range 3 {
		r.clock.Read(r.clock.WallAt(r.now()).Add(time.Second))
	}
	if r.look() == nil {
		t.Error("it goes on waiting for a verdict")
	}
}

func TestADangerRecordsHowFastTheWaterRoseAndWhatIsUnknown(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.water(21, 23)
	r.water(21, 23, 25, 27, 29)
	if e := r.look(); e.Measure.Rate == nil || e.Measure.Rate.Direction != api.Rising {
		t.Errorf("as it rises: %+v", e)
	}
	// The place is out of every sensor's range, so the alarm stands though none is silent.
	again := *r.standing("high")
	again.KM = api.KMRange{From: 1.49, To: 1.5}
	for range 20 {
		r.water()
	}
	again.At = r.now().Add(-2 * time.Minute)
	r.office.Record(r.sub.view, office.Record{Event: &again}, nil)
	r.Plan.Range = 1
	if e := r.look(); e == nil || e.Measure.Rate != nil && e.Measure.Rate.Direction == api.Rising || strings.Contains(e.Reason, "Nothing is known") {
		t.Errorf("in a calm: %+v", e)
	}
}

func TestARuleThatIsMetSaysNothingOfSilence(t *testing.T) {
	r := newFloodRig(t)
	r.setRules(api.Rule{Name: "rising", Threshold: api.Threshold{Rise: new(0.1), Count: 5, Over: api.Duration(2 * time.Minute)}})
	r.water(21, 23)
	r.water(21, 23, 25, 27, 29)
	first := r.look()
	r.after(time.Minute)
	for _, e := range []*alarm.Event{first, r.look()} {
		if e == nil || strings.Contains(e.Reason, "Nothing is known") {
			t.Errorf("%+v", e)
		}
	}
}

func TestAProcessJustBackFromAPauseNeitherEndsNorRestatesADanger(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.look()
	for range 10 {
		r.water()
		r.water()
		r.startup.blindAt = r.now()
		if e := r.look(); e != nil {
			t.Fatalf("it adds %+v", e)
		}
	}
}

// watchDanger judges a subregion's present, and as much of the past as is due.
func (r *rig) watchDanger(sub *view.Subregion) {
	r.watcher.WatchDanger(sub.Index, 0)
	parttest.Finish(r.watcher.JudgeDanger)
}
