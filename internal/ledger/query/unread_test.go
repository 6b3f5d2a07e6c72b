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
	var got query.Query
	_, late := u.Read(q, 300, func(narrowed query.Query) api.Entries {
		got = narrowed
		return api.Entries{}
	})
	if !slices.Equal(got.Subregions, []int{1, 4}) || got.From != 229 || got.To != 280 || late.Len() > 0 {
		t.Errorf("it is narrowed to %+v", got)
	}
}

func TestReadingsAreKeptAsTheyCameUntilThereAreTooMany(t *testing.T) {
	const milli = roster.Time(time.Millisecond)
	q := query.Query{Kind: roster.Pressure, Values: roster.Range{Min: 850, Max: 900}, Subregions: []int{1}, To: 60_000 * milli}
	var u query.Unread
	var all []api.Reading
	for i := range roster.Time(1500) {
		n := query.News{Subregion: 1, Band: roster.Range{Min: 801, Max: 900}, Taken: (1 + i) * milli, Delivered: true, Value: 840}
		if u.Note(&q, q.To, n) {
			t.Fatal("a value that is out of range concerns it")
		}
		n.Value = 860
		u.Note(&q, q.To, n)
		if all = append(all, api.Reading{Subregion: 1, Time: n.Taken.Stamp(), Value: 86}); i == 100 {
			if news, _ := u.Read(q, q.To, nil); !slices.Equal(news.Readings, all) {
				t.Errorf("it has kept %v", news.Readings)
			}
		}
	}
	// The ledger may give some again.
	news, _ := u.Read(q, q.To, func(q query.Query) api.Entries { return api.Entries{Readings: all[q.From.Stamp()-5 : q.To.Stamp()]} })
	if !slices.Equal(news.Readings, all) {
		t.Errorf("it gives %d of %d readings", len(news.Readings), len(all))
	}
}

func TestAnOverdueDigestNeedsNoLedgerAndIsSentOnlyIfTheWindowPassesIt(t *testing.T) {
	const second = roster.Time(time.Second)
	q := query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: []int{1}, To: 600 * second, Watermark: 582 * second}
	answer := func(from roster.Time) *api.Answer {
		return &api.Answer{From: from.Stamp(), To: (q.To + from).Stamp(), Watermark: (q.Watermark + from).Stamp()}
	}
	var feed query.Feed
	feed.Confirm(feed.Begin(), answer(0))
	var u query.Unread
	for _, taken := range []roster.Time{second, 300 * second, second} {
		u.Note(&q, q.To, query.News{Subregion: 1, Band: roster.Range{Min: 801, Max: 900}, Taken: taken})
	}
	news, _ := u.Read(q, q.To, nil)
	if c := feed.Hear(news); c != nil {
		t.Errorf("before a round has them as gaps, the reader gets %+v", c)
	}
	if c, _ := feed.Confirm(feed.Begin(), answer(2*second)); c == nil || c.Late.Len() != 1 || c.Late.Pending[0].Time != second.Stamp() {
		t.Errorf("as the window passes the first, the reader gets %+v", c)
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
	news, late := u.Read(q, 2*minute, nil)
	u = query.Unread{}
	if c := feed.HearLate(late); news.Len() > 0 || c.Len() > 0 || c.Late.Len() != 2 || c.Late.Pending[0].Sensor != 1 || c.Late.Readings[0].Value != 86 {
		t.Errorf("got %+v", late)
	}

	const many = 5000
	for i := range roster.Time(many) {
		u.Note(&q, 2*minute, query.News{Subregion: 1, Band: high, Taken: i * roster.Time(time.Millisecond)})
	}
	_, late = u.Read(q, 2*minute, nil)
	sent := feed.HearLate(late).Late.Len()
	_, label := feed.Confirm(feed.Begin(), &api.Answer{})
	if m := label.Missed; m == nil || m.From != api.Time(sent-1) || m.To != many-1 {
		t.Errorf("%d were sent, and %+v missed", sent, m)
	}
}
