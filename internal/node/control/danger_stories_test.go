package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// water is some cells of subregion 2 that read so much for some periods.
type water struct {
	first, last roster.Period
	west, east  int
	kPa         float64
}

// touches reports whether two waters are close enough, in time and in place, to pass for one.
func (w water) touches(o water) bool {
	const periods, cells = 8, 52
	return (w.kPa > 50) == (o.kPa > 50) && w.first <= o.last+periods && o.first <= w.last+periods && w.west <= o.east+cells && o.west <= w.east+cells
}

// storyRules are lists between which an operator edits. Under each, every water meets a rule.
func storyRules(random *rand.Rand) []api.Rule {
	level := func() api.Level { return []api.Level{api.LevelWarning, api.LevelAction}[random.IntN(2)] }
	name := func(i int) string { return fmt.Sprint(random.IntN(2), "-", i) }
	return []api.Rule{
		{Name: name(0), Threshold: api.Threshold{Level: level(), Above: new(85.0 + 5*float64(random.IntN(2))), Count: 6 + random.IntN(3), Share: 0.25, Within: 50}},
		{Name: name(1), Threshold: api.Threshold{Level: level(), Above: new(90.0), Count: 20, Share: 0.3, Over: api.Duration(time.Minute)}},
		{Name: name(2), Threshold: api.Threshold{Level: level(), Below: new(20.0), Count: 5 + random.IntN(3)}},
		{Name: name(3), Threshold: api.Threshold{Level: level(), Rise: new(15.0)}},
	}[:3+random.IntN(2)]
}

// asksShown returns all that subregion 2's dangers have called for attention to.
func (r *rig) asksShown() (all []danger.Ask) {
	for _, e := range r.sub.alarms.Episodes() {
		for _, a := range e.Asks {
			all = append(all, a.Shows...)
		}
	}
	return all
}

