package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// kPa gives what some sensors read. The others read 83.4, and one that is given 0 sends nothing.
type kPa map[roster.SensorID]float64

// nextReports passes to the end of the next period, and returns subregion 2's reports of it.
func (r *rig) nextReports(values kPa) (reports []*report.Report) {
	p := roster.Period(r.now().Add(1).Sub(r.Plan.Start) / r.Plan.Period)
	r.at(r.Plan.PeriodStart(p+1) - 1)
	for id := roster.SensorID(20); id < 30; id++ {
		rep := readingOf(id, p)
		value, given := values[id]
		if given {
			rep.Value = roster.ValueOf(value)
		}
		if !given || value != 0 {
			reports = append(reports, rep)
		}
	}
	return reports
}

// flows has subregion 2 read so for some periods, and judges each.
func (r *rig) flows(periods int, values kPa) {
	for range periods {
		r.log(r.nextReports(values)...)
		r.watchDanger(r.sub.view)
	}
}

// dangerAsks counts the calls for attention that subregion 2's dangers have made, on time or late.
func (r *rig) dangerAsks() (asks int) {
	for _, e := range r.sub.alarms.Episodes() {
		if e.Kind == api.Danger || e.Kind == alarm.LateDanger {
			asks += len(e.Asks)
		}
	}
	return asks
}

// asksAsAFloodGrows counts the further asks of a flood that has three honest sensors in its cell, as they go from 100 kPa to some level.
func asksAsAFloodGrows(t *testing.T, level float64, late bool, lies ...float64) int {
	c := newCrowd(t, lies)
	water := func(kPa float64) []*report.Report {
		reports := c.next(0, kPa)
		for _, rep := range reports[len(lies):][:3] {
			rep.Value = roster.ValueOf(kPa)
		}
		return reports
	}
	stands := func(kPa float64) {
		for range 20 {
			c.judges(water(kPa)...)
		}
	}
	stands(100)
	before := c.dangerAsks()
	if late {
		backlog := water(level)
		stands(100)
		c.judges(backlog...)
		stands(100)
	} else {
		stands(level)
	}
	return c.dangerAsks() - before
}

func TestAFloodAsksOnceForEachStepWhateverTwoSensorsClaim(t *testing.T) {
	for _, lies := range [][]float64{nil, {3000}, {134}, {3000, 3000}, {140, 210}} {
		for level, want := range map[float64]int{134: 0, 135: 1, 240: 1} {
			for _, late := range []bool{false, true} {
				if asks := asksAsAFloodGrows(t, level, late, lies...); asks != want {
					t.Errorf("beside %v, late %v: at %v kPa it asks %d times", lies, late, level, asks)
				}
			}
		}
	}
}

func TestKnownIssueThreeLiarsInACellHideItsGrowthUntilTheReminder(t *testing.T) {
	known.IssueIf(t, asksAsAFloodGrows(t, 200, false, 3000, 3000, 3000) == 0, "a flood has grown from 100 to 200 kPa, and nobody is asked again")
}

// crowd is a subregion of 100 pressure sensors, in which some lie and the water lifts some others.
type crowd struct {
	*rig
	sensors []roster.SensorID
	lies    []float64
}

func newCrowd(t *testing.T, lies []float64, more ...api.Rule) *crowd {
	c := &crowd{lies: lies, rig: newRevisedRig(t, func(c *roster.Config) {
		c.Reach, c.Sensors, c.Danger = 0, slices.Repeat([]int{200}, 5), append([]api.Rule{floodRule("high", api.LevelWarning)}, more...)
		c.Remind = 24 * time.Hour // no reminder may pass for an ask about growth
	})}
	c.sensors = slices.DeleteFunc(slices.Clone(c.Plan.Members(2)[:200]), func(id roster.SensorID) bool { return c.Plan.Kind(id) != roster.Pressure })
	return c
}

// next returns the next period's reports, in which the honest sensor of some number reads so much.
func (c *crowd) next(wet int, level float64) (reports []*report.Report) {
	p := roster.Period(c.now().Add(1).Sub(c.Plan.Start) / c.Plan.Period)
	c.at(c.Plan.PeriodStart(p+1) - 1)
	for i, id := range c.sensors {
		rep := readingOf(id, p)
		if rep.Subregion = 2; i < len(c.lies) {
			rep.Value = roster.ValueOf(c.lies[i])
		} else if i == len(c.lies)+wet%(len(c.sensors)-len(c.lies)) {
			rep.Value = roster.ValueOf(level)
		}
		reports = append(reports, rep)
	}
	return reports
}

func (c *crowd) stands(periods, wet int, level float64) {
	for range periods {
		c.log(c.next(wet, level)...)
		c.watchDanger(c.sub.view)
	}
}

