package alarm

import (
	"slices"
	"testing"

	"example.com/levee/api"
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
