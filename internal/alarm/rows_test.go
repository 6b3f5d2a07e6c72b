package alarm

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
)

func TestADangerAsksForANewCellAStepOrALevelAndForNothingElse(t *testing.T) {
	r := newReplica()
	for i, step := range []struct {
		s     int
		level api.Level
		cells cell.Steps
		why   string
	}{
		{1, api.LevelWarning, "..0...", FirstWhy},
		{1, api.LevelWarning, "..0...", ""},
		{1, api.LevelWarning, "....0.", "It is new at km 0.8-0.9."},
		{1, api.LevelWarning, "..0...", ""},
		{3, api.LevelWarning, ".00...", "It is new at km 1.5-1.7."},
		{1, api.LevelWarning, "..1...", "It has grown at km 0.6-0.7."},
		{1, api.LevelAction, "..1...", "A graver rule is met at km 0.6-0.7."},
		{1, api.LevelAction, "", ""}, // it eases
		{1, api.LevelWarning, "..1.0.", ""},
		{1, api.LevelAction, "..0...", "A graver rule is met at km 0.6-0.7."},
		{1, api.LevelAction, "0.....", "It is new in subregion 1, at no one place."},
		{3, api.LevelWarning, "...010", "It is new at km 1.7-2."},
		{3, api.LevelWarning, "1.....", ""},
		{3, api.LevelWarning, "2.....", "It is new in subregion 3, at no one place."},
	} {
		if step.cells == "" {
			r.record(step.s, ceased(10*i, string(step.level)))
		} else {
			r.flood(10*i, step.s, step.level, step.cells)
		}
		if a := r.only(t); (a.Acknowledged == nil) != (step.why != "") || step.why != "" && (a.Why != step.why || a.Raised != secondsIn(10*i).Stamp()) {
			t.Errorf("step %d: %+v", i, a)
		}
		r.acknowledgeAll(t, 10*i+1)
	}
}

func TestABoilThatIsWorseThanItsFloodAsksAndStandsOut(t *testing.T) {
	r := newReplica()
	for s := range 3 {
		r.flood(0, s, api.LevelAction, ".00000")
	}
	r.acknowledgeAll(t, 1)
	r.record(1, *r.logs[1].Open()[0].Amendment(secondsIn(60), wet(60, 1, api.LevelAction, ".00200").Finding, nil))
	a := r.only(t)
	run := func(from, to float64, step int) api.CellRun {
		return api.CellRun{KM: api.KMRange{From: from, To: to}, Level: api.LevelAction, Step: step, Asks: step > 0}
	}
	if want := []api.CellRun{run(0, 0.7, 0), run(0.7, 0.8, 2), run(0.8, 1.5, 0)}; !reflect.DeepEqual(a.Cells, want) || a.Step != 2 || a.Acknowledged != nil {
		t.Errorf("%+v", a)
	}
	if a.Reason != "Pressure above 80 kPa, with a peak of 100.0 kPa. It is far worse at km 0.7-0.8 than around." || !strings.HasPrefix(a.Headline(), "danger (action) in subregions 0-2") {
		t.Errorf("it says\n%s\n%s", a.Headline(), a.Reason)
	}
}

func TestACellThatClosesUnseenGoesOnAsking(t *testing.T) {
	r := newReplica()
	r.flood(0, 1, api.LevelWarning, ".0....")
	r.acknowledgeAll(t, 1)
	r.flood(10, 2, api.LevelAction, ".....1")
	r.record(2, ceased(70, "action"))
	if a := r.only(t); a.Acknowledged != nil || a.Level != api.LevelWarning || a.Step != 0 || len(a.Cells) != 2 || a.Cells[1] != (api.CellRun{KM: api.KMRange{From: 1.4, To: 1.5}, Step: 1, Asks: true}) {
		t.Errorf("%+v", a)
	}
	if r.acknowledgeAll(t, 80); r.only(t).Acknowledged == nil || len(r.only(t).Cells) != 1 {
		t.Errorf("%+v", r.only(t))
	}
}

func TestRemindersFallDueTogetherAndOnlyOnce(t *testing.T) {
	r, twin := newReplica(), newReplica()
	r.flood(100, 1, api.LevelWarning, ".0....")
	r.flood(1500, 2, api.LevelWarning, ".0....")
	r.acknowledgeAll(t, 1501)
	var asked []int
	for second := 1502; second < 4000; second += 2 {
		r.meet(twin)
		for _, each := range []*replica{r, twin} {
			for _, s := range []int{1, 2} {
				if ev := each.logs[s].Open()[0].Reminder(secondsIn(second), LastReminder(secondsIn(second), secondsIn(0), 30*time.Minute)); ev != nil {
					each.record(s, *ev)
				}
			}
		}
		if a := r.only(t); a.Acknowledged == nil {
			if asked = append(asked, second); !strings.Contains(a.Why, "reminder") {
				t.Errorf("it says %q", a.Why)
			}
			r.acknowledgeAll(t, second+1)
		}
	}
	if !reflect.DeepEqual(asked, []int{1800, 3600}) {
		t.Errorf("it asks at %v s", asked)
	}
}

func TestACarriedBandWidensADangerOnlyWhileThatStandsOnIt(t *testing.T) {
	r := newReplica()
	narrow, whole := api.KMRange{From: 0.72, To: 0.74}, api.KMRange{From: 0.5, To: 0.999}
	for i, km := range []api.KMRange{narrow, whole, narrow} {
		ev := wet(100*i, 1, api.LevelWarning, map[bool]cell.Steps{true: "0.....", false: "...0.."}[km == whole])
		ev.KM, ev.Measure.Unplaced = km, km == whole
		r.record(1, ev)
		if r.acknowledgeAll(t, 100*i+1); *r.only(t).KM != km {
			t.Errorf("after record %d it is at km %v", i, r.only(t).KM)
		}
	}
	r.record(1, ceased(400, "warning"))
	if a := r.only(t); *a.KM != narrow || len(a.Cells) != 1 || a.Cells[0].Unplaced {
		t.Errorf("once closed: %+v", a)
	}
}

func TestALateCellAsksForItsOwnTimeAndClosesWhenSeen(t *testing.T) {
	r := newReplica()
	late := func(second, from int, cells cell.Steps) (open int) {
		ev := wet(second, 1, api.LevelWarning, cells)
		ev.Kind, ev.During = LateDanger, seconds(from, from+60)
		r.record(1, ev)
		for _, a := range r.alarms() {
			if a.Closed == nil && a.Late && a.During.From == secondsIn(from).Stamp() {
				open++
			}
		}
		r.acknowledgeAll(t, second+1)
		return open
	}
	if got := []int{late(9000, 0, ".0...."), late(9100, 60, ".0...."), late(9200, 30, "..0..."), late(9300, 5000, ".0....")}; !reflect.DeepEqual(got, []int{1, 0, 1, 1}) {
		t.Errorf("so many were open: %v", got)
	}
	if alarms := r.alarms(); len(alarms) != 3 || alarms[0].During.To != secondsIn(120).Stamp() || alarms[0].Closed == nil {
		t.Errorf("%+v", alarms)
	}
}
