package client

import (
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

func TestAGapThatLeftTheWindowIsQueriedAgainAfterABreak(t *testing.T) {
	var b breaks
	begin := func() { b.note(api.Event{Answer: &api.Answer{Subregions: []api.Part{{Subregion: 1}, {Subregion: 2}}}}) }
	label := func(from api.Time, parts ...api.Part) *api.Missed {
		l := &api.Labeling{From: from, Subregions: parts}
		b.note(api.Event{Label: l})
		return l.Missed
	}
	begin()
	label(0)
	b.note(api.Event{Change: &api.Change{Entries: api.Entries{Gaps: []api.Gap{{Subregion: 2, From: 50, To: 50}}}}})
	if m := label(100); m != nil {
		t.Errorf("with no break it has missed %+v", m)
	}
	begin()
	if m := label(110, api.Part{Subregion: 2, Label: api.Unavailable}); m != nil {
		t.Errorf("while the subregion is unavailable it has missed %+v", m)
	}
	if m := label(120); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 49, To: 120}) {
		t.Errorf("after the break it has missed %+v", m)
	}
	if begin(); label(130) != nil {
		t.Error("it is told of the same gap twice")
	}
}

func TestAGapInTheWindowAtOneBreakIsQueriedAgainAfterTheNext(t *testing.T) {
	var b breaks
	resume := func(from api.Time, gaps ...api.Gap) *api.Missed {
		b.note(api.Event{Answer: &api.Answer{Subregions: []api.Part{{Subregion: 2}}, Gaps: gaps}})
		l := &api.Labeling{From: from}
		b.note(api.Event{Label: l})
		return l.Missed
	}
	resume(0, api.Gap{Subregion: 2, From: 50, To: 50})
	if m := resume(100, api.Gap{Subregion: 2, From: 130, To: 130}); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 49, To: 100}) {
		t.Errorf("after one break it has missed %+v", m)
	}
	if m := resume(200); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 100, To: 200}) {
		t.Errorf("after the next it has missed %+v", m)
	}
	if m := resume(300); m != nil {
		t.Errorf("with no gap left it has missed %+v", m)
	}
}

func TestARetiredSensorThatIsBackIsQueriedAgainAfterABreak(t *testing.T) {
	var b breaks
	label := func(from api.Time, retired int, parts ...api.Part) *api.Missed {
		l := &api.Labeling{From: from, Subregions: parts, Retired: map[int]int{2: retired}}
		b.note(api.Event{Label: l})
		return l.Missed
	}
	resume := func(from api.Time, retired int) *api.Missed {
		b.note(api.Event{Answer: &api.Answer{From: from, Subregions: []api.Part{{Subregion: 2, Retired: retired}}}})
		return label(from, retired)
	}
	resume(10, 0)
	label(20, 2)
	label(30, 0, api.Part{Subregion: 2, Label: api.Unavailable})
	if m := resume(40, 2); m != nil {
		t.Errorf("while both stay silent it has missed %+v", m)
	}
	if m := resume(50, 1); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 20, To: 50}) {
		t.Errorf("with one back during a break it has missed %+v", m)
	}
	if m := label(60, 0); m != nil {
		t.Errorf("with no break it has missed %+v", m)
	}
	if m := resume(70, 0); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 20, To: 70}) {
		t.Errorf("with one back before a break, and its backlog still to come, it has missed %+v", m)
	}
	if m := resume(80, 0); m != nil {
		t.Errorf("it is told again of %+v", m)
	}
}

// A part counts its retired sensors and does not name them, so these are also the events of one that stays silent.
func TestKnownIssueARetiredSensorsReturnInABreakIsHiddenByAnotherRetirement(t *testing.T) {
	var b breaks
	var l *api.Labeling
	for _, from := range []api.Time{10, 50} {
		b.note(api.Event{Answer: &api.Answer{From: from, Subregions: []api.Part{{Subregion: 2, Retired: 1}}}})
		l = &api.Labeling{From: from, Retired: map[int]int{2: 1}}
		b.note(api.Event{Label: l})
	}
	found := ""
	if l.Missed == nil {
		found = "one retired sensor is back and another is retired, and the first one's backlog is not missed"
	}
	known.Issue(t, found)
}
