package ledger

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// The shelves may have excerpts of other blocks and bounds, or none, and the window may lie anywhere.
func TestWarmingChangesNoAnswer(t *testing.T) {
	const periods = shelvedBlocks*blockPeriods + 20
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(t, r, 2, 6, periods, 0.2)
	end := l.plan.PeriodStart(periods)
	instant := func() roster.Time {
		return []roster.Time{-1, end, end.Add(1e5 * time.Hour), roster.Time(r.Int64N(int64(end))), l.plan.PeriodStart(roster.Period(r.IntN(periods))) - 1}[r.IntN(5)]
	}
	for range 1000 {
		q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.Range{Min: roster.Value(r.IntN(900)), Max: 800}, From: instant(), To: instant(), Watermark: min(end, instant())}
		var answers [2]api.Answer
		for i := range answers {
			shared := excerpt.List{TakesSilences: true}
			_ = l.AppendLongPart(&answers[i], &shared, q, 0, Standing{}, func() error { return nil })
			shared.MoveAllTo(&answers[i])
			l.warm(&q, []int{0, 1})
		}
		if !reflect.DeepEqual(answers[0], answers[1]) {
			t.Fatalf("%+v has another answer once it is warm", q)
		}
	}
}
