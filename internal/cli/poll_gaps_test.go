package cli

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAGapThatLeftTheWindowIsQueriedAgainAfterABreak(t *testing.T) {
	var b pollGaps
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
	var b pollGaps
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

// A count that stays, or rises, can hide one sensor's return behind another's retirement. One that is 0 can be that
// of a sensor which has been enrolled, or has no slot in a short window.
func TestExcusedSlotsAreQueriedAgainAfterEveryBreakWhateverTheCount(t *testing.T) {
	var b pollGaps
	label := func(from api.Time, retired int, parts ...api.Part) *api.Missed {
		l := &api.Labeling{From: from, Subregions: parts, Retired: map[int]int{2: retired}}
		b.note(api.Event{Label: l})
		return l.Missed
	}
	resume := func(from api.Time, retired int) *api.Missed {
		b.note(api.Event{Answer: &api.Answer{From: from, Subregions: []api.Part{{Subregion: 1}, {Subregion: 2, Retired: retired}}}})
		return label(from, retired)
	}
	if m := resume(5, 0).Join(resume(10, 0)); m != nil {
		t.Errorf("with no sensor retired it has missed %+v", m)
	}
	label(20, 0)
	label(25, 0, api.Part{Subregion: 2, Label: api.Unavailable}) // a sensor may be retired from here on
	label(30, 2)
	for i, retired := range []int{2, 3, 1, 0, 0} {
		from := api.Time(40 + 10*i)
		if m := resume(from, retired); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 20, To: from}) {
			t.Errorf("after break %d, with %d retired, it has missed %+v", i, retired, m)
		}
		if m := label(from+5, retired); m != nil {
			t.Errorf("with no break it has missed %+v", m)
		}
	}
}

func TestARetiredSensorsReturnInABreakIsNotHiddenByAnotherRetirement(t *testing.T) {
	var b pollGaps
	for from, want := range []*api.Missed{nil, {Subregions: []int{2}, From: 0, To: 1}} {
		b.note(api.Event{Answer: &api.Answer{From: api.Time(from), Subregions: []api.Part{{Subregion: 2, Retired: 1}}}})
		l := &api.Labeling{From: api.Time(from), Retired: map[int]int{2: 1}}
		if b.note(api.Event{Label: l}); !reflect.DeepEqual(l.Missed, want) {
			t.Errorf("connection %d has missed %+v, want %+v", from, l.Missed, want)
		}
	}
}

func TestHoweverShortABreakIsWhatTheWindowHasPassedUnvouchedIsMissed(t *testing.T) {
	var v polledWindow
	poll := func(to api.Time) *api.Missed {
		return v.Polled(&api.Answer{From: to - 3000, Watermark: to - 2500, To: to, Subregions: []api.Part{{Subregion: 2}}})
	}
	if m := poll(10_000).Join(poll(10_400)); m != nil {
		t.Errorf("with all of it vouched for, it has missed %+v", m)
	}
	if m := poll(11_400); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 7900, To: 8400}) {
		t.Errorf("it has missed %+v", m)
	}
}

func TestAStreamThatBeginsInABreakHasMissedItsStart(t *testing.T) {
	first := func(v polledWindow, started api.Time) *api.Missed {
		return v.Polled(&api.Answer{Started: started, From: 900_000, Watermark: 925_000, To: 930_000, Subregions: []api.Part{{Subregion: 2}}})
	}
	var v polledWindow
	if m := first(v, 0); m != nil {
		t.Errorf("with no failure it has missed %+v", m)
	}
	v.Failed(time.Now().Add(-time.Minute))
	if m := first(v, 0); m == nil || m.From > 840_000 || m.To != 900_000 {
		t.Errorf("after a minute's tries it has missed %+v", m)
	}
	if m := first(v, 880_001); !reflect.DeepEqual(m, &api.Missed{Subregions: []int{2}, From: 880_000, To: 900_000}) {
		t.Errorf("in a network that began meanwhile it has missed %+v", m)
	}
}
