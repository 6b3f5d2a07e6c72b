package alarm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func inRound(e Event, round int) Event {
	e.Round = round
	return e
}

func TestAnAnswerCoversOnlyTheRoundsThatWereShown(t *testing.T) {
	first, second := met(0, 3, "a", api.LevelAction, 100), inRound(met(500, 3, "a", api.LevelAction, 100), 1)
	for name, tc := range map[string]struct {
		shown   []Event
		unshown Event
		covered bool
	}{
		"a new round":                          {[]Event{first}, second, false},
		"a renewal, as older logs have them":   {[]Event{first}, met(500, 3, "a", api.LevelAction, 100), true},
		"the other replica's word of the same": {[]Event{first, second}, inRound(met(498, 3, "a", api.LevelAction, 100), 1), true},
		"other news under the same number":     {[]Event{first, second}, inRound(met(800, 3, "a", api.LevelAction, 100), 1), false},
	} {
		for _, step := range []Step{Acknowledge, Clear} {
			answer := *Episodes(3, tc.shown)[0].Answer(secondsIn(900), step, api.Action{})
			a := Group(Episodes(3, append(slices.Clone(tc.shown), tc.unshown, answer)))[0]
			if (a.Acknowledged != nil) != tc.covered || (a.Closed != nil) != (tc.covered && step == Clear) {
				t.Errorf("%s, step %d: %+v", name, step, a)
			}
		}
	}
}

func TestAStoredClearStillClosesAllThatCameBeforeIt(t *testing.T) {
	events := []Event{met(0, 3, "a", api.LevelWarning, 100)}
	cleared := *Episodes(3, events)[0].Answer(secondsIn(20), Clear, api.Action{})
	cleared.OnlyShown = false
	if e := Episodes(3, append(events, met(10, 3, "b", api.LevelAction, 100), cleared))[0]; e.Open() {
		t.Errorf("got %+v", e)
	}
}

func TestTroubleThatComesBackIsNotCoveredByTheLastTime(t *testing.T) {
	for _, step := range []Step{Acknowledge, Clear} {
		l := NewLog(1)
		keep(l.Raise(at(0), silence(90)), l)
		stale := l.Episodes()[0]
		l.Add(*stale.Answer(at(1), step, api.Action{}))
		for second := 10; second < 600; second++ {
			keep(l.Raise(at(second), silence(10)), l)
		}
		if !l.Latest(api.Silence).Answered() {
			t.Fatalf("step %d: it asks because sensors came back", step)
		}
		keep(l.Raise(at(600), silence(90)), l)
		l.Add(*stale.Answer(at(601), step, api.Action{}))
		if e := l.Latest(api.Silence); !e.Open() || e.Answered() {
			t.Errorf("step %d: %+v", step, e)
		}
	}
}

// asking is a Raise in some round, whose ask shows some strips and one sensor's value.
func asking(at, round int, level api.Level, strips uint64, kPa float64) Event {
	e := inRound(met(at, 3, string(level), level, kPa), round)
	e.Name, e.Asks = "wet", []danger.Ask{{At: e.At, Strips: strips, Limit: 800, Marks: []danger.Mark{{Sensor: 7, Value: roster.ValueOf(kPa)}}, Why: "It is so.",
		Rule: api.Threshold{Level: level, Above: new(80.0), Over: api.Duration(2 * time.Minute)}}}
	return e
}