// Each story has boils, floods and low pressures. Half of its readings are up to an hour late, and the process restarts and has its rules edited.
func TestRandomStoriesLeaveNothingUncovered(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const first, last = 60, 220
			random := rand.New(rand.NewPCG(seed, 1))
			r := newRevisedRig(t, func(c *roster.Config) {
				c.Period, c.Reach, c.Sensors, c.Danger = 30*time.Second, 0, []int{2, 2, 100, 2, 2}, storyRules(random)
			})
			var waters []water
			for range 3 + random.IntN(5) {
				w := water{first: first + roster.Period(random.IntN(last-first-20)), west: random.IntN(226), kPa: []float64{10, 100, 110, 170, 300}[random.IntN(5)]}
				if w.last, w.east = min(last, w.first+6+roster.Period(random.IntN(1<<random.IntN(8)))), w.west+30; random.IntN(4) == 0 {
					w.west, w.east = 0, 255
				}
				waters = append(waters, w)
			}
			sensors := slices.DeleteFunc(slices.Clone(r.Plan.Members(2)[:100]), func(id roster.SensorID) bool { return r.Plan.Kind(id) != roster.Pressure })
			arrives, delays := map[roster.Period][]*report.Report{}, map[[2]int]int{}
			for p := roster.Period(first); p < last+160; p++ {
				for i, id := range sensors {
					rep := readingOf(id, p)
					rep.Subregion, rep.X, rep.Value = 2, uint8(i*255/len(sensors)), roster.ValueOf(50)
					for _, w := range waters {
						if w.first <= p && p <= w.last && w.west <= int(rep.X) && int(rep.X) <= w.east {
							rep.Value = roster.ValueOf(w.kPa * (1 + random.Float64()/10))
						}
					}
					piece := [2]int{int(p) / 7, i / 13}
					if _, drawn := delays[piece]; !drawn && p <= last {
						delays[piece] = random.IntN(2) * random.IntN(120)
					}
					arrives[p+roster.Period(delays[piece])] = append(arrives[p+roster.Period(delays[piece])], rep)
				}
				r.at(r.Plan.PeriodStart(p+1) - 1)
				for some := range slices.Chunk(arrives[p], 100) {
					r.log(some...)
				}
				switch now := r.now(); random.IntN(60) {
				case 0:
					r.stopAndStart()
					r.at(now)
				case 1:
					r.editRules(storyRules(random)...)
				}
				r.look()
			}

			o, all := &r.dangerMonitor, alarm.Span{From: r.Plan.PeriodStart(first), To: r.Plan.PeriodStart(last + 10)}
			o.rules.during(all.From, all.To, roster.Never, func(e *edition, _, from, to roster.Time) {
				for _, rule := range e.In(2) {
					if asks, _ := rule.Uncovered(o.caseOf(evaluation{subregion: 2, seen: o.evidenceOf(2)}, e, rule, all), from, to); asks != nil {
						t.Errorf("of %+v, this is left: %+v", waters, asks)
					}
				}
			})
			// This owes nothing to the rule for asking: a water that stands apart from all that began before it has an ask of its own.
			for _, w := range waters {
				during := alarm.Span{From: r.Plan.PeriodStart(w.first), To: r.Plan.PeriodStart(w.last + 5)}
				if len(slices.DeleteFunc(slices.Clone(waters), func(o water) bool {
					return !w.touches(o) && !w.touches(water{o.first, o.last, o.west, o.east, w.kPa}) // the other kind may have drowned it out
				})) == 1 && !slices.ContainsFunc(r.asksShown(), func(a danger.Ask) bool {
					return during.Has(a.At) && (a.Rule.Below != nil) == (w.kPa < 50) && a.Strips>>((w.west+w.east)/2*20/256)&1 != 0
				}) {
					t.Errorf("of %+v, nobody was asked about %+v", waters, w)
				}
			}
			before := r.dangerAsks()
			r.ledger.List(ledger.Arrived, 2, first, last)
			if r.lookFor(2 * time.Minute); r.dangerAsks() != before {
				t.Errorf("judged once more, %+v ask %d more times", waters, r.dangerAsks()-before)
			}
		})
	}
}

func TestADangerThatStandsRemindsAndSaysSo(t *testing.T) {
	for remind, asks := range map[time.Duration]int{0: 3, 10 * time.Minute: 7, 24 * time.Hour: 1} {
		r := newRig(t, func(c *roster.Config) {
			c.Reach, c.Remind, c.Danger = 0, remind, []api.Rule{floodRule("high", api.LevelWarning)}
		})
		r.flows(int(65*time.Minute/r.Plan.Period), kPa{21: 100})
		if a := alarm.Group(r.sub.alarms.Episodes())[0]; r.dangerAsks() != asks || strings.Contains(a.Reason, "reminder") != (asks > 1) || a.Why == "" {
			t.Errorf("every %v, it asks %d times: %+v", remind, r.dangerAsks(), a)
		}
	}
}

