package alarm

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func secondsIn(n int) roster.Time { return roster.Time(1e18).Add(time.Duration(n) * time.Second) }

func met(at, s int, rule string, level api.Level, kPa float64) Event {
	peak := &api.Peak{Kind: "pressure", Value: kPa, Subregion: s}
	return Event{At: secondsIn(at), Step: Raise, Finding: Finding{Kind: api.Danger, Cause: rule, Extent: DangerExtent(level, peak)},
		Measure: &Measure{Peak: peak, Stirring: roster.Span{First: s, Last: s}}}
}

func ceased(at int, rule string) Event {
	return Event{At: secondsIn(at), Step: End, Finding: Finding{Kind: api.Danger, Cause: rule}}
}

func TestADangersHistoryFollowsItsLevelAndPeak(t *testing.T) {
	events := []Event{
		met(0, 3, "sudden", api.LevelWarning, 100), met(10, 3, "widespread", api.LevelWarning, 130),
		met(60, 3, "severe", api.LevelAction, 130),
		// A replica that has not heard of the action level cannot lower it.
		met(70, 3, "widespread", api.LevelWarning, 120),
		met(80, 3, "severe", api.LevelAction, 200),
		ceased(300, "severe"), ceased(310, "sudden"), ceased(400, "widespread"),
	}
	incident := Incident(Episodes(3, events))
	stage := func(at int, level api.Level, where string, peak float64) api.Stage {
		return api.Stage{At: secondsIn(at).Stamp(), Level: level, Subregions: where, Peak: peak}
	}
	want := []api.Stage{stage(0, "warning", "3", 100), stage(10, "warning", "3", 130), stage(60, "action", "3", 130),
		stage(80, "action", "3", 200), stage(300, "warning", "3", 200), stage(400, "", "", 200)}
	if got := incident.History(); !reflect.DeepEqual(got, want) {
		t.Errorf("its history is %+v", got)
	}
}

func TestFarSubregionsAreOneFloodOnlyIfThoseBetweenStir(t *testing.T) {
	for stirring, want := range map[int]int{1: 2, 5: 2, 6: 1} {
		first := met(0, 1, "sudden", api.LevelWarning, 100)
		first.Measure.Stirring.Last = stirring
		if alarms := Group(slices.Concat(Episodes(1, []Event{first}), Episodes(7, []Event{met(1, 7, "sudden", api.LevelWarning, 100)}))); len(alarms) != want {
			t.Errorf("stirring up to %d: %d alarms", stirring, len(alarms))
		}
	}
}

func TestADangerAlarmGivesThePeakTheRiseAndTheRules(t *testing.T) {
	saying := func(e Event, reason string, rise float64) Event {
		e.Reason, e.Measure.Rise = reason, rise
		return e
	}
	damp := saying(met(5, 4, "damp", api.LevelWarning, 10), "Damp.", 9)
	damp.Measure.Peak.Kind = "moisture"
	a := Incident(Replay([]PlacedEvent{
		{3, saying(met(0, 3, "severe", api.LevelAction, 130), "High.", 2)}, {3, saying(met(9, 3, "severe", api.LevelAction, 90), "Lower.", 1)},
		{4, saying(met(1, 4, "severe", api.LevelAction, 100), "Here.", 0)}, {4, damp},
		{5, saying(met(2, 5, "sudden", api.LevelAction, 100), "Latest.", 0)},
	})).Alarm()
	if a.Reason != "A rule is met, with a peak of 130.0 kPa." || a.Detail != "Latest." || a.Rise != 2 || !slices.Equal(a.Rules, []string{"damp", "severe", "sudden"}) {
		t.Errorf("got %+v", a)
	}

	bare := met(0, 3, "sudden", api.LevelWarning, 0)
	bare.Measure.Peak = nil
	in := Incident(Episodes(3, []Event{bare}))
	if a, history := in.Alarm(), in.History(); a.Reason != "A rule is met." || len(history) != 1 || history[0].Level != api.LevelWarning {
		t.Errorf("without a peak: %+v, %+v", a, history)
	}
	in = Episodes(3, []Event{{Step: Raise, Finding: Finding{Kind: api.Disk, Extent: Extent{Level: 1}}, Measure: met(0, 3, "", "", 1).Measure}})
	if in.History() != nil || in[0].DangerLevel() != 0 {
		t.Error("a full disk is a danger")
	}
}

func TestAHistoryHasAStageOnlyForAChange(t *testing.T) {
	edge := met(20, 5, "a", api.LevelWarning, 90)
	edge.At = edge.At.Add(sameStage)
	in := Incident(Replay([]PlacedEvent{
		{3, met(0, 3, "a", api.LevelAction, 100)}, {3, ceased(50, "a")},
		{4, met(20, 4, "a", api.LevelWarning, 90)}, {4, met(21, 4, "a", api.LevelWarning, 90)},
		{4, met(30, 4, "a", api.LevelAction, 90)}, // the alarm is at that level already
		{5, edge},
		{6, met(40, 6, "a", api.LevelWarning, 90)}, {6, met(41, 6, "a", api.LevelWarning, 90)},
	}))
	var got []string
	for _, stage := range in.History() {
		got = append(got, stage.Subregions)
	}
	if want := []string{"3", "3-5", "3-6", "4-6"}; !slices.Equal(got, want) {
		t.Errorf("its stages are in %q", got)
	}
}
