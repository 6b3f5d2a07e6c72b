package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Whatever has arrived, the watermark moves exactly as far as it can without another gap,
// now or when more has arrived.
func TestTheWatermarkStopsJustBeforeTheNextGap(t *testing.T) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares = []int{6, 6, 6}, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		now := plan.PeriodStart(2).Add(time.Duration(rapid.IntRange(0, 30_000).Draw(t, "now")) * time.Millisecond)
		l, err := Open(now, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2})
		if err != nil {
			t.Fatal(err)
		}
		witness := func(h report.Header) {
			l.Enter([]Verified{{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(plan)}}})
		}
		// overdue has the silent slots that are older than lag, and runs the times of the pressures that follow a silent one.
		var overdue []report.Header
		runs := map[roster.Time]bool{}
		for home := range 3 {
			for _, id := range plan.Members(home) {
				silentBefore := false
				for p := range plan.LastDue(id, now) + 1 {
					h := report.Header{Slot: roster.Slot{Sensor: id, Period: p}, Subregion: home, HasReading: true, X: 250}
					h.Value = rapid.SampledFrom([]roster.Value{300, 900}).Draw(t, "value")
					fate := rapid.SampledFrom([]string{"delivered", "delivered", "witnessed", "silent"}).Draw(t, "fate")
					switch fate {
					case "delivered":
						l.Enter([]Verified{{Report: &report.Report{Header: h}}})
					case "witnessed":
						witness(h)
					case "silent":
						if runs[plan.TimeOf(h.Slot)] = silentBefore && plan.Kind(id) == roster.Pressure; plan.TimeOf(h.Slot) <= now.Add(-plan.Lag) {
							overdue = append(overdue, h)
						}
					}
					silentBefore = fate == "silent"
				}
			}
		}
		q := query.Query{Kind: roster.Pressure, Values: roster.Range{Min: 801, Max: roster.MaxValue},
			From: plan.Start, To: now, Watermark: now.Add(-plan.Lag), AllGaps: rapid.Bool().Draw(t, "all")}
		missing := func(watermark roster.Time) int {
			a, at := new(api.Answer), q
			at.Watermark = watermark
			l.AppendPart(a, at, 1, Standing{Facts: availability.Sound()})
			return len(a.Gaps) + a.Subregions[0].Silent
		}
		moved := l.AccountedFor(&q, now, 1)
		if moved < q.Watermark || moved > now || missing(moved) != missing(q.Watermark) {
			t.Fatalf("moving from %v to %v adds a gap, or is out of bounds", q.Watermark, moved)
		}
		if moved < now && missing(moved+1) == missing(moved) && !runs[moved+1] {
			t.Fatalf("it stops at %v for no gap", moved)
		}
		for _, h := range overdue {
			if witness(h); missing(moved) != missing(q.Watermark) {
				t.Fatalf("a digest of %v adds a gap before %v", h.Slot, moved)
			}
		}
	})
}

// BenchmarkWatermark is BenchmarkAnswer's example query, with every slot of the last second still unheard.
func BenchmarkWatermark(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(b, r, 200, 200, 30, 0)
	now := l.plan.PeriodStart(30).Add(time.Second)
	q := query.Query{Values: roster.Range{Min: 801, Max: roster.MaxValue}, From: now.Add(-10 * time.Minute), To: now, Watermark: now.Add(-l.plan.Lag)}
	for b.Loop() {
		limit := now
		for first, i := r.IntN(184), 0; i < 16; i++ {
			limit = l.AccountedFor(&q, limit, first+i)
		}
	}
}
