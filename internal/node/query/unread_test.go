package query_test

import (
	"slices"
	"testing"

	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

func TestAQueryIsNarrowedToAllOfItsNewsAndNoOther(t *testing.T) {
	high := roster.Range{Min: 801, Max: 900}
	q := query.Query{Kind: roster.Pressure, Values: high, Subregions: []int{1, 2, 4}, From: 100, To: 200}
	var u query.Unread
	for _, n := range []query.News{{Subregion: 4, Taken: 250}, {Subregion: 1, Taken: 280}, {Subregion: 4, Taken: 230}, {Subregion: 1, Taken: 240}} {
		if n.Band = high; !u.Note(&q, n) {
			t.Errorf("%+v does not concern it", n)
		}
	}
	for _, n := range []query.News{{Subregion: 3, Band: high}, {Subregion: 2}, {Subregion: 2, Band: high, Kind: roster.Moisture}} {
		if u.Note(&q, n) {
			t.Errorf("%+v concerns it", n)
		}
	}
	if got := u.Take(q, 300); !slices.Equal(got.Subregions, []int{1, 4}) || got.From != 229 || got.To != 280 || u.Take(q, 300).Subregions != nil {
		t.Errorf("it is narrowed to %+v", got)
	}
}
