package alarm

import (
	"strings"
	"testing"

	"example.com/levee/api"
)

func TestLateEpisodesThatHaveGrownTogetherCanBeAnswered(t *testing.T) {
	for _, secondAt := range []int{900, 901} {
		for _, step := range []Step{Acknowledge, Clear} {
			other := found(secondAt, 400, 460, 3, api.LevelWarning, 100)
			events := []Event{found(900, 0, 60, 3, api.LevelAction, 100), other, found(902, 0, 460, 3, api.LevelWarning, 100)}
			shown := Episodes(3, events)
			for _, e := range shown {
				events = append(events, *e.Answer(secondsIn(910), step, api.Action{}))
			}
			if alarms := Group(Episodes(3, events)); len(shown) != 2 || len(alarms) != 1 || alarms[0].Closed == nil || alarms[0].Acknowledged == nil {
				t.Errorf("step %d, with the second found at %d s: %+v", step, secondAt, alarms)
			}
		}
	}
}

func TestAnAlarmOnTimeIsNotMadeLateByALaterFinding(t *testing.T) {
	onTime := []PlacedEvent{{2, met(100, 2, "a", api.LevelWarning, 100)}, {2, met(800, 2, "a", api.LevelWarning, 100)}}
	for from, want := range map[int]struct {
		late   bool
		during Span
	}{200: {false, seconds(200, 200)}, 60: {true, seconds(60, 800)}} {
		a := Group(Replay(append(onTime, PlacedEvent{3, found(900, from, from, 3, api.LevelWarning, 100)})))[0]
		if a.Late != want.late || *a.During != (api.Interval{From: want.during.From.Stamp(), To: want.during.To.Stamp()}) ||
			!strings.Contains(a.Detail, "also show danger in subregions 3, from") {
			t.Errorf("with a late finding of %d s: %+v, during %v", from, a, a.During)
		}
	}
}
