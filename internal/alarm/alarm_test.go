package alarm

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func at(seconds int) roster.Time { return roster.Time(time.Duration(seconds) * time.Second) }

// story is the events of a few subregions. They have no homes, so they are grouped as those of earlier releases are.
type story map[int][]Event

func (st story) raise(s, second int, f Finding) {
	st[s] = append(st[s], Event{At: at(second), Step: Raise, Finding: f})
}

func (st story) end(s, second int, kind api.AlarmKind) {
	st[s] = append(st[s], Event{At: at(second), Step: End, Finding: Finding{Kind: kind}})
}

// ack acknowledges all that the story has had so far.
func (st story) ack(second int, by string) {
	for _, e := range st.episodes() {
		st[e.Subregion] = append(st[e.Subregion], *e.Answer(at(second), Acknowledge, api.Action{At: at(second).Stamp(), What: "ack", By: by}))
	}
}

func (st story) episodes() (all []Episode) {
	for s, events := range st {
		all = append(all, Episodes(s, events)...)
	}
	return all
}

func (st story) only(t *testing.T) api.Alarm {
	t.Helper()
	alarms := Group(st.episodes())
	if len(alarms) != 1 {
		t.Fatalf("want one alarm, got %+v", alarms)
	}
	return alarms[0]
}

func down(reason string) Finding { return Finding{Kind: api.NodeDown, Reason: reason} }

func silence(size int) Finding { return Finding{Kind: api.Silence, Extent: Extent{Size: size}} }

func TestReplicasAgreeWhateverOrderTheyLearnIn(t *testing.T) {
	ack := &api.Action{What: "ack", Comment: "patrol sent"}
	losses := Finding{Kind: api.Misbehaviour, Cause: "losses"}
	events := []Event{
		{At: 10, Finding: down(""), Step: Raise},
		{At: 11, Finding: down(""), Step: Raise},
		{At: 20, Finding: down(""), Step: End},
		{At: 30, Finding: down(""), Step: Raise},
		{At: 35, Finding: down(""), Step: Acknowledge, Of: 11, Action: ack},
		{At: 12, Finding: losses, Step: Raise, Since: 5, Suspects: []message.Name{"sensor 1"}},
		{At: 12, Finding: losses, Step: Raise, Since: 5, Suspects: []message.Name{"sensor 2"}},
		{At: 13, Finding: Finding{Kind: api.Misbehaviour, Cause: "storage 4"}, Step: Raise, Since: 9, Proven: []message.Name{"storage 4"}},
		{At: 40, Finding: losses, Step: End},
	}
	got := Episodes(4, events)
	slices.Reverse(events)
	if !reflect.DeepEqual(got, Episodes(4, events)) {
		t.Fatal("the order of events changed the episodes")
	}
	cheat, first, second := got[0], Incident{got[1]}.Alarm(), Incident{got[2]}.Alarm()
	if len(got) != 3 || got[1].Closed != 20 || *first.Acknowledged != *ack || second.Closed != nil || second.Acknowledged != nil {
		t.Fatalf("got %+v", got)
	}
	if !cheat.Open() || cheat.Doubts[0].Until != 40 || cheat.Doubts[1].Until != roster.Never {
		t.Fatalf("a proven cheat stays flagged when a suspicion ends: %+v", cheat)
	}
}

func TestNeighboursTroublesWereOneAlarm(t *testing.T) {
	st := story{}
	for s, second := range map[int]int{4: 10, 3: 20, 5: 30, 7: 40, 8: 61} {
		st.raise(s, second, down(""))
	}
	st.end(7, 60, api.NodeDown)
	alarms := Group(st.episodes())
	if len(alarms) != 3 || alarms[0].ID != "node-down-4-1" || !slices.Equal(alarms[0].Subregions, []int{3, 4, 5}) || alarms[0].Closed != nil {
		t.Fatalf("got %+v", alarms)
	}
	if !slices.Equal(alarms[0].Includes, []string{"node-down-3-1", "node-down-5-1"}) {
		t.Fatalf("the merged ids are %v", alarms[0].Includes)
	}
	if members := Members(st.episodes(), "node-down-5-1"); len(members) != 3 {
		t.Fatalf("a merged id finds %+v", members)
	}
}

