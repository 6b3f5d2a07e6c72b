package ledger_test

import (
	"math"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

const borderIntervals = 6

// border is the ledgers of two shards of one subregion, with all their history sealed.
type border [2]*hours

// newBorder has a few slots that nobody heard. The second shard lacks the first's reports from a period on.
func newBorder(t *testing.T, lacksFrom roster.Period) (b border) {
	config := roster.DefaultConfig(1e15, 2)
	config.ShardSize = 1
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	end := borderIntervals * plan.IntervalPeriods()
	for s := range b {
		h := &hours{plan: plan, disk: disk.NewMemory(), now: plan.PeriodStart(end)}
		if h.Ledger, err = ledger.Open(h.now, plan, h.disk, keys.Authority{}, roster.Span{First: s, Last: s}); err != nil {
			t.Fatal(err)
		}
		for period := range end {
			var all []ledger.Verified
			for id := range roster.SensorID(plan.Enrolled()) {
				home, _ := plan.Home(id)
				if lacks := s == 1 && home == 0 && period >= lacksFrom; !lacks && (int(id)+int(period))%997 != 0 {
					all = append(all, reading(id, period, home, 500))
				}
			}
			h.Enter(all)
		}
		for _, interval := range h.Unsealed(s, roster.MaxPeriods) {
			adopt(h.Ledger, h.disk, h.now, h.Draft(interval))
		}
		h.Checkpoint(h.now)
		b[s] = h
	}
	return b
}

func (b border) highest() query.Query {
	return query.Query{Values: roster.Range{Min: 1001, Max: roster.MaxValue}, Subregions: []int{0, 1}, Bordering: []int{0, 1}, To: b[0].now - 1, Watermark: b[0].now}
}

func (b border) ask(q query.Query) (*api.Answer, error) {
	a := new(api.Answer)
	for s, h := range b {
		h.AppendPart(a, q, s, ledger.Standing{Facts: availability.Sound()})
	}
	return a, nil
}

func (b border) totals(a *api.Answer, _ error) api.Totals {
	return query.Heading(b[0].plan, api.Query{}, a).Totals
}

func TestAQueryAcrossABorderReadsOnlySummariesWhileTheShardsAgree(t *testing.T) {
	b := newBorder(t, math.MaxInt32)
	want := b.totals(b.ask(b.highest()))
	// With the segments themselves gone, only the summaries can answer.
	for s, h := range b {
		segment.Store{Disk: h.disk}.Expire(s, roster.MaxPeriods)
		h.Ledger, _ = ledger.Open(h.now, h.plan, h.disk, keys.Authority{}, roster.Span{First: s, Last: s})
	}
	asked := 0
	got := b.totals(query.Settle(b[0].plan, b.highest(), func(q query.Query) (*api.Answer, error) {
		asked++
		return b.ask(q)
	}))
	if got != want || got.Silent == 0 || asked != 1 {
		t.Errorf("%d calls give %+v, and all the rows %+v", asked, got, want)
	}
}

func TestSealedSlotsThatOneShardLacksAreCountedOnce(t *testing.T) {
	const lacksFrom = 500
	b := newBorder(t, lacksFrom)
	whole := newBorder(t, math.MaxInt32)
	want := whole.totals(whole.ask(whole.highest()))
	q := b.highest()
	q.Sparing = &query.Sparing{}
	if unnamed := b.totals(b.ask(q)); unnamed.Expected <= want.Expected {
		t.Fatalf("no slot is in both parts: %+v", unnamed)
	}
	got := b.totals(query.Settle(b[0].plan, b.highest(), func(asked query.Query) (*api.Answer, error) {
		q = asked
		return b.ask(q)
	}))
	if got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if !q.Sparing.Spares(0, lacksFrom/2) {
		t.Errorf("it read the rows of times on which the shards agree: %+v", q.Sparing)
	}
}
