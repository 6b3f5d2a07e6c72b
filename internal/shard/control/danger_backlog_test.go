package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// boils returns the next period's reports, from sensors that are spread along the subregion. level says what a sensor in some cell reads, or 0 if it is dry.
func (c *crowd) boils(level func(i int, x uint8) float64) (reports []*report.Report) {
	for i, rep := range c.next(0, 83) {
		rep.X = uint8(i * 255 / len(c.sensors))
		if value := level(i, rep.X); value > 0 {
			rep.Value = roster.ValueOf(value)
		}
		reports = append(reports, rep)
	}
	return reports
}

func (c *crowd) judges(reports ...*report.Report) {
	for some := range slices.Chunk(reports, 100) {
		c.log(some...)
	}
	c.watchDanger(c.sub.view)
}

// editRules is setRules from now on, and not for all time.
func (r *rig) editRules(rules ...api.Rule) {
	if err := r.Revisions.Revise(rootKey, &api.Action{At: r.now().Stamp()}, revision.Change{Rules: &revision.Rules{List: rules}}); err != nil {
		r.t.Fatal(err)
	}
}

// A boil of 110 kPa lies at one end, where four sensors read far more once. A second, in the middle, begins in period 20. Its readings of period 24 are late.
func TestABacklogsGrowthAsksWhateverWasAskedAboutAtAnotherTime(t *testing.T) {
	for name, k := range map[string]struct {
		period int
		crest  float64
	}{"huge values before": {0, 600}, "a crest of that size before": {0, 270}, "huge values after": {40, 600}} {
		for level, asks := range map[float64]int{110: 0, 150: 0, 260: 1} {
			t.Run(fmt.Sprintf("%s, %v kPa", name, level), func(t *testing.T) {
				c := newCrowd(t, nil)
				var backlog []*report.Report
				before := 0
				for period := range 100 {
					var prompt []*report.Report
					for _, rep := range c.boils(func(i int, x uint8) float64 {
						switch {
						case i < 4 && period == k.period:
							return k.crest
						case x/16 == 8 && period == 24:
							return level
						case x < 16 || x/16 == 8 && period >= 20:
							return 110
						}
						return 0
					}) {
						if rep.X/16 == 8 && period == 24 {
							backlog = append(backlog, rep)
						} else {
							prompt = append(prompt, rep)
						}
					}
					if period == 60 {
						before = c.dangerAsks()
					}
					if period >= 60 && period%5 == 0 && len(backlog) > 0 { // each has that time judged again
						prompt, backlog = append(prompt, backlog[0]), backlog[1:]
					}
					c.judges(prompt...)
				}
				if got := c.dangerAsks() - before; got != asks {
					t.Errorf("the backlog asks %d times", got)
				}
			})
		}
	}
}

func TestGrowthUnderAnUnmetRuleAsksOnceAfterAnEdit(t *testing.T) {
	rule := func(name string, count int, level api.Level) api.Rule {
		r := floodRule(name, level)
		r.Count = count
		return r
	}
	many, soaked := rule("many", 7, api.LevelWarning), wetSoil.rule("soaked")
	for name, edited := range map[string][]api.Rule{
		"another is added": {many, soaked},
		"its count":        {rule("many", 6, api.LevelWarning)},
		"its level":        {rule("many", 7, api.LevelAction)},
		"its name":         {rule("other", 7, api.LevelWarning)},
	} {
		for _, when := range []string{"before the edit", "after it", "on time"} {
			for level, asks := range map[float64]int{140: 0, 300: 1} {
				r := newRevisedRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
				steady := kPa{21: 100, 23: 100, 25: 0, 27: 0} // the silent ones may be meeting any of these rules
				var grown []*report.Report
				takeIf := func(now string) {
					if r.flows(20, steady); when == now {
						grown = r.nextReports(kPa{21: level, 23: 100, 25: 0, 27: 0})
					}
				}
				r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
				takeIf("before the edit")
				r.flows(20, steady)
				r.editRules(edited...)
				takeIf("after it")
				takeIf("on time")
				before, stood := r.dangerAsks(), r.sub.alarms.Latest(api.Danger).Newest()
				for _, rep := range grown {
					r.log(rep)
					if r.watchDanger(r.sub.view); when == "on time" && rep.Sensor == 21 && r.dangerAsks() != before+asks {
						t.Errorf("%s: at %v kPa it asks %d times at once", name, level, r.dangerAsks()-before)
					}
					if when != "on time" {
						r.flows(15, steady)
					}
				}
				r.flows(20, steady)
				open := r.sub.alarms.Latest(api.Danger)
				if r.dangerAsks() != before+asks || asks > 0 && open.Peak().Value != level {
					t.Errorf("%s, %s: at %v kPa it asks %d times, with the peak %v", name, when, level, r.dangerAsks()-before, open.Peak())
				}
				if now := open.Newest(); len(open.Standing) != 1 || now.Cause != stood.Cause || now.Level != stood.Level {
					t.Errorf("%s, %s: at %v kPa, %+v became %+v", name, when, level, stood, open.Standing)
				}
			}
		}
	}
}

