package watch

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

func TestADangerIsNotEndedWhereFewSensorsAreLeft(t *testing.T) {
	r := newFloodRig(t)
	for range 6 {
		r.After(r.Plan.Period)
	}
	r.Report(parttest.Reading(21, 70))
	o := &r.watcher.danger
	o.rules.follow()
	l := evaluation{subregion: 2, now: r.Now(), present: r.Plan.PeriodStart(71).Add(r.Plan.Lag)}
	if o.ceased(l, o.rules.current().In(2)[0], api.KMRange{From: 1, To: 1.5}, 0) {
		t.Error("one calm reading of the usual ten ends it")
	}
}

// BenchmarkJudging has 100 pressure sensors under the default rules. A second's look is at the present, and a backlog's at ten minutes.
func BenchmarkJudging(b *testing.B) {
	for name, kPa := range map[string]float64{"calm": 50, "flood": 110} {
		r := newRig(b, func(c *roster.Config) { c.Period, c.Reach, c.Sensors = 30*time.Second, 0, slices.Repeat([]int{200}, 5) })
		sensors := slices.DeleteFunc(slices.Clone(r.Plan.Members(2)[:200]), func(id roster.SensorID) bool { return r.Plan.Kind(id) != roster.Pressure })
		for p := roster.Period(60); p < 290; p++ {
			var reports []*report.Report
			for i, id := range sensors {
				rep := parttest.Reading(id, p)
				rep.Subregion, rep.X, rep.Value = 2, uint8(i*255/len(sensors)), roster.ValueOf(30+(kPa-30)*float64((i+int(p))%5)/3)
				reports = append(reports, rep)
			}
			r.At(r.Plan.PeriodStart(p+1) - 1)
			r.Report(reports...)
			r.watchDanger(r.Sub)
		}
		b.Run(name+"/second", func(b *testing.B) {
			for turn := 0; b.Loop(); turn++ {
				r.watcher.WatchDanger(r.Sub, turn)
			}
		})
		b.Run(name+"/backlog", func(b *testing.B) {
			for b.Loop() {
				o := &r.watcher.danger
				o.looking = o.beginLook(o.complete(evaluation{subregion: 2, now: r.Now(), date: r.Now()}), ledger.Arrived, 160, 179)
				o.prepare(o.looking, r)()
				parttest.Finish(r.watcher.JudgePast)
			}
		})
	}
}

func TestAPlaceIsWatchedOnlyByAReadingThatSaysWhereItWasTaken(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		r := newRig(t)
		brief := floodRule("brief", api.LevelWarning)
		brief.Over = api.Duration(r.Plan.Period / 5)
		r.setRules(brief)
		for id := roster.SensorID(20); id < 30; id++ {
			rep := parttest.Reading(id, 58)
			if id != 21 {
				rep.X = 255
			} else if witnessed {
				rep = r.Telling(rep, 59)
			}
			r.Report(rep)
			if id != 21 {
				for _, rep.Period = range []roster.Period{57, 59} {
					r.Report(rep)
				}
			}
		}
		o := &r.watcher.danger
		o.rules.follow()
		l := evaluation{subregion: 2, now: r.Now(), present: r.Plan.TimeOf(parttest.Reading(21, 58).Slot).Add(r.Plan.Period/2 + r.Plan.Lag)}
		if r.watcher.Rules().Applied == nil || o.ceased(l, o.rules.current().In(2)[0], api.KMRange{From: 1, To: 1.01}, 0) == witnessed {
			t.Errorf("witnessed %v, under the rules %+v", witnessed, r.watcher.Rules())
		}
	}
}

func TestTheRulesShownAreTheNewestThatFit(t *testing.T) {
	r := newRig(t)
	r.setRules(floodRule("high", api.LevelWarning))
	if rules := r.watcher.Rules(); len(rules.Rules) != 1 || rules.Rules[0].Name != "high" {
		t.Errorf("they are %+v", rules)
	}
	r.watcher.danger.rules.revisions = newRig(t).Revisions
	if rules := r.watcher.Rules(); rules.Applied != nil || len(rules.Rules) != len(danger.Defaults(r.Plan)) {
		t.Errorf("with no revision of them, they are %+v", rules)
	}
}
