package alarm

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// earlier returns an event of subregion 2's node as release 0.6.0 recorded it, with a number if it opened an episode.
func earlier(minute int, step Step, number int) Event {
	return Event{At: roster.TimeOf(time.Unix(1_800_000_000+60*int64(minute), 0)), Step: step, Finding: Finding{Kind: api.NodeDown}, Number: number}
}

func TestTheAlarmsOfEarlierReleasesKeepTheirIDs(t *testing.T) {
	renewal := earlier(20, Raise, 0)
	renewal.Continues = true
	cleared := earlier(1, Clear, 0)
	cleared.Of, cleared.Action = earlier(0, Raise, 1).At, &api.Action{What: api.VerbClear}
	withdrawal := cleared
	withdrawal.Step = Withdraw
	for want, events := range map[string][]Event{
		"[[node-down-2-1] [node-down-2-1800000600] [node-down-2-2]]": {earlier(0, Raise, 1), earlier(1, End, 0), earlier(10, Raise, 1_800_000_600), earlier(11, End, 0), earlier(20, Raise, 2)},
		"[[node-down-2-1 node-down-2-1800000060]]":                   {earlier(0, Raise, 1), earlier(1, Raise, 1_800_000_060)},
		"[[node-down-2-1 node-down-2-2] [node-down-2-3]]":            {earlier(0, Raise, 1), cleared, withdrawal, earlier(2, Raise, 2), earlier(3, End, 0), earlier(10, Raise, 3)},
		"[[node-down-2-1] [node-down-2-2] [node-down-2-3]]":          {earlier(0, Raise, 0), earlier(1, End, 0), earlier(2, Raise, 0), earlier(3, End, 0), earlier(10, Raise, 3)},
		"[[node-down-2-1] [node-down-2-1800001200]]":                 {earlier(10, Raise, 1), earlier(11, End, 0), renewal},
	} {
		var ids [][]string
		for _, a := range Group(Episodes(2, events)) {
			ids = append(ids, append([]string{a.ID}, a.Includes...))
		}
		if got := fmt.Sprint(ids); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// Release 0.4.0 had fields and steps that have gone.
func TestAnEarlierReleasesDangerStaysOpenUnderItsIDAndAsksOnceMore(t *testing.T) {
	r := newReplica()
	for i, old := range []map[string]any{
		{"Step": Raise, "Size": 100, "Number": 4, "Places": []api.KMRange{{From: 1, To: 2}}, "Measure": map[string]any{"Leaders": [][]int{{7, 100}}, "Risen": 90}},
		{"Step": 7}, {"Step": 8, "Like": api.Peak{}},
		{"Step": Raise, "Size": 150, "Round": 1, "Asks": []map[string]any{{"Strips": 3}}, "Measure": map[string]any{"Marks": [][]int{{7, 150}}}},
		{"Step": Acknowledge, "Of": secondsIn(0), "Action": api.Action{}, "Shown": []map[string]any{{"At": secondsIn(30), "Cause": "warning", "Round": 1, "Level": 1}}},
	} {
		old["At"], old["Kind"], old["Cause"], old["Level"] = secondsIn(10*i), api.Danger, "warning", 1
		var ev Event
		if err := codec.DecodeOwn(codec.Encode(old), &ev); err != nil {
			t.Fatal(err)
		}
		r.logs[3].Add(ev)
	}
	if a := r.only(t); a.ID != "danger-3-4" || a.Raised != secondsIn(30).Stamp() || a.Acknowledged == nil || a.Rules[0] != "warning" {
		t.Errorf("%+v", a)
	}
	for i, asks := range []bool{true, false} {
		r.flood(100+10*i, 3, api.LevelWarning, "..0...")
		if a := r.only(t); a.ID != "danger-3-4" || a.Closed != nil || (a.Acknowledged == nil) != asks || !strings.Contains(a.Why, "upgrade") {
			t.Errorf("after %d records with cells: %+v", i+1, a)
		}
		r.acknowledgeAll(t, 101+10*i)
	}
}

func TestAnEarlierActionCoversNoRoundThatItDidNotShow(t *testing.T) {
	again := met(500, 3, "a", api.LevelAction, 100)
	again.Round = 1
	answer := Event{At: secondsIn(900), Step: Acknowledge, Finding: Finding{Kind: api.Danger}, Of: secondsIn(0), Action: &api.Action{}, Shown: []Shown{{At: secondsIn(0), Cause: "a"}}}
	if a := Group(Episodes(3, []Event{met(0, 3, "a", api.LevelAction, 100), again, answer}))[0]; a.Acknowledged != nil {
		t.Errorf("%+v", a)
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

func recorded(l interface{ Events() []*Event }) (events []Event) {
	for _, ev := range l.Events() {
		events = append(events, *ev)
	}
	return events
}
