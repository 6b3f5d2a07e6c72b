package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// sort is what a rule makes of a boil in which sensors 21 and 23 read 100 kPa, four times in each window.
type sort int

const (
	noRule sort = iota
	metWarning
	metAction
	// tooHigh is an action rule whose limit the boil has not passed. One silent slot may meet it.
	tooHigh
	// tooMany is an action rule that the boil's sensors alone cannot meet.
	tooMany
	wetSoil
	sorts
)

func (s sort) String() string {
	return [...]string{"none", "warning", "action", "too high", "too many", "wet soil"}[s]
}

func (s sort) rule(name string) api.Rule {
	r := floodRule(name, api.LevelAction)
	switch r.Count = 3; s {
	case metWarning:
		r.Level = api.LevelWarning
	case tooHigh:
		r.Above, r.Count = new(200.0), 1
	case tooMany:
		r.Count = 8
	case wetSoil:
		r.Kind = "moisture"
	}
	return r
}

// ruleSet is the rules under two names.
type ruleSet [2]sort

func (set ruleSet) rules() (rules []api.Rule) {
	for i, s := range set {
		if s != noRule {
			rules = append(rules, s.rule("ab"[i:i+1]))
		}
	}
	return rules
}

// gravest returns the level of the gravest that the boil meets, or 0.
func (set ruleSet) gravest() int {
	return max(map[sort]int{metWarning: 1, metAction: 2}[set[0]], map[sort]int{metWarning: 1, metAction: 2}[set[1]])
}

// everyRuleSet leaves out the empty one, which stands for the defaults.
func everyRuleSet() (all []ruleSet) {
	for i := sort(1); i < sorts*sorts; i++ {
		all = append(all, ruleSet{i / sorts, i % sorts})
	}
	return all
}

// sight is what is known of the boil while the rules are edited.
type sight struct {
	values kPa
	outage bool
}

var sights = map[string]sight{
	"it is heard":          {values: kPa{21: 100, 23: 100}},
	"another sensor died":  {values: kPa{21: 100, 23: 100, 29: 0}},
	"its sensors drowned":  {values: kPa{21: 0, 23: 0}},
	"its storage node out": {outage: true},
}

// editing is one story of a boil under changing rules.
type editing struct {
	*rig
	sight
	story string
	// want is the level at which its alarm must stand.
	want int
}

func newEditing(t *testing.T, first ruleSet, s sight) *editing {
	e := &editing{rig: newRevisedRig(t, func(c *roster.Config) { c.Reach = 0 }), sight: s, story: fmt.Sprint(first), want: first.gravest()}
	e.setRules(first.rules()...)
	e.flows(3, kPa{21: 100, 23: 100})
	e.pass(4)
	return e
}

func (e *editing) pass(periods int) {
	if !e.outage {
		e.flows(periods, e.values)
		return
	}
	for range periods {
		e.primary.down = true
		e.after(e.Plan.Period)
		e.watchDanger(e.sub.view)
	}
}

func (e *editing) level() int {
	if last := e.sub.alarms.Latest(api.Danger); last != nil {
		return last.DangerLevel()
	}
	return 0
}

// settle gives the alarm time to end, and requires that only a rule which is met has changed its level.
func (e *editing) settle(how string, now ruleSet) {
	e.t.Helper()
	e.story += fmt.Sprint(", ", how, " ", now)
	if e.values[21] != 0 {
		e.want = max(e.want, now.gravest())
	}
	for period := range 6 {
		if e.pass(1); e.level() != e.want {
			e.t.Fatalf("%s: after %d periods the level is %d, not %d", e.story, period+1, e.level(), e.want)
		}
	}
}

func (e *editing) edit(to ruleSet) {
	e.t.Helper()
	e.setRules(to.rules()...)
	e.settle("then", to)
}

// steal has a stolen token apply some rules, which rank above any later ones. It returns what voids them.
func (e *editing) steal(to ruleSet) (void func()) {
	e.t.Helper()
	elsewhere := revision.NewBook(e.Revisions.Signers)
	if err := errors.Join(
		elsewhere.Add(e.Revisions.State().Signed()...),
		elsewhere.Revise(rootKey, nil, revision.Change{Rotate: []revision.Rotate{{Name: revision.OperatorToken, Generation: 1}}}),
		e.Revise(&api.Action{At: e.now().Stamp()}, revision.Change{Rules: &revision.Rules{List: to.rules()}, By: &revision.Bearer{Name: revision.OperatorToken}}),
	); err != nil {
		e.t.Fatal(err)
	}
	e.settle("by a thief", to)
	return func() {
		if err := e.Revisions.Add(elsewhere.State().Signed()...); err != nil {
			e.t.Fatal(err)
		}
	}
}

func (e *editing) editInVain(from, to ruleSet) {
	e.t.Helper()
	e.steal(to)()
	e.settle("back to", from)
}

// reopen restarts the process, with its revisions.
func (e *editing) reopen() {
	now := e.now()
	e.reader.checkpoint()
	e.open(e.Options)
	e.at(now)
	e.story += ", a restart"
}

// recede has the water fall in sight of all. A sensor that died elsewhere stays dead.
func (e *editing) recede() {
	e.t.Helper()
	calm := maps.Clone(e.values)
	maps.DeleteFunc(calm, func(id roster.SensorID, _ float64) bool { return id != 29 })
	e.primary.down = false
	if e.flows(10, calm); e.level() != 0 {
		e.t.Fatalf("%s: once the water has gone, these stand: %v", e.story, alarm.Incident{*e.sub.alarms.Latest(api.Danger)}.Alarm().Rules)
	}
}

