package alarm

import (
	"testing"

	"example.com/levee/api"
)

func TestAnAlarmStaysInEveryListOnceItsControlProcessIsBack(t *testing.T) {
	control, node := Finding{Kind: api.ControlDown, Cause: "control 0", Process: "control 0"}, Finding{Kind: api.NodeDown}
	x, logs := NewIndex(), newLogs()
	for _, ev := range []PlacedEvent{
		{0, Event{At: at(10), Step: Raise, Finding: control}},
		{6, Event{At: at(12), Step: Raise, Finding: node}},
		{0, Event{At: at(40), Step: End, Finding: control}},
		{6, Event{At: at(80), Step: End, Finding: node}},
	} {
		logs.add(ev)
		x.Update(logs.episodes)
		if found, _, _ := x.Select(Query{Subregions: []int{2, 3}}); len(found) != 1 {
			t.Errorf("after %+v the list has %d alarms", ev, len(found))
		}
	}
}
