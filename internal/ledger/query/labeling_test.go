package query

import (
	"testing"

	"example.com/levee/api"
)

func TestALabelHasEveryPartAndTheTotalsOnlyIfAskedFor(t *testing.T) {
	for _, all := range []bool{false, true} {
		feed, a := Feed{AllParts: all}, &api.Answer{Label: api.Complete, Subregions: []api.Part{{Label: api.Complete}}}
		change, label := feed.Confirm(feed.Begin(), a)
		if change != nil || (len(label.Subregions) > 0) != all || (label.Totals != nil) != all {
			t.Errorf("all parts: %v; the change is %+v, the label %+v", all, change, label)
		}
	}
}

func TestAPendingEntryStretchesTheWindow(t *testing.T) {
	var feed Feed
	feed.Confirm(feed.Begin(), &api.Answer{To: 10, Watermark: 5})
	if feed.Hear(api.Entries{Pending: []api.Pending{{Time: 12}}}); feed.Snapshot().Answer().To != 12 {
		t.Errorf("it ends at %v", feed.Snapshot().Answer().To)
	}
}

func TestAFeedKeepsNewsOnlyForRoundsThatBeganBeforeIt(t *testing.T) {
	var feed Feed
	feed.Hear(api.Entries{Readings: []api.Reading{{Time: 7}}})
	round := feed.Begin()
	if feed.Confirm(round, &api.Answer{To: 10, Watermark: 5}); len(feed.recent) > 0 {
		t.Errorf("it keeps %+v", feed.recent)
	}
	if _, label := feed.Confirm(round, new(api.Answer)); label != nil {
		t.Error("one round gives two labels")
	}
}
