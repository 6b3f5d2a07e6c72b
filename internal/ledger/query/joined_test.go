package query

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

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
