package query

import (
	"testing"
	"time"

	"example.com/levee/api"
)

func TestAFloodsPartsSharePiecesWithinTheirShards(t *testing.T) {
	plan := threeShards(t)
	q := Query{Subregions: api.Span(0, 23), From: plan.Start, To: plan.Start.Add(10 * time.Minute)}
	head := q.EmptyAnswer()
	for _, s := range q.Subregions {
		head.Subregions = append(head.Subregions, api.Part{Subregion: s})
		if s < 12 {
			head.Tallies = append(head.Tallies, api.Tally{Subregion: s, Readings: 1500, Newest: q.To.Stamp()})
		}
	}
	rows, _ := NewRows(plan, q, head, 8000)
	for _, want := range []string{"0-4", "5-7", "8-11", ""} {
		if got := api.Subregions(PieceOf(rows.Next()).Subregions).String(); got != want {
			t.Errorf("a piece asks for %q, not %q", got, want)
		}
	}
	if left := rows.Next(); left != nil {
		t.Errorf("%d slices are left", len(left))
	}
}
