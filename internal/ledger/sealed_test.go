package ledger_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// adopt seals a draft, and has the ledger on the disk adopt it.
func adopt(l *ledger.Ledger, d disk.Disk, now roster.Time, seg *segment.Segment) {
	id, signed := seg.Sign(keys.Authority{}.Signer())
	segment.Store{Disk: d}.Put(id, signed)
	l.Adopt(id)
}

// hours is a ledger of two subregions of the default size, with every reading of some hours.
type hours struct {
	*ledger.Ledger
	plan *roster.Plan
	disk *disk.Memory
	now  roster.Time
}

func newHours(t testing.TB, count int, filled bool) *hours {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	if err != nil {
		t.Fatal(err)
	}
	h := &hours{plan: plan, disk: disk.NewMemory(), now: plan.PeriodStart(roster.Period(count) * plan.IntervalPeriods())}
	h.Ledger, err = ledger.Open(h.now, plan, h.disk, keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for period := roster.Period(0); filled && period < plan.PeriodAt(h.now); period++ {
		var all []ledger.Verified
		for id := range roster.SensorID(plan.Enrolled()) {
			r := reading(id, period, int(id)/200, roster.Value(500+130*random.NormFloat64()))
			r.X = uint8(period)
			if random.IntN(5000) == 0 {
				r = ledger.Verified{Report: &report.Report{}, Witnessed: []report.Claim{r.Claim(plan)}}
			}
			if random.IntN(5000) != 0 {
				all = append(all, r)
			}
		}
		h.Enter(all)
	}
	return h
}

func (h *hours) drafts() (all []*segment.Segment) {
	for s := range 2 {
		for _, interval := range h.Unsealed(s, roster.MaxPeriods) {
			all = append(all, h.Draft(interval))
		}
	}
	return all
}

func (h *hours) ask(q query.Query) *api.Answer {
	a := new(api.Answer)
	q.Watermark = h.now
	h.AppendPart(a, q, 0, ledger.Standing{Facts: availability.Sound()})
	return a
}

func TestSummariesGiveTheAnswersThatThePagesDid(t *testing.T) {
	pages, sealed := newHours(t, 4, true), newHours(t, 4, false)
	for _, seg := range slices.Backward(pages.drafts()) {
		adopt(sealed.Ledger, sealed.disk, sealed.now, seg)
	}
	for _, values := range []roster.Range{{Min: 1001, Max: roster.MaxValue}, {Min: 850, Max: 900}, {Min: 845, Max: 900}, {Min: 801, Max: 2000},
		{Min: roster.MinValue, Max: -100}, {Min: roster.MinValue, Max: 30}} {
		for _, edge := range []roster.Time{-1e6, 0, 1e6, 45e9} {
			q := query.Query{Values: values, From: pages.plan.Start + edge, To: pages.plan.PeriodStart(360) - edge, AllGaps: edge != 0}
			if want, got := pages.ask(q), sealed.ask(q); !reflect.DeepEqual(want, got) {
				t.Fatalf("%+v:\nthe pages give %+v\nthe segments %+v", q, want, got)
			}
		}
	}

	// With the segments themselves gone, only the summaries can have answered.
	segment.Store{Disk: sealed.disk}.Expire(0, roster.MaxPeriods)
	sealed.Checkpoint(sealed.now)
	sealed.Ledger, _ = ledger.Open(sealed.now, sealed.plan, sealed.disk, keys.Authority{}, roster.Span{Last: 1})
	q := query.Query{Values: roster.Range{Min: 1001, Max: roster.MaxValue}, To: pages.now - 1}
	if want, got := pages.ask(q), sealed.ask(q); !reflect.DeepEqual(want, got) {
		t.Fatalf("the pages give %+v\nthe summaries %+v", want, got)
	}
}

func BenchmarkAdoptAnHour(b *testing.B) {
	seg := newHours(b, 1, true).drafts()[0]
	id, signed := seg.Sign(keys.Authority{}.Signer())
	for b.Loop() {
		b.StopTimer()
		h := newHours(b, 1, false)
		segment.Store{Disk: h.disk}.Put(id, signed)
		b.StartTimer()
		h.Adopt(id)
	}
}

func BenchmarkDraftAnHour(b *testing.B) {
	h := newHours(b, 1, true)
	for b.Loop() {
		h.Draft(segment.IntervalAt(h.plan, 0, 0)).Sign(keys.Authority{}.Signer())
	}
}
