package watch

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

func TestADangerIsNotEndedWhereFewSensorsAreLeft(t *testing.T) {
	r := newFloodRig(t)
	for range 6 {
		r.After(r.Plan.Period)
	}
	r.Report(parttest.Reading(21, 70))
	j := r.briefed()
	l := evaluation{subregion: 2, now: r.Now(), present: r.Plan.PeriodStart(71).Add(r.Plan.Lag)}
	if j.ceased(j.begin(l, j.tallies, 0, nil), j.rules.current().In(2)[0], api.KMRange{From: 1, To: 1.5}, 0) {
		t.Error("one calm reading of the usual ten ends it")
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
		j := r.briefed()
		l := evaluation{subregion: 2, now: r.Now(), present: r.Plan.TimeOf(parttest.Reading(21, 58).Slot).Add(r.Plan.Period/2 + r.Plan.Lag)}
		if r.watcher.Rules().Applied == nil || j.ceased(j.begin(l, j.tallies, 0, nil), j.rules.current().In(2)[0], api.KMRange{From: 1, To: 1.01}, 0) == witnessed {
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
