package watch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// water is some cells of subregion 2 that read so much for some periods.
type water struct {
	first, last roster.Period
	west, east  int
	kPa         float64
}

func (w water) overlays(o water) bool {
	return w.first <= o.last && o.first <= w.last && w.west <= o.east && o.west <= w.east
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

// asksWithPeak counts the asks of subregion 2's dangers whose peak is some value.
func (r *rig) asksWithPeak(value roster.Value) (asks int) {
	for _, e := range r.Sub.Alarms.Episodes() {
		for _, ev := range e.Events {
			if ev.Measure != nil && ev.Measure.Peak.Value == value.Float() && slices.ContainsFunc(e.Asks, func(a alarm.Ask) bool { return a.At == ev.At }) {
				asks++
			}
		}
	}
	return asks
}

// askedAbout reports whether an episode that lasted into some time has had a cell ask, of some class of danger and at some step or above.
func (r *rig) askedAbout(during alarm.Span, class string, place int, step cell.Step) bool {
	return slices.ContainsFunc(r.Sub.Alarms.Episodes(), func(e alarm.Episode) bool {
		return e.Lasted().Overlaps(during) && slices.ContainsFunc(e.Asks, func(a alarm.Ask) bool {
			asked, open := a.Cells.At(place)
			return open && asked >= step && slices.ContainsFunc(e.Events, func(ev *alarm.Event) bool { return ev.At == a.At && ev.Class == class })
		})
	})
}

// Each story has boils, floods and low pressures. Half of its readings are up to an hour late, and the process restarts and has its rules edited.
func TestEveryPlaceThatMeetsARuleHasAskedInRandomStories(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const first, last = 60, 220
			random := rand.New(rand.NewPCG(seed, 1))
			r := newRig(t, func(c *roster.Config) {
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
					rep := parttest.Reading(id, p)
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
				r.At(r.Plan.PeriodStart(p+1) - 1)
				for some := range slices.Chunk(arrives[p], 100) {
					r.Report(some...)
				}
				switch now := r.Now(); random.IntN(60) {
				case 0:
					r.stopAndStart()
					r.At(now)
				case 1:
					r.editRules(storyRules(random)...)
				}
				r.look()
			}

			j, all := r.briefed(), alarm.Span{From: r.Plan.PeriodStart(first), To: r.Plan.PeriodStart(last + 10)}
			afresh := j.begin(evaluation{subregion: 2}, danger.NewTallies(r.Plan, j.source()), 0, nil)
			j.rules.during(all.From, all.To, roster.Never, func(e *edition, _, from, to roster.Time) {
				for _, rule := range e.In(2) {
					spells, _ := rule.Spells(afresh.seen.Past(2, rule, rule.ScaleOf(r.Plan, e.In(2)), alarm.Span{From: from, To: to}))
					for _, spell := range spells {
						during := alarm.Span{From: spell.First, To: spell.Last}
						if j.unshown(j.stood(2, rule, during), 2, rule, &spell).Any() {
							t.Errorf("of %+v, the cells %q of rule %v in periods %d to %d have not asked", waters, spell.Cells, rule.Threshold, r.Plan.PeriodAt(spell.First), r.Plan.PeriodAt(spell.Last))
						}
					}
				}
			})
			// This owes nothing to the judge: the middle of a water that no other overlays has asked, and as a far worse one if it is.
			for _, w := range waters {
				during, class, step := alarm.Span{From: r.Plan.PeriodStart(w.first), To: r.Plan.PeriodStart(w.last + 5)}, "pressure above", cell.Step(max(0, (w.kPa-100)/70))
				if w.kPa < 50 {
					class = "pressure below"
				}
				if len(slices.DeleteFunc(slices.Clone(waters), func(o water) bool { return !w.overlays(o) })) == 1 &&
					!r.askedAbout(during, class, 1+r.Plan.CellOf(uint8((w.west+w.east)/2)), step) {
					t.Errorf("of %+v, nobody was asked about %+v", waters, w)
				}
			}
			before := r.dangerAsks()
			r.Ledger.List(ledger.Arrived, 2, first, last)
			if r.lookFor(2 * time.Minute); r.dangerAsks() != before {
				t.Errorf("judged once more, %+v ask %d more times", waters, r.dangerAsks()-before)
			}
		})
	}
}
