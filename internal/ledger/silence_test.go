package ledger

import (
	"reflect"
	"slices"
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

// One sensor wanders at up to its top speed, and each reading is delivered,
// witnessed or lost. Every reading must then show in the subregion where it
// was really taken, whatever the order of arrival and across checkpoints.
func TestEveryReadingIsARowOrAGapWhereItWasTaken(t *testing.T) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares, config.Length = []int{1, 1, 1}, 0, 200
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	const sensor, periods = 1, 2*chunkPeriods + 9
	now := plan.PeriodStart(periods).Add(time.Minute)
	rapid.Check(t, func(t *rapid.T) {
		var truth []report.Header
		var reports []Verified
		x, fate := rapid.Float64Range(200, 399).Draw(t, "x"), 0
		for p := range roster.Period(periods) {
			h := report.Header{Slot: roster.Slot{Sensor: sensor, Period: p}, Subregion: plan.SubregionAt(x), HasReading: true, Value: 900}
			h.X = uint8((x/plan.Length - float64(h.Subregion)) * 256)
			truth = append(truth, h)
			if rapid.IntRange(0, 5).Draw(t, "change") == 0 {
				fate = rapid.IntRange(0, 2).Draw(t, "fate")
			}
			switch {
			case fate == 0 || p == periods-1:
				reports = append(reports, Verified{Report: &report.Report{Header: h}})
			case fate == 1:
				reports = append(reports, Verified{Report: &report.Report{}, Witnessed: []report.Claim{h.Claim(plan)}})
			}
			x = max(0, min(599, x+45*rapid.Float64Range(-1, 1).Draw(t, "step")))
		}

		answer := func(order []Verified, restartAt int) *api.Answer {
			d := disk.NewMemory()
			open := func() *Ledger {
				l, err := Open(now, plan, d, keys.Authority{}, roster.Span{Last: 2})
				if err != nil {
					t.Fatal(err)
				}
				return l
			}
			l := open()
			l.Enter(order[:restartAt])
			l.Checkpoint(now)
			l = open()
			if conflicts := l.Enter(order[restartAt/2:]); conflicts != nil {
				t.Fatalf("an honest sensor was in conflict: %v", conflicts)
			}
			a := new(api.Answer)
			for s := range 3 {
				l.AppendPart(a, query.Query{Kind: roster.Pressure, Values: roster.AllValues, To: plan.PeriodStart(periods) - 1, Watermark: now}, s, Standing{Facts: availability.Sound()})
			}
			return a
		}
		a := answer(reports, 0)
		if b := answer(rapid.Permutation(reports).Draw(t, "order"), rapid.IntRange(0, len(reports)).Draw(t, "restart")); !reflect.DeepEqual(a, b) {
			t.Fatal("the order of arrival changed the answer")
		}
		for _, h := range truth {
			at := plan.TimeOf(h.Slot).Stamp()
			row := slices.Contains(a.Readings, api.Reading{Sensor: sensor, Subregion: h.Subregion, Time: at, Value: 90, KM: plan.KM(h.Subregion, h.X)})
			gap := slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Subregion == h.Subregion && g.From <= at && at <= g.To })
			if row == gap {
				t.Fatalf("period %d in subregion %d: row %v, gap %v", h.Period, h.Subregion, row, gap)
			}
		}
	})
}
