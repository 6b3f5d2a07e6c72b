package alarm

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

func TestWhichEarlierEpisodesWereOneAlarm(t *testing.T) {
	type episode struct {
		kind                api.AlarmKind
		subregion, from, to int
	}
	for name, tc := range map[string]struct {
		a, b episode
		one  bool
	}{
		"one begins as the other ends": {episode{api.Disk, 1, 0, 20}, episode{api.Disk, 2, 20, 30}, true},
		"just after":                   {episode{api.Disk, 1, 0, 20}, episode{api.Disk, 2, 21, 30}, false},
		"one machine":                  {episode{api.Disk, 1, 0, 20}, episode{api.Disk, 9, 5, 30}, true},
		"two machines":                 {episode{api.Disk, 1, 0, 20}, episode{api.Disk, 9, 6, 30}, false},
		"two troubles":                 {episode{api.Disk, 1, 0, 20}, episode{api.NodeDown, 2, 0, 20}, false},
		"a flood skips a subregion":    {episode{api.Danger, 1, 0, 20}, episode{api.Danger, 3, 9, 20}, true},
	} {
		st := story{}
		for _, e := range []episode{tc.a, tc.b} {
			st.raise(e.subregion, e.from, Finding{Kind: e.kind})
			st.end(e.subregion, e.to, e.kind)
		}
		all := st.episodes()
		if wereOne(&all[0], &all[1]) != tc.one || wereOne(&all[1], &all[0]) != tc.one {
			t.Errorf("%s: want %v", name, tc.one)
		}
		if found := Members(all, all[0].ID()); (len(found) == 2) != tc.one || Members(all, "disk-7-1") != nil {
			t.Errorf("%s: an id finds %+v", name, found)
		}
	}
}

func TestAnAlarmIsWhereItsTroubleStandsAndOnceClosedWhereItEverWas(t *testing.T) {
	st := story{}
	for i, s := range []int{1, 4, 2, 3} {
		st.raise(s, 10*i, Finding{Kind: Isolation, Reason: "Cut.", KM: api.KMRange{From: float64(s), To: float64(s + 1)}})
		st[s][0].Stretches = []string{string(rune('A' + s))}
	}
	st.end(4, 50, Isolation)
	a := st.only(t)
	if a.Kind != api.NodeDown || a.KM.String() != "1-4" || !slices.Equal(a.Stretches, []string{"B", "C", "D"}) || a.Reason != "Cut." {
		t.Errorf("open: %+v", a)
	}
	if !slices.Equal(a.Includes, []string{"isolation-4-1", "isolation-2-1", "isolation-3-1"}) || a.Acknowledgements == nil || a.Weights != nil {
		t.Errorf("open: %+v", a)
	}
	for _, s := range []int{1, 2, 3} {
		st.end(s, 60, Isolation)
	}
	if a = st.only(t); a.KM.String() != "1-5" || len(a.Subregions) != 4 {
		t.Errorf("closed: %+v", a)
	}

	st = story{}
	st.raise(0, 0, Finding{Kind: api.ControlDown, Process: "control 1"})
	st.end(0, 9, api.ControlDown)
	if a = st.only(t); a.KM != nil || a.Place() != "control 1" {
		t.Errorf("a process's own: %+v", a)
	}
}

func TestAnAlarmIsAcknowledgedOnlyWhenEveryAskIs(t *testing.T) {
	st := story{}
	act := func(s, second int, step Step, by string) {
		st[s] = append(st[s], *Episodes(s, st[s])[0].Answer(at(second), step, api.Action{At: at(second).Stamp(), By: by}))
	}
	by := func(want ...string) {
		t.Helper()
		a := st.only(t)
		var got []string
		for _, action := range a.Acknowledgements {
			got = append(got, action.By)
		}
		if a.Acknowledged == nil {
			got = append(got, "not yet")
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	st.raise(1, 10, down(""))
	st.raise(2, 11, down(""))
	act(2, 11, Acknowledge, "ana")
	by("ana", "not yet")
	act(1, 30, Acknowledge, "ben")
	by("ana", "ben")
	st.raise(1, 20, Finding{Kind: api.NodeDown, Cause: "radio"}) // ben's replica had not heard of it
	by("ana", "ben", "not yet")
	act(1, 40, Clear, "cem")
	act(2, 41, Clear, "dan") // there was nothing left to acknowledge
	by("ana", "ben", "cem")
}

func TestTroubleIsWorseByALevelOrAQuarter(t *testing.T) {
	before := Extent{Level: 1, Size: 20}
	for e, want := range map[Extent]bool{{2, 0}: true, {1, 25}: true, {1, 24}: false} {
		if e.exceeds(before) != want {
			t.Errorf("%+v: want %v", e, want)
		}
	}
}

func TestEachProvenCheatAsksAndKeepsItsWeight(t *testing.T) {
	st := story{}
	cheat := func(s, second int, who message.Name) {
		st[s] = append(st[s], Event{At: at(second), Step: Raise, Finding: Finding{Kind: api.Misbehaviour, Cause: string(who), Reason: "It hid rows."}, Proven: []message.Name{who}})
	}
	for i, who := range []message.Name{"storage 1", "sensor 5", "storage 2"} {
		if cheat(1+i/2, 10+10*i, who); st.only(t).Acknowledged != nil || len(st.only(t).Weights) != i+1 || st.only(t).Reason != "It hid rows." {
			t.Errorf("with %s: %+v", who, st.only(t))
		}
		st.ack(11+10*i, "ana")
	}
}

func TestAnOpenAlarmHasTheKindOfWhatStillStands(t *testing.T) {
	for _, nodeFails := range []int{0, 4} { // before the control process, or after it
		st := story{}
		st.raise(0, 2, Finding{Kind: api.ControlDown, Process: "control 1"})
		st.raise(3, nodeFails, Finding{Kind: api.NodeDown})
		both := st.only(t)
		st.end(3, 20, api.NodeDown)
		eased := st.only(t)
		st.end(0, 40, api.ControlDown)
		if closed := st.only(t); both.Kind != api.NodeDown || eased.Kind != api.ControlDown || closed.Kind != api.NodeDown {
			t.Errorf("it is %s, then %s, and once closed %s", both.Kind, eased.Kind, closed.Kind)
		}
	}
}
