package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// Each window is asked for until a view has kept its cuts, and is then moved onto a slot, or just beside one.
func TestKeptCutsChangeNoAnswer(t *testing.T) {
	const periods, sensors, subregions = 12, 6, 3
	served := 0
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 2))
		l := filled(t, r, subregions, sensors, 0, 0)
		anySensor := func() roster.SensorID { return roster.SensorID(r.IntN(subregions * sensors)) }
		beside := func(p roster.Period) roster.Time {
			return l.plan.TimeOf(roster.Slot{Sensor: anySensor(), Period: p + roster.Period(r.IntN(5)/4)}).Add(time.Duration(r.IntN(3)-1) * time.Millisecond)
		}
		text := func(q query.Query, shared *excerpt.List) []byte {
			a := q.EmptyAnswer()
			appendAll(l, a, shared, q)
			for source := range shared.Silences() {
				if source.Cutting != nil {
					served++
				}
			}
			query.ConcludeSharing(l.plan, api.Query{Kind: "pressure"}, a, shared)
			text, err := export.SharingFormats["json"].Append(nil, a, shared, nil)
			if err != nil {
				t.Fatal(err)
			}
			return text
		}
		for step := range 60 {
			switch heard := reports(l.plan, r, roster.Slot{Sensor: anySensor(), Period: roster.Period(r.IntN(periods))}); r.IntN(12) {
			case 0:
				l.EnterCarried([]report.Digest{{Claim: heard.Claim(l.plan)}})
			case 1, 2, 3:
				heard.Witnessed, heard.HasReading = []report.Claim{heard.Claim(l.plan)}, false
				fallthrough
			default:
				l.Enter([]Verified{heard})
			}
			q := query.Query{Subregions: api.Span(0, subregions-1), Values: roster.AllValues, To: l.plan.PeriodStart(periods), Watermark: l.plan.PeriodStart(periods)}
			text(q, nil) // so that one view serves all the windows
			q.From, q.Watermark = beside(1), beside(periods-3)
			for i := range keptEvery + 2*firstKept {
				moved := q
				switch n := r.IntN(6); {
				case i < firstKept:
				case n < 2:
					moved.From = beside(1)
				case n < 4:
					moved.Watermark = beside(periods - 3)
				case n < 5:
					moved.Filter.Sensors = api.SensorSet{{0, int(anySensor())}}
				}
				moved.Values.Min = roster.Value(r.IntN(900)) // which decides whether a carried slot is listed
				anew := moved
				if anew.Filter.IsZero() { // this one leaves out no sensor, but with it nothing is kept
					anew.Filter.Sensors = api.SensorSet{{0, 1000}}
				}
				if got, want := text(moved, &excerpt.List{TakesSilences: r.IntN(4) > 0}), text(anew, nil); !bytes.Equal(got, want) {
					t.Fatalf("seed %d, step %d: with kept cuts\n%s\nand without\n%s", seed, step, got, want)
				}
			}
		}
	}
	if served < 1000 {
		t.Fatalf("only %d parts had kept cuts", served)
	}
}
