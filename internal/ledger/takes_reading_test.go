package ledger

import (
	"math/rand/v2"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Reports are forged, lack a reading, come from a revoked sensor, or are replayed in a distant log.
func TestTakesReadingAgreesWithVerify(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	l, ring, outcomes := filled(t, r, 8, 2, 0, 0), keys.Authority{}.Ring(), map[bool]int{}
	l.Revoke(revision.Revocation{Sensor: 1})
	for range 500 {
		sent := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(3))})
		sent.HasReading = r.IntN(4) > 0
		entry := sent.Encode(l.plan, ring.For(sent.Sensor+roster.SensorID(r.IntN(2))))
		b := &signedlog.Batch{Contents: signedlog.Contents{Log: signedlog.Log{Subregion: r.IntN(8)}, Entries: [][]byte{entry}}, Head: signedlog.Head{Seq: 1}}
		verified, takes := l.Verify(b), l.TakesReading(b, entry)
		if outcomes[takes]++; takes != (len(verified) == 1 && verified[0].HasReading) {
			t.Fatalf("%+v in log %d: TakesReading gives %v", sent.Header, b.Log.Subregion, takes)
		}
	}
	if len(outcomes) < 2 {
		t.Fatalf("the outcomes were only %v", outcomes)
	}
}