// The flood reaches a further subregion every five minutes.
func TestTheSubregionsOfOneFloodRemindTogether(t *testing.T) {
	r := newFloodRig(t)
	began := r.now()
	for r.now().Sub(began) < 100*time.Minute {
		r.water([]roster.SensorID{1, 11, 21, 31, 41}[:min(5, 1+r.now().Sub(began)/(5*time.Minute))]...)
		for range 2 {
			for _, sub := range r.layout.ownedSubregions() {
				r.watcher.watchDanger(sub, 0)
			}
		}
	}
	var asked []time.Duration
	for _, n := range alarm.Incidents(r.Episodes())[0].Notices("") {
		if n.Event == api.Grew {
			asked = append(asked, roster.TimeOf(n.Alarm.Raised.UTC()).Sub(began).Round(time.Minute))
		}
	}
	if len(asked) > 4 || len(asked) < 3 || asked[0] != 30*time.Minute {
		t.Errorf("it reminds after %v", asked)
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
			r.at(r.Plan.PeriodStart(week + hour))
			hours := rand.New(rand.NewPCG(1, 2)).Perm(week / hour)
			order(hours)
			for _, h := range hours {
				for p := roster.Period(h * hour); p < roster.Period(h*hour+hour); p++ {
					var reports []*report.Report
					for id := roster.SensorID(21); id < 30; id += 2 {
						rep := readingOf(id, p)
						if slices.ContainsFunc(spells, func(s [2]roster.Period) bool { return s[0] <= p && p < s[1] }) {
							rep.Value = 1000
						}
						reports = append(reports, rep)
					}
					r.log(reports...)
				}
				r.after(time.Second)
				r.look()
			}
			if _, _, listed := r.ledger.Listed(ledger.Arrived, 2, 0, week); !listed {
				t.Fatal("a week was judged as fast as it came")
			}
			// One is too late for a look at the present.
			r.logReadings(r.Plan.PeriodAt(r.now())-3, 20, 21)
			if r.lookFor(restEach); !slices.ContainsFunc(r.asksShown(), func(a danger.Ask) bool { return a.Rule.Below != nil }) {
				t.Error("a reading that is a little late waits for the backlog")
			}
			r.logReadings(r.Plan.LastDue(21, r.now()), 1000, 21)
			if r.look(); r.standing("high") == nil {
				t.Error("a fresh reading waits for the backlog")
			}
			for range 20 * 60 {
				r.after(time.Second)
				r.watcher.watchDanger(r.sub, 0)
			}
			var got [][2]roster.Period
			for _, e := range r.sub.alarms.Episodes() {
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

func TestBacklogsShareABudgetAndNoneStarves(t *testing.T) {
	for _, waiting := range []int{1, 7, 10, 11, 200} {
		o := dangerMonitor{reviews: make([]review, 200)}
		for s := range waiting {
			o.reviews[s*(200/waiting)].waiting = 1
		}
		served := map[int]bool{}
		for turn := range 20 {
			looks := 0
			for s := range o.reviews {
				if o.reviews[s].waiting != 0 && o.rationed(s, turn) {
					looks, served[s] = looks+1, true
				}
			}
			if looks > rationsEachTurn {
				t.Errorf("%d backlogs take %d rations in a turn", waiting, looks)
			}
		}
		if len(served) != waiting {
			t.Errorf("of %d backlogs, %d have had a look in twenty turns", waiting, len(served))
		}
	}
}

// BenchmarkJudging has 100 pressure sensors under the default rules. A second's look is at the present, and a backlog's at ten minutes.
func BenchmarkJudging(b *testing.B) {
	for name, kPa := range map[string]float64{"calm": 50, "flood": 110} {
		c := roster.DefaultConfig(1.8e18, 5)
		c.Reach = 0
		plan, _ := roster.NewPlan(c)
		r := &rig{signers: map[int]keys.Storage{}}
		r.open(Options{Plan: plan, Authority: keys.Authority{Secret: keys.Secret{1}}, Disk: disk.NewMemory(), Out: r})
		crowd := &crowd{rig: r, sensors: slices.DeleteFunc(slices.Clone(plan.Members(2)[:200]), func(id roster.SensorID) bool { return plan.Kind(id) != roster.Pressure })}
		for period := range 230 {
			crowd.judges(crowd.boils(func(i int, _ uint8) float64 { return 30 + (kPa-30)*float64((i+period)%5)/3 })...)
		}
		b.Run(name+"/second", func(b *testing.B) {
			for turn := 0; b.Loop(); turn++ {
				r.watcher.watchDanger(r.sub, turn)
			}
		})
		b.Run(name+"/backlog", func(b *testing.B) {
			for b.Loop() {
				r.dangerMonitor.rejudge(evaluation{subregion: 2, now: r.now(), date: r.now(), present: r.now()}, ledger.Arrived, 160, 179)
			}
		})
	}
}
