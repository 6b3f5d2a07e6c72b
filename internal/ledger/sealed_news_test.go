package ledger_test

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

func TestAStreamIsToldToQueryWhatComesInASegment(t *testing.T) {
	plan := sealingPlan(t)
	sealer, twin := accountOf(t, plan), accountOf(t, plan)
	late := reading(sealer.id, 1, 2, 900)
	sealer.enter(late)

	q := query.Query{Kind: plan.Kind(sealer.id), Values: roster.AllValues, Subregions: []int{2}, From: twin.now.Add(-time.Minute), To: twin.now}
	var unread query.Unread
	twin.Listen(func(news []query.News) {
		for _, n := range news {
			unread.Note(&q, twin.now, n)
		}
	})
	twin.adopt(sealer.drafts()...)
	taken := plan.TimeOf(late.Slot).Stamp()
	if _, got := unread.Read(q, twin.now, nil); !reflect.DeepEqual(got.Missed, &api.Missed{Subregions: []int{2}, From: taken - 1, To: taken}) {
		t.Errorf("the stream gets %+v", got)
	}
	sealer.Listen(func(news []query.News) { t.Errorf("its own segment brings the sealer %+v", news) })
	sealer.adopt(sealer.drafts()...)
}
