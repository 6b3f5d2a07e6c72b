package backfill

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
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
		path := t.TempDir()
		sc := must(scenario.Load("calm", scenario.Overrides{Subregions: 3, Set: []string{"encoding=" + encoding}}))
		must(Create(t.Context(), Options{Dir: path, Scenario: sc, Age: 2 * time.Minute}, func(roster.Time) {}))
		dir, now := must(deploy.Open(path)), roster.TimeOf(time.Now())
		plan, authority, all := dir.Plan, must(dir.Authority()), roster.Span{Last: 2}
		_, public, _ := dir.FirstKeys()
		for n := range all.All { // with three subregions, each node holds every log
			d := must(openDisk(dir, n))
			l := must(ledger.Open(now, plan, disk.NewMemory(), authority, all))
			reports, witnessed := 0, 0
			for s := range all.All {
				for b := range must(signedlog.Open(plan, public, d, signedlog.Log{Subregion: s})).Since(nil) {
					verified := l.Verify(b)
					if len(verified) != len(b.Entries) || !b.Genuine(public) || len(l.Enter(verified)) > 0 {
						t.Fatalf("%s: batch %d of log %d is not sound", encoding, b.Head.Seq, s)
					}
					for _, r := range verified {
						reports, witnessed = reports+1, witnessed+len(r.Witnessed)
					}
				}
			}
			a, end := &api.Answer{Label: api.Complete}, plan.PeriodStart(4)-1
			for s := range all.All {
				l.AppendPart(a, query.Query{Values: roster.AllValues, To: end, Watermark: end}, s, ledger.Standing{Facts: availability.Sound()})
			}
			if err := d.Close(); err != nil || a.Label != api.Complete || len(a.Readings) != 4*300 || witnessed < 7*reports {
				t.Errorf("%s, storage %d: %s, %d rows, %d witness records in %d reports, %v", encoding, n, a.Label, len(a.Readings), witnessed, reports, err)
			}
		}
	}
}

func TestOnlyPastLogsNothingFromTheFuture(t *testing.T) {
	sc := must(scenario.Load("calm", scenario.Overrides{Subregions: 2, Set: []string{"values.pressure.mean=130"}}))
	past := must(Create(t.Context(), Options{Dir: t.TempDir(), Scenario: sc, Age: 2 * time.Minute, onlyPast: true}, func(roster.Time) {}))
	now := roster.TimeOf(time.Now()).Stamp()
	if len(past.High) == 0 || slices.ContainsFunc(past.High, func(r api.Reading) bool { return r.Time > now }) {
		t.Errorf("%d high readings: want some, and none after %v", len(past.High), now)
	}
}