// A boil at one end meets one rule. Another comes and goes in the middle, within one period, and meets only the second rule.
func TestASecondBoilThatMeetsAnotherRuleAsksOnceHoweverLate(t *testing.T) {
	long, sharp := floodRule("long", api.LevelWarning), floodRule("sharp", api.LevelWarning)
	long.Count, long.Over, sharp.Above = 20, api.Duration(time.Minute), new(110.0)
	other := sharp
	other.Count = 2
	for name, edited := range map[string][]api.Rule{"no edit": nil, "a rule is added": {long, sharp, wetSoil.rule("soaked")}, "its rule is edited": {long, other}} {
		for late := range 12 {
			c := newCrowd(t, nil)
			c.setRules(long, sharp)
			var middle []*report.Report
			for period := range 50 {
				var prompt []*report.Report
				for _, rep := range c.boils(func(_ int, x uint8) float64 { return map[uint8]float64{0: 100}[x/16] }) {
					if rep.X/16 == 8 && period == 20 {
						rep.Value, middle = roster.ValueOf(120), append(middle, rep)
					} else {
						prompt = append(prompt, rep)
					}
				}
				if period == 20+late {
					prompt = append(prompt, middle...)
				}
				if c.judges(prompt...); period == 21 && edited != nil {
					c.editRules(edited...)
				}
			}
			if asks := c.dangerAsks(); asks != 2 {
				t.Errorf("%s, %d periods late: it has asked %d times", name, late, asks)
			}
		}
	}
}

// The boil meets its rule at the east end of subregion 2. Sensor 31 stands in it too, across the border, where there is an alarm.
func TestOnlyAnAlarmOfItsKindTakesOverABoilsFarSide(t *testing.T) {
	high, low := &api.Peak{Kind: "pressure", Value: 95}, &api.Peak{Kind: "pressure", Value: 2, Low: true}
	for name, k := range map[string]struct {
		peak *api.Peak
		ends bool
		asks int
	}{
		"moisture":              {peak: &api.Peak{Kind: "moisture", Value: 99}, asks: 2},
		"a low pressure":        {peak: low, asks: 2},
		"a high one":            {peak: high, asks: 1},
		"a high one that ended": {peak: high, ends: true, asks: 2},
	} {
		for _, late := range []bool{false, true} {
			local := floodRule("local", api.LevelWarning)
			local.Count, local.Within = 4, 50
			r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{local} })
			next := func(beside float64) (arrive func()) {
				own := r.nextReports(kPa{21: 95, 23: 95, 25: 95})
				for _, rep := range own {
					rep.X = 254
				}
				other := readingOf(31, own[0].Period)
				other.X, other.Value = 1, roster.ValueOf(beside)
				return func() {
					r.log(own...)
					r.logIn(3, r.entries(other)...)
					r.watchDanger(r.sub.view)
				}
			}
			steady := func() {
				for range 20 {
					next(95)()
				}
			}
			nextDoor := func(step alarm.Step, m *alarm.Measure) {
				r.office.RecordEvent(r.layout.subregion(3).view, &alarm.Event{At: r.now(), Step: step, During: alarm.Span{From: r.now(), To: r.now()}, Measure: m,
					Finding: alarm.Finding{Kind: api.Danger, Cause: "theirs", Extent: alarm.DangerExtent(api.LevelWarning, k.peak)}})
			}
			steady()
			nextDoor(alarm.Raise, &alarm.Measure{Peak: k.peak})
			if steady(); k.ends {
				nextDoor(alarm.End, nil)
			}
			arrive := next(250)
			if late {
				steady()
			}
			arrive()
			if steady(); r.dangerAsks() != k.asks {
				t.Errorf("beside %s, late %v, it has asked %d times", name, late, r.dangerAsks())
			}
		}
	}
}

func TestGrowthUnderAnUnmetRuleAsksOnceWhileTheClockIsWrong(t *testing.T) {
	many := floodRule("many", api.LevelWarning)
	many.Count = 7
	for level, asks := range map[float64]int{140: 0, 300: 1} {
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
		steady := kPa{21: 100, 23: 100}
		r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
		r.flows(20, steady)
		before := r.dangerAsks()
		for period := range 30 {
			r.log(r.nextReports(kPa{21: map[bool]float64{true: level, false: 100}[period == 5], 23: 100})...)
			now := r.now()
			r.setClock(now, -time.Minute)
			r.watchDanger(r.sub.view)
			r.at(now)
		}
		if r.flows(20, steady); r.dangerAsks() != before+asks {
			t.Errorf("at %v kPa it asks %d times", level, r.dangerAsks()-before)
		}
	}
}

// Only two of the boil's three sensors go on at the east end of subregion 2, so its rule stands unmet. Sensor 31 reads across the border.
func TestLateGrowthAcrossABorderAsksOnceUnderAnUnmetRule(t *testing.T) {
	local := floodRule("local", api.LevelWarning)
	local.Count, local.Within = 7, 50
	for level, asks := range map[float64]int{120: 0, 250: 1} {
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{local} })
		next := func(ours kPa, beside float64) (arrive func()) {
			own := r.nextReports(ours)
			for _, rep := range own {
				rep.X = 254
			}
			other := readingOf(31, own[0].Period)
			other.X, other.Value = 1, roster.ValueOf(beside)
			return func() {
				r.log(own...)
				r.logIn(3, r.entries(other)...)
				r.watchDanger(r.sub.view)
			}
		}
		run := func(ours kPa, periods int) {
			for range periods {
				next(ours, 95)()
			}
		}
		unmet := kPa{21: 95, 23: 95}
		run(kPa{21: 95, 23: 95, 25: 95}, 5)
		run(unmet, 20)
		before, arrive := r.dangerAsks(), next(unmet, level)
		run(unmet, 20)
		arrive()
		if run(unmet, 20); before != 1 || r.dangerAsks() != before+asks {
			t.Errorf("at %v kPa it asks %d times, after %d", level, r.dangerAsks()-before, before)
		}
	}
}
