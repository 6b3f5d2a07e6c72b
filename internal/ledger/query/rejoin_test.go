package query

import (
	"reflect"
	"testing"

	"example.com/levee/api"
)

// minuteFrom is the answer for a window of a minute, with a watermark near its end.
func minuteFrom(from api.Time, e api.Entries) *api.Answer {
	a := &api.Answer{Subregions: []api.Part{{Label: api.GapsExplained, Expected: 5}}, Gaps: e.Gaps, Readings: e.Readings}
	a.From, a.To, a.Watermark = from, from+60000, from+55000
	return a
}

var (
	edgeGap     = api.Entries{Gaps: []api.Gap{{Sensor: 1, From: 1100, To: 1100}}}
	edgeReading = api.Entries{Readings: []api.Reading{{Sensor: 1, Time: 1100, Value: 90}}}
	edgeBand    = api.Entries{Pending: []api.Pending{{Sensor: 1, Time: 1100, Band: api.Band{new(80.0), nil}}}}
)

func lateIn(c *api.Change) api.Entries {
	if c == nil || c.Late == nil {
		return api.Entries{}
	}
	return *c.Late
}

func TestWhatComesAsAReaderJoinsIsSentThoughTheWindowPassesIt(t *testing.T) {
	sealed := &api.Missed{Subregions: []int{0}, From: 1099, To: 1100}
	for name, tc := range map[string]struct {
		hear   func(*Feed)
		late   api.Entries
		missed *api.Missed
	}{
		"a late reading":          {func(f *Feed) { f.HearLate(Late{Entries: edgeReading}) }, edgeReading, nil},
		"a late band":             {func(f *Feed) { f.HearLate(Late{Entries: edgeBand}) }, edgeBand, nil},
		"a reading in the window": {func(f *Feed) { f.Hear(edgeReading) }, edgeReading, nil},
		"a segment":               {func(f *Feed) { f.HearLate(Late{Missed: sealed}) }, api.Entries{}, sealed},
	} {
		for _, first := range []bool{true, false} {
			var f Feed
			earlier := f.Begin()
			// The reader waits for this round, and gets nothing that is posted meanwhile.
			opening := f.Begin()
			tc.hear(&f)
			if !first {
				f.Confirm(earlier, minuteFrom(500, edgeGap))
			}
			f.Confirm(opening, minuteFrom(1000, edgeGap))
			f.Joined()

			change, label := f.Confirm(f.Begin(), minuteFrom(1500, api.Entries{}))
			if late := lateIn(change); !reflect.DeepEqual(late, tc.late) || !reflect.DeepEqual(label.Missed, tc.missed) {
				t.Errorf("%s, at the feed's first answer (%t): %+v is late, and %+v missed", name, first, late, label.Missed)
			}
		}
	}
}

func TestABandThatTheWindowPassesBeforeTheNextAnswerIsLate(t *testing.T) {
	for _, start := range []api.Time{1000, 1200} {
		var f Feed
		f.Confirm(f.Begin(), minuteFrom(start, api.Entries{}))
		atOnce := lateIn(f.Hear(edgeBand))
		change, _ := f.Confirm(f.Begin(), minuteFrom(1500, api.Entries{}))
		if late := append(atOnce.Pending, lateIn(change).Pending...); !reflect.DeepEqual(late, edgeBand.Pending) {
			t.Errorf("in a window from %d, the late bands are %+v", start, late)
		}
	}
}

func TestWhatEveryReaderHasIsNotLateAsTheWindowPassesIt(t *testing.T) {
	banded := api.Entries{Gaps: []api.Gap{{Sensor: 1, From: 1100, To: 1100, Band: &edgeBand.Pending[0].Band}}}
	for name, tc := range map[string]struct {
		standing api.Entries
		hear     func(*Feed)
	}{
		"a reading that was sent":         {edgeGap, func(f *Feed) { f.Hear(edgeReading) }},
		"a reading that was sent as late": {edgeGap, func(f *Feed) { f.HearLate(Late{Entries: edgeReading}) }},
		"a band that is a gap":            {banded, func(f *Feed) { f.Hear(edgeBand) }},
		"a band whose reading is there":   {edgeReading, func(f *Feed) { f.Hear(edgeBand) }},
	} {
		var f Feed
		f.Confirm(f.Begin(), minuteFrom(1000, tc.standing))
		f.Joined()
		tc.hear(&f)
		if change, _ := f.Confirm(f.Begin(), minuteFrom(1500, api.Entries{})); change != nil && change.Late != nil {
			t.Errorf("%s is late: %+v", name, change.Late)
		}
	}
}

func TestRowsThatAreLeftToARoundAreMissedIfTheWindowPassesThemFirst(t *testing.T) {
	for from, want := range map[api.Time]*api.Missed{1900: nil, 2500: {Subregions: []int{0}, From: 2000, To: 2500}} {
		var f Feed
		earlier := f.Begin()
		f.Expect(&api.Missed{Subregions: []int{0}, From: 2000, To: 50_000})
		f.Confirm(earlier, minuteFrom(1000, api.Entries{})) // it began too soon to count
		if _, label := f.Confirm(f.Begin(), minuteFrom(from, api.Entries{})); !reflect.DeepEqual(label.Missed, want) {
			t.Errorf("with a window from %d, %+v is missed", from, label.Missed)
		}
		if _, label := f.Confirm(f.Begin(), minuteFrom(3000, api.Entries{})); label.Missed != nil {
			t.Errorf("after a round has had them, %+v is missed", label.Missed)
		}
	}
}
