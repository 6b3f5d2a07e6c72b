package prove

import (
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Captured nodes log forgeries, and replays in logs where those count for less or nothing. Captured sensors give several versions.
func TestTheBatchesTakenSayAllThatAnyDoesAndNoneIsMereJunk(t *testing.T) {
	start := roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 8))
	if err != nil {
		t.Fatal(err)
	}
	authority := keys.Authority{Secret: keys.Secret{1}}
	l, err := ledger.Open(start, plan, disk.NewMemory(), authority, roster.Span{Last: 7})
	if err != nil {
		t.Fatal(err)
	}
	ring := authority.Ring()
	rapid.Check(t, func(t *rapid.T) {
		upTo := func(n int) int { return rapid.IntRange(0, n).Draw(t, "") }
		chooser, all, taken := newProvenClaims(plan, l, 1, 2), newProvenClaims(plan, l, 1, 2), newProvenClaims(plan, l, 1, 2)
		for range 30 {
			b := &signedlog.Batch{Contents: signedlog.Contents{Log: signedlog.Log{Subregion: upTo(6)}}}
			for range upTo(5) {
				r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: roster.SensorID(upTo(3)), Period: roster.Period(upTo(3))},
					HasReading: true, Value: roster.Value(upTo(1)), Attempt: uint8(upTo(1))}}
				signer := r.Sensor + roster.SensorID(upTo(1))
				b.Entries = append(b.Entries, r.Encode(plan, ring.For(signer)))
			}
			adds, news := chooser.adds(b), false
			for i := range b.Entries {
				all.note(entry{b, i})
				news = adds && taken.note(entry{b, i}) || news
			}
			if adds != news || !maps.Equal(taken.seen, all.seen) {
				t.Fatalf("taken: %v, with news: %v. The proof has %d claims of %d", adds, news, len(taken.seen), len(all.seen))
			}
		}
	})
}
