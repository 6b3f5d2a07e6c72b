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
	s := &Shift{Plan: plan, Window: api.Window{From: 60 * minute, To: 120 * minute}, Alarms: new(api.Alarms), Actions: new(api.Actions), Rules: new(api.Rules),
		Series: &api.Series{From: 60 * minute, To: 120 * minute, Subregions: []api.Trend{{Steps: []api.Step{{From: 60 * minute, To: 120 * minute, Label: api.Complete}}}}}}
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
		"subregion 12 (Pump house). It stayed at the warning":  night(t, stage(minute, "action", "11-12"), stage(59*minute, "warning", "12"), stage(121*minute, "action", "12-14")),
		"subregions 11-12 (Pump house). It reached the action": night(t, stage(minute, "action", "11-12"), stage(61*minute, "warning", "12")),
	} {
		var page strings.Builder
		if err := s.Write(&page); err != nil || !strings.Contains(page.String(), want) {
			t.Errorf("want %q, got %q, %v", want, s.Verdict().Text, err)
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
