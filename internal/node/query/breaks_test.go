package query

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

func TestABreakInAnotherShardsNewsSaysToQueryTheGapsThatHavePassed(t *testing.T) {
	l := &levee{witnessed: map[slot]bool{{1, 90}: true}}
	var feed Feed
	missedAt := func(r Round, to api.Time) *api.Missed {
		_, label := feed.Confirm(r, l.answer(to, to))
		return label.Missed
	}
	missedAt(feed.Begin(), 100)
	early := feed.Begin()
	feed.Resume([]int{0, 1})
	if m := missedAt(early, 115); m != nil {
		t.Errorf("a round from before the news resumed gave %+v", m)
	}
	if m, want := missedAt(feed.Begin(), 120), (&api.Missed{Subregions: []int{1}, From: 89, To: 100}); !reflect.DeepEqual(m, want) {
		t.Errorf("got %+v, want %+v", m, want)
	}
	feed.Resume([]int{0, 1})
	if m := missedAt(feed.Begin(), 125); m != nil {
		t.Errorf("with no new gap, a second break gave %+v", m)
	}
}

func TestAReaderWhoJoinsWhileAShardIsOutIsToldWhatItsFirstWindowLacked(t *testing.T) {
	var l levee
	var feed Feed
	feed.Confirm(feed.Begin(), l.answer(100, 100))
	out := l.answer(105, 100)
	out.Subregions[1].Label = api.Unavailable
	feed.Confirm(feed.Begin(), out)
	feed.Joined()
	_, label := feed.Confirm(feed.Begin(), l.answer(110, 110))
	if want := (&api.Missed{Subregions: []int{1}, From: 85, To: 90}); !reflect.DeepEqual(label.Missed, want) {
		t.Errorf("got %+v, want %+v", label.Missed, want)
	}
}

func TestEachBreakInAnotherShardsNewsSaysToQueryItsExcusedSlots(t *testing.T) {
	var l levee
	var feed Feed
	missedAt := func(to api.Time) *api.Missed {
		a := l.answer(to, to)
		a.Subregions[1].Retired = 1
		_, label := feed.Confirm(feed.Begin(), a)
		return label.Missed
	}
	missedAt(100)
	feed.Resume([]int{0, 1})
	if m := missedAt(105); m != nil {
		t.Errorf("news that began with the feed gave %+v", m)
	}
	for _, to := range []api.Time{110, 115} {
		feed.Resume([]int{0, 1})
		if m, want := missedAt(to), (&api.Missed{Subregions: []int{1}, From: 80, To: to - 20}); !reflect.DeepEqual(m, want) {
			t.Errorf("got %+v, want %+v", m, want)
		}
		if m := missedAt(to + 1); m != nil {
			t.Errorf("with no break it gave %+v", m)
		}
	}
}

func TestABreakInAnotherShardsNewsSaysToQueryWhatPassedAheadOfTheWatermark(t *testing.T) {
	var l levee
	var feed Feed
	for _, round := range [][2]api.Time{{100, 90}, {112, 90}, {115, 115}} {
		if _, label := feed.Confirm(feed.Begin(), l.answer(round[0], round[1])); label.Missed != nil {
			t.Errorf("with no break it gave %+v", label.Missed)
		}
	}
	feed.Resume([]int{1})
	_, label := feed.Confirm(feed.Begin(), l.answer(120, 120))
	if want := (&api.Missed{Subregions: []int{1}, From: 90, To: 100}); !reflect.DeepEqual(label.Missed, want) {
		t.Errorf("got %+v, want %+v", label.Missed, want)
	}
}
