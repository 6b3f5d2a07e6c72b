package alarm

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// PlacedEvent is an event with the subregion whose log has it.
type PlacedEvent struct {
	Subregion int
	Event     Event
}

// Replay is Episodes for the events of many subregions.
func Replay(events []PlacedEvent) (all []Episode) {
	bySubregion := map[int][]Event{}
	for _, e := range events {
		bySubregion[e.Subregion] = append(bySubregion[e.Subregion], e.Event)
	}
	for _, s := range slices.Sorted(maps.Keys(bySubregion)) {
		all = append(all, Episodes(s, bySubregion[s])...)
	}
	return all
}

func TestOnlyANewDeedUndoesAClear(t *testing.T) {
	for deed, want := range map[int]int{8: 1, 25: 2} {
		proof := func(second, deed int) Event {
			return Event{At: at(second), Step: Raise, Finding: Finding{Kind: api.Misbehaviour, Cause: "sensor 7"},
				Since: at(deed), Deed: at(deed), Proven: []message.Name{"sensor 7"}}
		}
		events := []Event{proof(10, 5)}
		events = append(events, *Episodes(1, events)[0].Answer(at(20), Clear, api.Action{What: api.VerbClear}), proof(30, deed))
		if got := Episodes(1, events); len(got) != want || got[0].Open() || len(got[0].Doubts) > 0 {
			t.Errorf("a deed at %d s gives %+v", deed, got)
		}
	}
}

func TestAnOutageAsksOnceAndIsRememberedAtItsWorst(t *testing.T) {
	st := story{}
	dead := Finding{Kind: api.NodeDown, Reason: "It is down.", Extent: Extent{Level: LevelDown}}
	deaf := Finding{Kind: api.NodeDown, Reason: "It hears no sensor.", Extent: Extent{Level: LevelImpaired}}
	behind := Finding{Kind: api.NodeDown, Cause: "behind", Sequel: true}
	st.raise(1, 10, dead)
	st.ack(11, "ana")
	for i, f := range []Finding{deaf, dead, behind, deaf} {
		st.raise(1, 20+i, f)
	}
	if a := st.only(t); a.Acknowledged == nil || a.Reason != deaf.Reason {
		t.Errorf("while it recovers: %+v", a)
	}
	st[1] = append(st[1], Event{At: at(30), Step: End, Finding: behind})
	st.end(1, 31, api.NodeDown)
	st.raise(1, 32, behind) // from a replica that has not read the end
	if a := st.only(t); a.Closed == nil || a.Reason != dead.Reason {
		t.Errorf("afterwards: %+v", a)
	}
}

func TestAnOutageOfNeighboursSaysThatTheirSensorsAreUnheard(t *testing.T) {
	for second, want := range map[int]bool{2: true, 3: false} {
		st := story{}
		for _, s := range []int{1, second} {
			st.raise(s, 10, Finding{Kind: api.NodeDown, Extent: Extent{Level: LevelDown}})
		}
		if a := st.only(t); strings.Contains(a.Detail, "not known") != want {
			t.Errorf("nodes 1 and %d: %q", second, a.Reason)
		}
	}
}

func TestARedatedAlarmKeepsItsIDAndItsAnswer(t *testing.T) {
	const hour = 3600
	l, down := NewLog(1), Finding{Kind: api.NodeDown, Extent: Extent{Level: LevelDown}}
	add := func(ev *Event) {
		l.Order(ev)
		Block{roster.Block{Span: roster.Span{First: 1, Last: 1}}, func(int) *Log { return l }}.Place(1, ev)
		l.Add(*ev)
	}
	add(l.Raise(at(hour), down))
	// The answer is on its way, and each replica redates by itself.
	answer, first, second := l.Episodes()[0].Answer(at(5), Acknowledge, api.Action{}), l.Redating(at(10)), l.Redating(at(11))
	add(second)
	add(first)
	l.Add(*answer)
	add(l.End(at(20), api.NodeDown, "", 0))
	add(l.Raise(at(hour), down))
	all := Group(l.Episodes())
	if len(all) != 2 || all[0].ID != "node-down-1-3600" || all[0].Opened != at(10).Stamp() || all[0].Acknowledged == nil || *all[0].Closed != at(20).Stamp() {
		t.Fatalf("%+v", all)
	}
	if all[1].Opened != at(hour).Stamp() || all[1].Acknowledged != nil || l.Redating(at(hour)) != nil {
		t.Errorf("once that hour has come: %+v", all[1])
	}
}