func TestOneLostMachineWasOneAlarm(t *testing.T) {
	st := story{}
	for s := 2; s < 200; s += 4 {
		st.raise(s, 10+s%3, down(""))
	}
	st.raise(0, 9, Finding{Kind: api.ControlDown, Cause: "control 1", Process: "control 1"})
	if a := st.only(t); a.Kind != api.NodeDown || len(a.Subregions) != 50 || !slices.Equal(a.Processes, []string{"control 1"}) {
		t.Fatalf("got %+v", a)
	}
}

func TestOneFullDiskWasOneAlarm(t *testing.T) {
	st := story{}
	for s := 2; s < 200; s += 4 {
		st.raise(s, 10+s%3, Finding{Kind: api.Disk})
	}
	st.only(t)
}

func TestAnAlarmThatSpreadsAsksAgainAndTellsThePresent(t *testing.T) {
	st := story{}
	st.raise(14, 10, down("14 is down."))
	st.ack(20, "ana")
	if a := st.only(t); a.Acknowledged == nil {
		t.Fatalf("got %+v", a)
	}
	st.raise(15, 30, down("15 is down."))
	if a := st.only(t); a.Acknowledged != nil || len(a.Acknowledgements) != 1 || a.Raised != at(30).Stamp() || !strings.Contains(a.Reason+a.Detail, "15 is down") {
		t.Fatalf("after spreading: %+v", a)
	}
	st.ack(40, "ben")
	st.end(14, 50, api.NodeDown)
	a := st.only(t)
	if a.Acknowledged.By != "ben" || a.Acknowledgements[0].By != "ana" || len(a.Acknowledgements) != 2 {
		t.Fatalf("acknowledgements: %+v", a)
	}
	if !slices.Equal(a.Subregions, []int{15}) || !slices.Equal(a.Affected, []int{14, 15}) || a.Reason != "15 is down." {
		t.Fatalf("after 14 recovered: %+v", a)
	}
}

func TestAnAcknowledgementCoversOnlyWhatWasShown(t *testing.T) {
	st := story{}
	st.raise(1, 10, silence(5))
	st.ack(30, "ana")
	st.raise(1, 8, silence(5)) // the other replica saw the same, across a partition
	if st.only(t).Acknowledged == nil {
		t.Fatal("the same trouble asks twice")
	}
	st.raise(1, 20, Finding{Kind: api.Silence, Cells: "0..0.."}) // and more, before the acknowledgement
	if st.only(t).Acknowledged != nil {
		t.Fatal("what the operator never saw counts as acknowledged")
	}
}

func TestAnIncidentThatSplitsLosesNoAcknowledgement(t *testing.T) {
	st := story{}
	st.raise(1, 10, Finding{Kind: Isolation})
	st.ack(20, "ana")
	st.raise(2, 60, Finding{Kind: Isolation})
	if a := st.only(t); a.Acknowledged != nil {
		t.Fatalf("subregion 2 borrows an acknowledgement: %+v", a)
	}
	st.end(1, 30, Isolation) // learned after the heal
	if alarms := Group(st.episodes()); len(alarms) != 2 || alarms[0].Acknowledged == nil || alarms[1].Acknowledged != nil {
		t.Fatalf("got %+v", alarms)
	}
}

func TestEventsOfFormat1ReadWhole(t *testing.T) {
	stored := codec.Encode(map[string]any{"At": 5, "Kind": "misbehaviour", "Step": 1, "Cause": "storage 2", "Since": 3, "Until": 4,
		"Suspects": []string{"sensor 1"}, "Proven": []string{"storage 2"}, "Reason": "It hid rows.", "Of": 2, "Action": map[string]any{"by": "ana"}})
	want := Event{At: 5, Step: Raise, Finding: Finding{Kind: api.Misbehaviour, Cause: "storage 2", Reason: "It hid rows."}, Since: 3, Until: 4,
		Suspects: []message.Name{"sensor 1"}, Proven: []message.Name{"storage 2"}, Of: 2, Action: &api.Action{By: "ana"}}
	var got Event
	if err := codec.DecodeOwn(stored, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
}
