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

func TestADangerAsksAgainOnlyWhenItIsGraver(t *testing.T) {
	events := []Event{
		met(0, 3, "sudden", api.LevelWarning, 100), met(10, 3, "widespread", api.LevelWarning, 130),
		met(60, 3, "severe", api.LevelAction, 130),
		// A replica that has not heard of the action level cannot lower it.
		met(70, 3, "widespread", api.LevelWarning, 120),
		met(80, 3, "severe", api.LevelAction, 200),
		ceased(300, "severe"), ceased(310, "sudden"), ceased(400, "widespread"),
	}
	incident := Incident(Episodes(3, events))
	var told []string
	for _, n := range incident.Notices("") {
		told = append(told, n.Event+" "+string(n.Alarm.Level))
	}
	if want := []string{"opened warning", "grew action", "grew action", "eased warning", "closed action"}; !slices.Equal(told, want) {
		t.Errorf("told %q", told)
	}
	stage := func(at int, level api.Level, where string, peak float64) api.Stage {
		return api.Stage{At: secondsIn(at).Stamp(), Level: level, Subregions: where, Peak: peak}
	}
	want := []api.Stage{stage(0, "warning", "3", 100), stage(10, "warning", "3", 130), stage(60, "action", "3", 130),
		stage(80, "action", "3", 200), stage(300, "warning", "3", 200), stage(400, "", "", 200)}
	if got := incident.History(); !reflect.DeepEqual(got, want) {
		t.Errorf("its history is %+v", got)
	}
	for n := 2; n <= len(events); n++ {
		before, after := Incident(Episodes(3, events[:n-1])), Incident(Episodes(3, events[:n]))
		if same := before.Edition() == after.Edition(); same && !reflect.DeepEqual(before.Notices(""), after.Notices("")) || !same && n == 2 {
			t.Errorf("event %d: the same edition is %v", n, same)
		}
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

// BenchmarkALongFlood has a front pass 200 subregions and stand for 12 hours.
func BenchmarkALongFlood(b *testing.B) {
	var episodes []Episode
	for s := range 200 {
		events := []Event{met(10*s, s, "sudden", api.LevelWarning, 100)}
		for age := 60; age < 12*3600; age += min(age/3, 600) {
			events = append(events, met(10*s+age, s, "severe", api.LevelAction, 110))
		}
		episodes = append(episodes, Episodes(s, events)...)
	}
	incident := Incidents(episodes)[0]
	for name, work := range map[string]func(){
		"notices": func() { incident.Notices("") }, "edition": func() { incident.Edition() },
		"list": func() { Group(episodes); incident.History() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