func TestAnAnswerCoversAnotherReplicasAskOnlyIfThatAddsNothing(t *testing.T) {
	shown := []Event{asking(0, 1, api.LevelWarning, 0b1, 100), asking(500, 2, api.LevelWarning, 0b110, 100)}
	for name, tc := range map[string]struct {
		other   Event
		covered bool
	}{
		"the same":                 {asking(499, 2, api.LevelWarning, 0b110, 100), true},
		"less, a little later":     {asking(600, 2, api.LevelWarning, 0b10, 140), true},
		"another strip":            {asking(501, 2, api.LevelWarning, 0b1110, 100), false},
		"a graver level":           {asking(501, 2, api.LevelAction, 0b110, 100), false},
		"a value half as high":     {asking(501, 2, api.LevelWarning, 0b110, 150), false},
		"after the rule's window":  {asking(621, 2, api.LevelWarning, 0b110, 100), false},
		"by one who knew of these": {asking(501, 3, api.LevelWarning, 0b110, 100), false},
	} {
		answer := *Episodes(3, shown)[0].Answer(secondsIn(900), Acknowledge, api.Action{})
		if a := Group(Episodes(3, append(slices.Clone(shown), tc.other, answer)))[0]; (a.Acknowledged != nil) != tc.covered || !strings.HasSuffix(a.Reason, "It is so.") {
			t.Errorf("%s: %+v", name, a)
		}
	}
}

func TestAnAnswerDoesNotGrowWithTheAgeOfItsDanger(t *testing.T) {
	var events []Event
	var sizes []int
	for round := 1; round <= 100; round++ {
		events = append(events, asking(round*1800, round, api.LevelAction, 1, 100))
		answer := Episodes(3, events)[0].Answer(secondsIn(round*1800+1), Acknowledge, api.Action{})
		events, sizes = append(events, *answer), append(sizes, len(codec.Encode(answer)))
	}
	if e := Episodes(3, events)[0]; !e.Answered() || len(e.Asks) != 100 || sizes[99] != sizes[49] {
		t.Errorf("answered is %v, with %d asks, in answers of %v bytes", e.Answered(), len(e.Asks), sizes)
	}
}

// Release 0.4.0 had fields and steps that have gone, and a peak alone could ask.
func TestAnEarlierReleasesDangerReplaysAsItWasAndCoversNothing(t *testing.T) {
	l := NewLog(3)
	for i, old := range []map[string]any{
		{"Step": Raise, "Size": 100, "Number": 4, "Places": []api.KMRange{{From: 1, To: 2}}, "Measure": map[string]any{"Leaders": [][]int{{7, 100}}, "Risen": 90}},
		{"Step": 7}, {"Step": 8, "Like": api.Peak{}},
		{"Step": Raise, "Size": 150, "Measure": map[string]any{"Marks": [][]int{{7, 150}}}},
		{"Step": Acknowledge, "Of": secondsIn(0), "Action": api.Action{}, "Shown": []Ask{{Cause: "wet", Extent: Extent{1, 100}}, {Cause: "wet", Extent: Extent{1, 150}}}},
	} {
		old["At"], old["Kind"], old["Cause"], old["Level"] = secondsIn(10*i), api.Danger, "wet", 1
		var ev Event
		if err := codec.DecodeOwn(codec.Encode(old), &ev); err != nil {
			t.Fatal(err)
		}
		l.Add(ev)
	}
	a := Group(l.Episodes())[0]
	if a.ID != "danger-3-4" || a.Raised != secondsIn(30).Stamp() || a.Acknowledged == nil || a.Why != "" || a.Rules[0] != "wet" || l.DangerAsks(Span{To: roster.Never}) != nil {
		t.Errorf("%+v", a)
	}
}

func TestAGraverRuleInAWideAlarmNamesItsSubregion(t *testing.T) {
	graver := asking(60, 2, api.LevelAction, 1, 100)
	graver.Asks[0].Why = "It now meets a graver rule."
	own := Episodes(3, []Event{asking(0, 1, api.LevelWarning, 1, 100), graver})
	if a := Group(own)[0]; a.Why != graver.Asks[0].Why {
		t.Errorf("alone, it says %q", a.Why)
	}
	if a := Group(append(own, Episodes(4, []Event{met(0, 4, "a", api.LevelAction, 100)})...))[0]; a.Why != "It now meets a graver rule. That is in subregion 3." {
		t.Errorf("beside another, it says %q", a.Why)
	}
}
