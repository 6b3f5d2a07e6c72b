package query_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

func TestAQueryIsNarrowedToAllOfItsNewsAndNoOther(t *testing.T) {
	high := roster.Range{Min: 801, Max: 900}
	q := query.Query{Kind: roster.Pressure, Values: high, Subregions: []int{1, 2, 4}, From: 100, To: 200}
	var u query.Unread
	for _, n := range []query.News{{Subregion: 4, Taken: 250}, {Subregion: 1, Taken: 280}, {Subregion: 4, Taken: 230}, {Subregion: 1, Taken: 240}} {
		if n.Band = high; !u.Note(&q, 300, n) {
			t.Errorf("%+v does not concern it", n)
		}
	}
	for _, n := range []query.News{{Subregion: 3, Band: high}, {Subregion: 2}, {Subregion: 2, Band: high, Kind: roster.Moisture}} {
		if u.Note(&q, 300, n) {
			t.Errorf("%+v concerns it", n)
		}
	}
	got, late := u.Take(q, 300)
	if again, _ := u.Take(q, 300); !slices.Equal(got.Subregions, []int{1, 4}) || got.From != 229 || got.To != 280 || late.Len() > 0 || again.Subregions != nil {
		t.Errorf("it is narrowed to %+v", got)
	}
}

func TestNewsTooLateForTheWindowIsSentOrSaidToBeMissed(t *testing.T) {
	const minute = roster.Time(time.Minute)
	high := roster.Range{Min: 801, Max: 900}
	q := query.Query{Kind: roster.Pressure, Values: roster.Range{Min: 850, Max: 900}, Subregions: []int{1}, To: minute, Filter: query.Filter{KM: &api.KMRange{To: 1}}}
	var u query.Unread
	for _, n := range []query.News{{Sensor: 1}, {Sensor: 2, Delivered: true, Value: 860}, {Sensor: 3, Delivered: true, Value: 840}, {Sensor: 4, Delivered: true, Value: 860, KM: 2}} {
		n.Subregion, n.Band = 1, high
		u.Note(&q, 2*minute, n)
	}
	var feed query.Feed
	feed.Confirm(feed.Begin(), &api.Answer{})
	narrowed, late := u.Take(q, 2*minute)
	if c := feed.HearLate(late); narrowed.Subregions != nil || c.Len() > 0 || c.Late.Len() != 2 || c.Late.Pending[0].Sensor != 1 || c.Late.Readings[0].Value != 86 {
		t.Errorf("got %+v", late)
	}

	const many = 5000
	for i := range roster.Time(many) {
		u.Note(&q, 2*minute, query.News{Subregion: 1, Band: high, Taken: i * roster.Time(time.Millisecond)})
	}
	_, late = u.Take(q, 2*minute)
	sent := feed.HearLate(late).Late.Len()
	_, label := feed.Confirm(feed.Begin(), &api.Answer{})
	if m := label.Missed; m == nil || m.From != api.Time(sent-1) || m.To != many-1 {
		t.Errorf("%d were sent, and %+v missed", sent, m)
	}
}
