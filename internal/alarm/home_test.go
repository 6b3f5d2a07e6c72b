package alarm

import (
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func idsOf(alarms []api.Alarm) (ids []string) {
	for _, a := range alarms {
		ids = append(ids, a.ID)
	}
	return ids
}

func TestAnAlarmIsOneKindInOneBlockForAsLongAsAnyOfItIsOpen(t *testing.T) {
	r := newReplica()
	r.flood(1, 4, api.LevelWarning, ".0....")
	r.flood(2, 5, api.LevelWarning, ".0....")
	r.record(4, Event{At: secondsIn(3), Step: Raise, Finding: down("")})
	r.flood(50, 0, api.LevelWarning, ".0....")
	r.record(4, ceased(60, "warning"))
	r.flood(70, 4, api.LevelWarning, ".0....")
	r.record(4, ceased(80, "warning"))
	r.record(0, ceased(80, "warning"))
	r.flood(93, 2, api.LevelWarning, ".0....")
	alarms := r.alarms()
	if want := []string{"danger-0-1000000000", "danger-5-1000000000", "node-down-0-1000000000", "danger-0-1000000090"}; !slices.Equal(idsOf(alarms), want) {
		t.Fatalf("the ids are %q", idsOf(alarms))
	}
	if a := alarms[0]; !slices.Equal(a.Affected, []int{0, 4}) || a.Closed == nil || a.Includes != nil || a.Version != 6 {
		t.Errorf("%+v", a)
	}
}

func TestNoIDIsGivenTwiceWhateverTheClockSays(t *testing.T) {
	r := newReplica()
	for i, second := range []int{500, 501, 20} {
		r.record(i, Event{At: secondsIn(second), Step: Raise, Finding: down("")})
		r.record(i, Event{At: secondsIn(second), Step: End, Finding: down("")})
	}
	if got := r.alarms(); len(got) != 3 {
		t.Errorf("the ids are %q", idsOf(got))
	}
}

func TestReplicasThatOpenOneTroubleApartAgreeOnceTheyMeet(t *testing.T) {
	for name, c := range map[string]struct {
		second, subregion int
		ids               [][]string
	}{
		"within one moment": {3, 2, [][]string{{"danger-0-1000000000"}}},
		"in the same place": {30, 1, [][]string{{"danger-0-1000000000", "danger-0-1000000030"}}},
		"in different ones": {30, 2, [][]string{{"danger-0-1000000000"}, {"danger-0-1000000030"}}},
	} {
		one, other := newReplica(), newReplica()
		one.flood(1, 1, api.LevelWarning, ".0....")
		other.flood(c.second, c.subregion, api.LevelWarning, ".0....")
		other.acknowledgeAll(t, 40)
		one.meet(other)
		var ids [][]string
		for _, a := range one.alarms() {
			ids = append(ids, append([]string{a.ID}, a.Includes...))
		}
		if !reflect.DeepEqual(ids, c.ids) || !reflect.DeepEqual(one.alarms(), other.alarms()) || (one.alarms()[0].Acknowledged != nil) != (c.subregion == 1) {
			t.Errorf("%s: %+v", name, one.alarms())
		}
	}
}

// handOver is what a watcher does each second.
func (r *replica) handOver(second int) {
	for s, l := range r.logs {
		for _, e := range slices.Clone(l.Open()) {
			for _, ev := range r.blockOf(s).HandOver(e, secondsIn(second)) {
				r.record(s, *ev)
			}
		}
	}
}

func TestARedrawnBlocksTroublesAskOnceMoreInTheirNewAlarms(t *testing.T) {
	r, lagging := newReplica(), newReplica()
	r.flood(1, 1, api.LevelWarning, ".0..1.")
	r.flood(2, 1, api.LevelAction, "....1.")
	r.flood(3, 3, api.LevelWarning, "..0...")
	r.flood(3, 7, api.LevelWarning, "..0...")
	r.record(3, Event{At: secondsIn(4), Step: Raise, Since: secondsIn(2), Proven: []message.Name{"storage 3"}, Finding: Finding{Kind: api.Misbehaviour, Cause: "storage 3"}})
	r.logs[2].Add(Event{At: secondsIn(5), Step: Raise, Number: 4, Finding: down("")}) // from before the upgrade
	r.acknowledgeAll(t, 10)
	r.meet(lagging)
	before := r.alarms()

	r.blocks = slices.Insert(r.blocks[1:], 0, roster.Block{Span: roster.Span{Last: 2}, From: secondsIn(100)},
		roster.Block{Span: roster.Span{First: 3, Last: 4}, From: secondsIn(100), District: roster.DistrictID{Name: "Delta"}})
	r.handOver(100)
	lagging.flood(101, 1, api.LevelWarning, ".0..1.")
	r.meet(lagging)
	r.handOver(102)
	lagging.handOver(102)

	after := r.alarms()
	if want := append(idsOf(before), "danger-0-1000000101", "node-down-0-1000000101", "danger-3-1000000101", "misbehaviour-3-1000000101"); !slices.Equal(idsOf(after), want) || len(r.written)+len(lagging.written) > 0 {
		t.Fatalf("the ids are %q", idsOf(after))
	}
	for i, a := range after {
		if old := i < len(before); (a.Closed != nil) != (old && a.Affected[0] != 7) || (a.Acknowledged != nil) != old || (a.District == "Delta") != (!old && a.Affected[0] == 3) {
			t.Errorf("%+v", a)
		}
	}
	if a := after[len(before)]; a.Level != api.LevelAction || a.Step != 1 || len(a.Cells) != 2 {
		t.Errorf("the flood has become %+v", a)
	}
	if d := r.logs[3].Doubts(); len(d) != 1 || d[0].Since != secondsIn(2) || d[0].Until != roster.Never || r.logs[3].ClearedSince("storage 3", secondsIn(2)) {
		t.Errorf("the cheat's readings are doubted in %+v", d)
	}
	cheat := after[len(after)-1]
	if r.answer(t, 200, Clear, cheat.ID, cheat.Shown()); len(r.logs[3].Doubts()) > 0 {
		t.Errorf("once it is cleared, in %+v", r.logs[3].Doubts())
	}
}