func TestWetSoilPutsNoPressureOutOfReach(t *testing.T) {
	soaked := floodRule("soaked", api.LevelWarning)
	soaked.Kind = "moisture"
	flood := floodRule("flood", api.LevelWarning)
	flood.Above = new(50.0)
	r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{flood, soaked} })
	r.flows(3, kPa{})
	r.flows(3, kPa{20: 99})
	before := r.dangerAsks()
	if r.flows(3, kPa{20: 99, 21: 130, 23: 130, 25: 130}); r.dangerAsks() != before+1 {
		t.Errorf("from 83 to 130 kPa, it asks %d times", r.dangerAsks()-before)
	}
}

func TestAnAskAboutAnotherMeasureMakesNoSteadyPressureAskAgain(t *testing.T) {
	soaked, low := floodRule("soaked", api.LevelWarning), floodRule("low", api.LevelWarning)
	soaked.Kind = "moisture"
	low.Above, low.Below = nil, new(10.0)
	for name, values := range map[string]kPa{"moisture": {21: 200, 20: 99}, "a low pressure": {21: 200, 23: 2}} {
		r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{floodRule("high", api.LevelWarning), soaked, low} })
		r.flows(3, kPa{21: 200})
		if r.flows(20, values); r.dangerAsks() != 2 {
			t.Errorf("with %s it has asked %d times", name, r.dangerAsks())
		}
	}
}

func TestADangerThatStandsUnmetAsksOnceWhenItGrows(t *testing.T) {
	many, soaked := floodRule("many", api.LevelWarning), floodRule("soaked", api.LevelWarning)
	many.Count, soaked.Kind = 7, "moisture"
	for name, other := range map[string]kPa{"alone": {}, "beside wet soil": {20: 99}, "after a huge value": {29: 3000}} {
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many, soaked} })
		boil := kPa{21: 100, 23: 100, 25: 100, 27: 100}
		maps.Copy(boil, other)
		r.flows(3, boil)
		r.flows(20, kPa{21: 100, 23: 100, 25: 100})
		before := r.dangerAsks()
		if r.flows(20, kPa{21: 200, 23: 200, 25: 200}); r.dangerAsks() != before+1 {
			t.Errorf("%s, from 100 to 200 kPa, it asks %d times", name, r.dangerAsks()-before)
		}
	}
}

func TestADangerThatStandsUnmetAsksWhenItGrowsBehindADeadNode(t *testing.T) {
	many := floodRule("many", api.LevelWarning)
	many.Count = 7
	r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
	r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
	r.flows(20, kPa{21: 100, 23: 100, 25: 100})
	before := r.dangerAsks()
	for range 3 {
		r.log(r.nextReports(kPa{21: 200, 23: 200, 25: 200})...)
		r.primary.down = true
		r.watchDanger(r.sub.view)
	}
	if r.dangerAsks() != before+1 {
		t.Errorf("from 100 to 200 kPa, it asks %d times", r.dangerAsks()-before)
	}
}

// The boil meets its rule at the east end of subregion 2, and one sensor in 3 stands in it too.
func TestABoilOnABorderHasThePeakOfItsSmallerSide(t *testing.T) {
	for name, k := range map[string]struct {
		cell uint8
		late bool
		peak float64
	}{"on time": {1, false, 250}, "late": {1, true, 250}, "far from it": {200, false, 95}} {
		local := floodRule("local", api.LevelWarning)
		local.Count, local.Within = 4, 50
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{local} })
		next := func(beside float64) (own []*report.Report, other *report.Report) {
			own = r.nextReports(kPa{21: 95, 23: 95, 25: 95})
			for _, rep := range own {
				rep.X = 254
			}
			other = readingOf(31, own[0].Period)
			other.X, other.Value = k.cell, roster.ValueOf(beside)
			return own, other
		}
		log := func(own []*report.Report, other *report.Report) {
			r.log(own...)
			r.logIn(3, r.entries(other)...)
			r.watchDanger(r.sub.view)
		}
		steady := func() {
			for range 20 {
				log(next(95))
			}
		}
		steady()
		own, other := next(250)
		if k.late {
			steady()
		}
		log(own, other)
		steady()
		if peak := alarm.Incident(r.sub.alarms.Episodes()).Peak(); r.dangerAsks() != 1 || peak.Value != k.peak || k.peak == 250 && peak.Subregion != 3 {
			t.Errorf("%s: it has asked %d times, and the peak is %+v", name, r.dangerAsks(), peak)
		}
	}
}

