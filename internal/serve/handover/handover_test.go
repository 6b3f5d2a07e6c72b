package handover

import (
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const minute = 60_000

// night is an hour of one complete step, and an alarm with the given history.
func night(t *testing.T, history ...api.Stage) *Shift {
	config := roster.DefaultConfig(0, 20)
	config.Stretches = api.Stretches{{Name: "Pump house", Subregions: api.Span(12, 13)}}
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	s := &Shift{Plan: plan, Subregions: api.Span(0, 19), Window: api.Window{From: 60 * minute, To: 120 * minute}, Alarms: new(api.Alarms), Actions: new(api.Actions), Rules: new(api.Rules),
		Series: &api.Series{Query: api.Question{Kind: "pressure"}, From: 60 * minute, To: 120 * minute, Subregions: []api.Trend{{Steps: []api.Step{{From: 60 * minute, To: 120 * minute, Label: api.Complete}}}}}}
	if len(history) > 0 {
		s.Alarms.Alarms = []api.Alarm{{ID: "danger-12-1", Kind: api.Danger, Opened: history[0].At, Severity: api.Severity{History: history}}}
	}
	return s
}

func stage(at api.Time, level api.Level, subregions string) api.Stage {
	return api.Stage{At: at, Level: level, Subregions: subregions}
}

func TestTheVerdictIsAboutTheWindowAlone(t *testing.T) {
	unseen := night(t)
	unseen.Series.Subregions[0].Steps[0].Label = api.Unavailable
	for want, s := range map[string]*Shift{
		"every pressure reading is accounted for": night(t, stage(121*minute, "action", "3")),
		"out of sight": unseen,
		"subregion 12 (Pump house). It stayed at the warning":        night(t, stage(minute, "action", "11-12"), stage(59*minute, "warning", "12"), stage(121*minute, "action", "12-14")),
		"subregions 11-12 (12 in Pump house). It reached the action": night(t, stage(minute, "action", "11-12"), stage(61*minute, "warning", "12")),
	} {
		var page strings.Builder
		if err := s.Write(&page); err != nil || !strings.Contains(page.String(), want) {
			t.Errorf("want %q, got %q, %v", want, s.Verdict().Text, err)
		}
	}
}

func TestTheVerdictIsNotCalmWhereSensorsWereSilentOrRetired(t *testing.T) {
	for _, tc := range []struct {
		count, missing, retired int
		tone, says              string
	}{
		{0, 108, 0, "unknown", "out of sight"},
		{0, 0, 20, "unknown", "out of sight"},
		{100, 8, 0, "calm", "8 are missing."},
		{100, 0, 1, "calm", "none was expected of retired sensors"},
	} {
		s := night(t)
		trend := &s.Series.Subregions[0]
		trend.Retired, trend.Steps[0].Count, trend.Steps[0].Missing = tc.retired, tc.count, tc.missing
		trend.Steps = append(trend.Steps, api.Step{From: 120 * minute, To: 120*minute + 100, Label: api.Complete})
		if v := s.Verdict(); v.Tone != tc.tone || !strings.Contains(v.Text, tc.says) {
			t.Errorf("%+v: %+v", tc, v)
		}
	}
}

func TestTheTimelineLeavesOutWhatAFrontPassesAndJoinsBulkActions(t *testing.T) {
	s := night(t, stage(61*minute, "warning", "1"), stage(61*minute+10_000, "warning", "1-2"), stage(61*minute+20_000, "warning", "1-3"), stage(70*minute, "action", "1-3"))
	for i, sensor := range []string{"sensor 1", "sensor 2"} {
		s.Actions.Actions = append(s.Actions.Actions, api.Action{At: 80*minute + api.Time(i), What: "retire", Subject: sensor, By: "ana"})
	}
	var got []string
	for _, e := range s.Timeline() {
		got = append(got, e.What)
	}
	if !slices.Equal(got, []string{"danger-12-1 opened at the warning level in subregion 1", "danger-12-1 is now in subregions 1-3",
		"danger-12-1 went to the action level in subregions 1-3", "Retired sensor 1, sensor 2"}) {
		t.Errorf("%q", got)
	}
}

func written(t *testing.T, s *Shift) string {
	var page strings.Builder
	if err := s.Write(&page); err != nil {
		t.Fatal(err)
	}
	return page.String()
}

func danger(id string, subregion int, at api.Time, kPa float64) api.Alarm {
	peak := &api.Peak{Kind: "pressure", Value: kPa, Subregion: subregion, Time: at, KM: new(6.2)}
	return api.Alarm{ID: id, Kind: api.Danger, Opened: minute, Subregions: []int{subregion}, Affected: []int{subregion}, Reason: "The peak is " + peak.String() + ".",
		Severity: api.Severity{Level: api.LevelWarning, Peak: peak}}
}

func TestAFloodHasOnePeakWhicheverSourceIsAhead(t *testing.T) {
	for _, kPa := range []struct{ series, alarm float64 }{{104, 108.9}, {108.9, 104}} {
		s := night(t)
		s.Highest = []api.Reading{{Subregion: 12, Time: 118 * minute, Value: kPa.series, KM: 6.1}}
		s.Alarms.Alarms = []api.Alarm{danger("danger-12-1", 12, 119*minute, kPa.alarm)}
		// It is in the figures, the open alarm, the timeline and the table.
		if page := written(t, s); strings.Contains(page, "104.0 kPa") || strings.Contains(page, ">104.0<") || strings.Count(page, "108.9") != 4 {
			t.Errorf("%+v:\n%s", kPa, page)
		}
	}
}

func TestAPeakFromAnEarlierShiftIsNotThisOnes(t *testing.T) {
	s := night(t)
	s.Highest = []api.Reading{{Subregion: 12, Time: 118 * minute, Value: 104}}
	s.Alarms.Alarms = []api.Alarm{danger("danger-12-1", 12, 2*minute, 150)}
	if reason := s.Reason(&s.Alarms.Alarms[0]); s.Peaks()[0].Value != 104 || !strings.Contains(reason, "150.0 kPa at km 6.2 at 00:02:00, outside") {
		t.Errorf("%v, and %q", s.Peaks(), reason)
	}
}

func TestTheNextShiftGetsTheGravestAlarmFirstAndTheNotes(t *testing.T) {
	s := night(t)
	s.Alarms.Alarms = []api.Alarm{{ID: "node-down-17-1", Kind: api.NodeDown}, danger("danger-2-1", 2, 70*minute, 106.8), danger("danger-12-1", 12, 70*minute, 149.7), danger("danger-7-1", 7, 70*minute, 90)}
	s.Alarms.Alarms[3].Level = api.LevelAction
	over := danger("danger-9-1", 9, 70*minute, 200)
	over.Level, over.History = api.LevelAction, []api.Stage{stage(65*minute, "action", "9"), stage(75*minute, "", "")}
	s.Alarms.Alarms = append(s.Alarms.Alarms, over)
	s.Actions.Actions = []api.Action{{At: 80 * minute, What: api.VerbNote, Subject: "the levee", Comment: "Sandbags\nat the weir"}}
	_, rest, _ := strings.Cut(written(t, s), "For the next shift")
	rest, _, _ = strings.Cut(rest, "<h2>")
	for _, next := range []string{"danger-7-1", "danger-12-1", "danger-2-1", "danger-9-1", "node-down-17-1", "Sandbags\nat the weir"} {
		var found bool
		if _, rest, found = strings.Cut(rest, next); !found {
			t.Fatalf("%q is missing or too early", next)
		}
	}
}

func TestALateAlarmCountsWhenItsDangerWas(t *testing.T) {
	for want, shift := range map[string]api.Time{"Danger in subregion 1. It reached": 0, "There was danger before this window.": -1} {
		s := night(t)
		from, length := s.Window.From+1000, s.Window.To-s.Window.From
		from += shift * length
		s.Alarms.Alarms = []api.Alarm{{ID: "late-danger-1-1", Kind: api.Danger, Opened: from + length, Raised: from + length, Severity: api.Severity{
			Late: true, During: &api.Interval{From: from, To: from + 1000}, History: []api.Stage{stage(from, api.LevelAction, "1"), stage(from+1000, "", "")}}}}
		if got := s.Verdict().Text; !strings.HasPrefix(got, want) || !strings.Contains(got, "late-danger-1-1 came late") {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestAStretchIsNamedOnlyForItsOwnSubregions(t *testing.T) {
	s := night(t)
	for want, subregions := range map[string]api.Subregions{
		"subregions 12,17-18 (12 in Pump house)": {12, 17, 18},
		"subregions 12-13 (Pump house)":          {12, 13},
		"subregion 17":                           {17},
	} {
		if got, ever := s.Place(subregions), s.everPlace(&api.Alarm{Affected: subregions}); got != want || ever != want {
			t.Errorf("got %q, and %q for an alarm; want %q", got, ever, want)
		}
	}
}
