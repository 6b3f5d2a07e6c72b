package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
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
		for level, asks := range map[float64]int{110: 0, 130: 0, 260: 1} {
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
	many, soaked := rule("many", 8, api.LevelWarning), wetSoil.rule("soaked")
	for name, edited := range map[string][]api.Rule{
		"another is added": {many, soaked},
		"its count":        {rule("many", 7, api.LevelWarning)},
		"its level":        {rule("many", 8, api.LevelAction)},
		"its name":         {rule("other", 8, api.LevelWarning)},
	} {
		for level, asks := range map[float64]int{130: 0, 300: 1} {
			r := newRevisedRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
			steady := kPa{21: 100, 23: 100, 25: 100, 27: 0} // the silent one may be meeting any of these rules
			r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
			r.flows(20, steady)
			r.editRules(edited...)
			r.flows(20, steady)
			before, stood := r.dangerAsks(), r.sub.alarms.Latest(api.Danger).Newest()
			if r.flows(1, kPa{21: level, 23: level, 25: level, 27: 0}); r.dangerAsks() != before+asks {
				t.Errorf("%s: at %v kPa it asks %d times at once", name, level, r.dangerAsks()-before)
			}
			r.flows(20, steady)
			open := r.sub.alarms.Latest(api.Danger)
			if r.dangerAsks() != before+asks || open.Peak().Value != level {
				t.Errorf("%s: at %v kPa it asks %d times, with the peak %v", name, level, r.dangerAsks()-before, open.Peak())
			}
			if now := open.Newest(); len(open.Standing) != 1 || now.Cause != stood.Cause || now.Level != stood.Level {
				t.Errorf("%s: at %v kPa, %+v became %+v", name, level, stood, open.Standing)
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

func TestGrowthUnderAnUnmetRuleAsksOnceWhileTheClockIsWrong(t *testing.T) {
	many := floodRule("many", api.LevelWarning)
	many.Count = 7
	for level, asks := range map[float64]int{130: 0, 300: 1} {
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
		steady := kPa{21: 100, 23: 100, 25: 100}
		r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
		r.flows(20, steady)
		before := r.dangerAsks()
		for period := range 30 {
			r.log(r.nextReports(map[bool]kPa{true: {21: level, 23: level, 25: level}, false: steady}[period == 5])...)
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
