package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

func TestOldBandsDoNotKeepANewGapFromItsChallenge(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.Replicas = 1 })
	b.run(260 * b.plan.Period)
	lost := b.skip(23)
	b.witness(lost, 22, 24)
	for i := range 40 {
		r := b.reading(21, b.plan.PeriodAt(b.now), 0)
		r.HasReading, r.Earlier = false, []report.Claim{{Slot: roster.Slot{Sensor: 21, Period: roster.Period(i / 8)}, Band: roster.Band(8 + i%8), Subregion: 2}}
		b.hear(2, r)
		b.run(time.Second)
	}
	if a := b.ask(2); a.Label != api.Suspect {
		t.Fatalf("the old bands leave the answer %s", a.Label)
	}
	if replies, _ := b.replyBytes(0, lost.Slot); replies != 3 {
		t.Errorf("%d holders have signed that the new reading never reached them", replies)
	}
}

// The digest of the lost reading comes 40 periods late.
func TestOldBandsDoNotKeepAnOldGapFromItsChallenge(t *testing.T) {
	t.Parallel()
	replies := func(cheat bool) int {
		b := running(t, func(c *roster.Config) { c.Replicas = 1 })
		b.run(260 * b.plan.Period)
		lost := b.skip(23)
		b.run(40 * b.plan.Period)
		for i := range 40 {
			if i == 1 {
				b.witness(lost, 22, 24)
			}
			if cheat {
				r := b.reading(21, b.plan.PeriodAt(b.now), 0)
				r.HasReading, r.Earlier = false, []report.Claim{{Slot: roster.Slot{Sensor: 21, Period: roster.Period(i / 8)}, Band: roster.Band(8 + i%8), Subregion: 2}}
				b.hear(2, r)
			}
			b.run(time.Second)
		}
		replies, _ := b.replyBytes(0, lost.Slot)
		return replies
	}
	if honest, cheated := replies(false), replies(true); honest != 3 || cheated != 3 {
		t.Errorf("with no cheat %d holders have signed, and with one %d", honest, cheated)
	}
}
