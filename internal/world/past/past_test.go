package past

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/world/scenario"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestEveryCopyOfAHistoryAccountsForEverySlot(t *testing.T) {
	for _, encoding := range []string{roster.EncodingPlain, roster.EncodingBitmap} {
		sc := must(scenario.Load("calm", scenario.Overrides{Subregions: 3, Past: new(2 * time.Minute), Set: []string{"encoding=" + encoding}}))
		w := written(t, sc)
		plan, authority, public, all, now := w.plan, w.Authority, w.Public, roster.Span{Last: 2}, sc.Present(w.plan)
		for n, d := range w.Disks { // with three subregions, each node holds every log
			l := must(ledger.Open(now, plan, disk.NewMemory(), authority, all))
			reports, witnessed := 0, 0
			for s := range all.All {
				for b := range must(signedlog.Open(plan, public, d, signedlog.Log{Subregion: s})).Since(nil) {
					verified := l.Verify(b)
					if len(verified) != len(b.Entries) || !b.Genuine(public) || len(l.Enter(verified)) > 0 {
						t.Fatalf("%s: batch %d of log %d is not sound", encoding, b.Head.Seq, s)
					}
					for _, r := range verified {
						if plan.TimeOf(r.Slot) >= now {
							t.Fatalf("%+v is from the future", r.Slot)
						}
						reports, witnessed = reports+1, witnessed+len(r.Witnessed)
					}
				}
			}
			a, end := &api.Answer{Label: api.Complete}, plan.PeriodStart(4)-1
			for s := range all.All {
				l.AppendPart(a, query.Query{Values: roster.AllValues, To: end, Watermark: end}, s, ledger.Standing{Facts: availability.Sound()})
			}
			if a.Label != api.Complete || len(a.Readings) != 4*300 || witnessed < 7*reports {
				t.Errorf("%s, storage %d: %s, %d rows, %d witness records in %d reports", encoding, n, a.Label, len(a.Readings), witnessed, reports)
			}
		}
	}
}

func written(t testing.TB, sc *scenario.Scenario) *Writer {
	t.Helper()
	dir := must(deploy.Create(t.TempDir(), deploy.Network{Config: sc.Config(0), Check: func(deploy.Layout) error { return nil }}, deploy.Options{}))
	stores := Stores{Authority: must(dir.Authority())}
	stores.Keys, stores.Public, _ = dir.FirstKeys()
	for range stores.Keys {
		stores.Disks = append(stores.Disks, disk.NewMemory())
	}
	return must(must(New(sc, dir.Plan)).Write(t.Context(), stores, sc.Present(dir.Plan), func(float64) {}))
}
