package control

import (
	"fmt"
	"maps"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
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
		r.watcher.watchDanger(r.sub, 0)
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

// Sensors 21 and 29 are honest, and stand in water that rises from 100 kPa.
func TestAFloodThatGrowsByHalfAsksAgainWhateverAFewSensorsClaim(t *testing.T) {
	for name, lies := range map[string]kPa{
		"nobody lies":              {},
		"one is far out of reach":  {23: 3000},
		"one is just out of reach": {23: 149},
		"three agree":              {23: 3000, 25: 3000, 27: 3000},
		"three make steps":         {23: 145, 25: 210, 27: 310},
	} {
		for _, once := range []bool{false, true} {
			for _, late := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, once %v, late %v", name, once, late), func(t *testing.T) {
					r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{floodRule("high", api.LevelWarning)} })
					water := func(level float64, lying bool) kPa {
						values := kPa{21: level, 29: level}
						for id, lie := range lies {
							if lying {
								values[id] = lie
							}
						}
						return values
					}
					r.flows(1, water(100, true))
					r.flows(20, water(100, !once))
					r.flows(20, water(140, !once))
					if asks := r.dangerAsks(); asks != 1 {
						t.Fatalf("before it has grown by half, it has asked %d times", asks)
					}
					if late {
						var backlog []*report.Report
						for range 3 {
							backlog = append(backlog, r.nextReports(water(155, !once))...)
						}
						r.flows(20, water(100, !once))
						r.log(backlog...)
						r.flows(20, water(100, !once))
					} else {
						r.flows(20, water(155, !once))
					}
					if asks := r.dangerAsks(); asks != 2 {
						t.Errorf("once it has, it has asked %d times", asks)
					}
				})
			}
		}
	}
}

func TestKnownIssueFourSensorsPutAFloodsGrowthOutOfReach(t *testing.T) {
	r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{floodRule("high", api.LevelWarning)} })
	r.flows(3, kPa{21: 100, 23: 3000, 25: 3000, 27: 3000, 29: 3000})
	found := ""
	if r.flows(20, kPa{21: 200}); r.dangerAsks() == 1 {
		found = "from 100 to 200 kPa, it does not ask again"
	}
	known.Issue(t, found)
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
	if r.flows(3, kPa{20: 99, 21: 130}); r.dangerAsks() != before+1 {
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
		r.flows(20, kPa{21: 100, 23: 100})
		before := r.dangerAsks()
		if r.flows(20, kPa{21: 200, 23: 100}); r.dangerAsks() != before+1 {
			t.Errorf("%s, from 100 to 200 kPa, it asks %d times", name, r.dangerAsks()-before)
		}
	}
}

func TestADangerThatStandsUnmetAsksWhenItGrowsBehindADeadNode(t *testing.T) {
	many := floodRule("many", api.LevelWarning)
	many.Count = 7
	r := newRig(t, func(c *roster.Config) { c.Reach, c.Danger = 0, []api.Rule{many} })
	r.flows(3, kPa{21: 100, 23: 100, 25: 100, 27: 100})
	r.flows(20, kPa{21: 100, 23: 100})
	before := r.dangerAsks()
	for range 3 {
		r.log(r.nextReports(kPa{21: 200, 23: 100})...)
		r.primary.down = true
		r.watcher.watchDanger(r.sub, 0)
	}
	if r.dangerAsks() != before+1 {
		t.Errorf("from 100 to 200 kPa, it asks %d times", r.dangerAsks()-before)
	}
}