func TestNoEditOfTheRulesClosesLowersOrRaisesADanger(t *testing.T) {
	t.Parallel()
	firsts := []ruleSet{{metWarning}, {metAction}, {metAction, metWarning}, {metWarning, tooHigh}}
	for name, s := range sights {
		for _, first := range firsts {
			t.Run(fmt.Sprint(name, first), func(t *testing.T) {
				t.Parallel()
				for _, second := range everyRuleSet() {
					e := newEditing(t, first, s)
					e.setRules(second.rules()...)
					e.reopen()
					e.settle("under", second)
					e.recede()

					e = newEditing(t, first, s)
					e.editInVain(first, second)
					e.edit(ruleSet{second[1], second[0]})
					e.recede()
				}
			})
		}
	}
}

func TestNoPairOfEditsChangesAHiddenDanger(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]ruleSet{"its sensors drowned": {metAction, metWarning}, "its storage node out": {metWarning, tooHigh}} {
		for _, second := range everyRuleSet() {
			t.Run(fmt.Sprint(name, first, second), func(t *testing.T) {
				t.Parallel()
				for _, third := range everyRuleSet() {
					e := newEditing(t, first, sights[name])
					e.edit(second)
					e.edit(third)
					e.recede()
				}
			})
		}
	}
}

func TestASecondBoilAsksThoughARenamedRuleHoldsTheAlarmOpen(t *testing.T) {
	e := newEditing(t, ruleSet{metAction}, sights["its storage node out"])
	e.setRules(metAction.rule("b"))
	e.sight, e.primary.down = sights["its sensors drowned"], false
	e.pass(10)
	before := e.dangerAsks()
	for range 3 {
		reports := e.nextReports(kPa{21: 0, 23: 0, 25: 100, 27: 100})
		for _, rep := range reports {
			rep.X = 200
		}
		e.log(reports...)
		e.watchDanger(e.sub.view)
	}
	if e.dangerAsks() != before+1 {
		t.Errorf("it asks %d times", e.dangerAsks()-before)
	}
}

func TestEditsHoldADangerNoLongerThanItsOwnRule(t *testing.T) {
	e := newEditing(t, ruleSet{metWarning}, sights["another sensor died"])
	e.edit(ruleSet{tooHigh})
	e.editInVain(ruleSet{tooHigh}, ruleSet{wetSoil})
	e.recede()
}

func TestAnEditJustAfterAVoidOneEndsNoDanger(t *testing.T) {
	e := newEditing(t, ruleSet{metAction}, sights["its sensors drowned"])
	e.steal(ruleSet{wetSoil})()
	e.watchDanger(e.layout.subregion(0).view)
	e.setRules(metAction.rule("b"))
	if e.pass(1); e.level() != 2 {
		t.Errorf("the level is %d", e.level())
	}
}

func TestARuleThatWasTakenAwaySaysSoAndStaysClosedOnceCleared(t *testing.T) {
	e := newEditing(t, ruleSet{metAction}, sights["it is heard"])
	e.editRules(tooHigh.rule("a"))
	before := e.dangerAsks()
	e.pass(int(2 * roster.DefaultRemind / e.Plan.Period))
	open := e.sub.alarms.Latest(api.Danger)
	if a := (alarm.Incident{*open}).Alarm(); e.level() != 2 || e.dangerAsks() != before || !slices.Equal(a.Rules, []string{"a"}) || !strings.Contains(a.Detail, "taken away") {
		t.Fatalf("after %d more asks: %+v", e.dangerAsks()-before, a)
	}
	e.sub.alarms.Add(*open.Answer(e.now(), alarm.Clear, api.Action{}))
	if e.pass(30); len(e.sub.alarms.Episodes()) != 1 || e.level() != 0 {
		t.Errorf("once it is cleared: %+v", alarm.Group(e.sub.alarms.Episodes()))
	}
}

func TestAnAlarmThatAnOperatorClearedStaysClosedWhenRulesTurnOutVoid(t *testing.T) {
	e := newEditing(t, ruleSet{metAction}, sights["its sensors drowned"])
	void := e.steal(ruleSet{metWarning})
	e.sub.alarms.Add(*e.sub.alarms.Latest(api.Danger).Answer(e.now(), alarm.Clear, api.Action{}))
	void()
	if e.pass(2); e.level() != 0 {
		t.Errorf("it is back at level %d", e.level())
	}
}

func TestAnEditGivesAHiddenDangerNoRisesLevel(t *testing.T) {
	rise := func(level api.Level, by float64) api.Rule {
		return api.Rule{Name: "a", Threshold: api.Threshold{Level: level, Rise: &by, Count: 10, Over: api.Duration(time.Minute)}}
	}
	all := func(value float64) kPa { return kPa{21: value, 23: value, 25: value, 27: value, 29: value} }
	for name, tc := range map[string]struct {
		before, after api.Rule
		gain          float64
		level         int
	}{
		"a steady pressure": {metWarning.rule("a"), rise(api.LevelAction, 20), 0, 1},
		"a slower rise":     {rise(api.LevelWarning, 5), rise(api.LevelAction, 50), 2, 1},
		"the same rise":     {rise(api.LevelWarning, 5), rise(api.LevelAction, 5), 2, 1},
	} {
		e := &editing{rig: newRevisedRig(t, func(c *roster.Config) { c.Reach = 0 })}
		e.setRules(tc.before)
		for p := range 12 {
			e.flows(1, all(100+tc.gain*float64(p)))
		}
		e.flows(7, all(0))
		e.setRules(tc.after)
		if e.flows(2, all(0)); e.level() != tc.level {
			t.Errorf("%s: the level is %d", name, e.level())
		}
	}
}