// Two boils lie at the ends of subregion 2. A third comes and goes half way between, and its readings are late.
func TestALateBoilBetweenTwoThatWereAskedAboutAsks(t *testing.T) {
	for _, allLate := range []bool{false, true} {
		c := newCrowd(t, nil)
		var ends, middle []*report.Report
		for period := range 40 {
			var prompt []*report.Report
			for i, rep := range c.next(0, 83) {
				to := &prompt
				if rep.X = uint8(i * 255 / len(c.sensors)); rep.X < 16 || rep.X > 240 {
					if rep.Value = roster.ValueOf(100); allLate {
						to = &ends
					}
				} else if rep.X/16 == 8 && period/4 == 5 {
					rep.Value, to = roster.ValueOf(100), &middle
				}
				*to = append(*to, rep)
			}
			c.log(prompt...)
			c.watchDanger(c.sub.view)
		}
		arrive := func(backlog []*report.Report) int {
			for some := range slices.Chunk(backlog, 100) {
				c.log(some...)
			}
			c.stands(20, 0, 83)
			return c.dangerAsks()
		}
		if before, after := arrive(ends), arrive(middle); before == 0 || after != before+1 {
			t.Errorf("all late %v: it asks %d times for the ends, and %d times in all", allLate, before, after)
		}
	}
}

// A boil lies at one end of subregion 2. Another comes and goes in the middle, within one period.
func TestASecondBoilAsksOnceHoweverLateItsReadingsAre(t *testing.T) {
	for late := range 12 {
		c := newCrowd(t, nil)
		var middle []*report.Report
		for period := range 50 {
			var prompt []*report.Report
			for i, rep := range c.next(0, 83) {
				to := &prompt
				if rep.X = uint8(i * 255 / len(c.sensors)); rep.X < 16 {
					rep.Value = roster.ValueOf(100)
				} else if rep.X/16 == 8 && period == 20 {
					rep.Value, to = roster.ValueOf(100), &middle
				}
				*to = append(*to, rep)
			}
			if period == 20+late {
				prompt = append(prompt, middle...)
			}
			c.log(prompt...)
			c.watchDanger(c.sub.view)
		}
		if asks := c.dangerAsks(); asks != 2 {
			t.Errorf("%d periods late, it has asked %d times", late, asks)
		}
	}
}

func TestADangerThatStandsUnmetAsksOnceWhenABacklogShowsGrowth(t *testing.T) {
	many := floodRule("many", api.LevelWarning)
	many.Count = 7
	unmet := kPa{21: 100, 23: 100, 25: 100}
	for level, asks := range map[float64]int{130: 0, 300: 1} {
		r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
		r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
		r.flows(20, unmet)
		before, backlog := r.dangerAsks(), r.nextReports(kPa{21: level, 23: level, 25: level})
		r.flows(15, unmet)
		r.log(backlog...)
		r.flows(15, unmet)
		if peak := alarm.Incident(r.sub.alarms.Episodes()).Peak(); r.dangerAsks() != before+asks || asks > 0 && peak.Value != level {
			t.Errorf("at %v kPa it asks %d times, with the peak %v", level, r.dangerAsks()-before, peak)
		}
	}
}

func TestALowPressureAsksAgainAsItFalls(t *testing.T) {
	low := floodRule("low", api.LevelWarning)
	low.Above, low.Below = nil, new(20.0)
	r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{low} })
	for _, step := range []struct {
		level float64
		asks  int
	}{{19, 1}, {12, 1}, {4, 2}} {
		if r.flows(20, kPa{21: step.level, 23: step.level, 25: step.level}); r.dangerAsks() != step.asks {
			t.Errorf("at %v kPa it has asked %d times", step.level, r.dangerAsks())
		}
	}
}

// asksAsItsSmallerSideGrows has a boil with four sensors at the east end of subregion 2, and three across the border, which rise.
// Its rule needs so many readings, and a window has two of each sensor.
func asksAsItsSmallerSideGrows(t *testing.T, count int) int {
	local := floodRule("local", api.LevelWarning)
	local.Count, local.Within = count, 50
	r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{local} })
	flows := func(beside float64) {
		for range 20 {
			own := r.nextReports(kPa{21: 95, 23: 95, 25: 95, 27: 95})
			for _, rep := range own {
				rep.X = 254
			}
			r.log(own...)
			for _, id := range []roster.SensorID{31, 33, 35} {
				other := readingOf(id, own[0].Period)
				other.X, other.Value = 1, roster.ValueOf(beside)
				r.logIn(3, r.entries(other)...)
			}
			r.watchDanger(r.sub.view)
			r.watchDanger(r.layout.subregion(3).view)
		}
	}
	asks := func() (all int) {
		for _, e := range r.Episodes() {
			all += len(e.Asks)
		}
		return all
	}
	flows(95)
	before := asks()
	if before == 0 {
		t.Fatal("the boil has no alarm")
	}
	flows(250)
	return asks() - before
}

func TestABoilOnABorderAsksWhenItGrowsOnItsSmallerSide(t *testing.T) {
	for name, count := range map[string]int{"that side has an alarm": 9, "it has none": 13} {
		if asks := asksAsItsSmallerSideGrows(t, count); asks != 1 {
			t.Errorf("if %s, it asks %d times", name, asks)
		}
	}
}
