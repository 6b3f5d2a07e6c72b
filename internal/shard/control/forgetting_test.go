package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// ledgerSize returns the bytes of a process's pages and tracks.
func (b *bench) ledgerSize(who message.Addr) (bytes int) {
	for _, table := range []byte("DP") {
		b.disks[who].Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) bool {
			bytes += len(key) + len(value)
			return true
		})
	}
	return bytes
}

func TestSlotsDatedYearsAheadAreForgottenAndNoOthers(t *testing.T) {
	b := running(t, sealsSoon)
	b.run(sealedWithin)
	before := b.ledgerSize(center(0))

	var entries [][]byte
	for i := range roster.Period(100) {
		r := b.reading(21, b.plan.PeriodAt(b.now.Add(365*24*time.Hour))+200*i, ordinary)
		for back := range roster.Period(99) {
			r.Earlier = append(r.Earlier, report.Claim{Slot: roster.Slot{Sensor: 21, Period: r.Period - 2 - 2*back}, Subregion: 2})
		}
		entries = append(entries, b.seal(r))
	}
	// The batch is in a proof for another sensor's reading, and so shows a verifier what the ledger has forgotten.
	b.mute[21] = true
	late := b.skip(25)
	late.Value = ordinary
	entries = append(entries, b.seal(late))
	soon := b.reading(23, b.plan.PeriodAt(b.now.Add(2*time.Minute)), alarming)
	b.fill([]*signedlog.Batch{b.signedBy2(signedlog.Head{Incarnation: 1}, append(entries, b.seal(soon))...)})
	b.run(time.Minute)
	if a, _ := b.proven(b.plan.PeriodStart(late.Period), b.plan.PeriodStart(late.Period+3)); len(a.Gaps) != 1 {
		t.Errorf("the captured sensor is silent, and the answer is %+v", a)
	}
	b.mute[21] = false
	b.start(center(0), b.afterPowerCut(center(0)))
	b.run(b.plan.TimeOf(soon.Slot).Sub(b.now) + 2*b.plan.Lag)

	for c := range 2 {
		if grown := b.ledgerSize(center(c)) - before; grown > 20<<10 {
			t.Errorf("the ledger of control %d has grown by %d kB", c, grown>>10)
		}
	}
	b.expect(b.ask(2), api.Suspect, 1, 1) // the slot that was only a little ahead now has two versions
}
