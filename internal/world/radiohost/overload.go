package radiohost

import (
	"time"

	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A real field costs the servers nothing, but this one shares their cores. When those run short, receipts come late,
// sensors resend, and there is then several times as much to simulate. So a radio that stays behind real time loses
// the repeats, as tired relays would. Their sensors keep the readings, which ride with later ones. See journal/collapse.md.
const (
	// MostLag is how far behind real time an event may be, in a simulation that can be believed.
	MostLag = 100 * time.Millisecond
	// A spell is late if over one event in lateOneIn is. It takes lateSpells in a row, so that a pause is no overload.
	spell, lateOneIn, lateSpells = reportEvery, 10, 2
	// sheddingLasts outlasts a reading's quick attempts, which go on after the cause has gone.
	sheddingLasts = 20 * time.Second
	// An alarming reading keeps its first keptAttempts, the last of which goes to a backup.
	keptAttempts = 4
)

// overload knows whether the radio and its sensors keep up.
type overload struct {
	// Of the events in the spell that ends at spellEnds, so many were late.
	events, late uint64
	spellEnds    roster.Time
	inRow        int
	// lateAt is when they were last found not to, or 0.
	lateAt roster.Time
	// shed counts the frames that were lost for it.
	shed int64
}

func (o *overload) note(now roster.Time, lag time.Duration, events uint32) {
	if now >= o.spellEnds || o.spellEnds.Sub(now) > spell {
		if o.inRow++; lateOneIn*o.late <= o.events {
			o.inRow = 0
		} else if o.inRow >= lateSpells {
			o.lateAt = now
		}
		o.events, o.late, o.spellEnds = 0, 0, now.Add(spell)
	}
	if o.events += uint64(events); lag > MostLag {
		o.late += uint64(events)
	}
}

// sheds reports whether a sensor's frame is to be lost.
func (o *overload) sheds(plan *roster.Plan, now roster.Time, f transceiver.Frame) bool {
	if o.lateAt == 0 || now.Sub(o.lateAt).Abs() >= sheddingLasts || !repeats(plan, now, f) {
		return false
	}
	o.shed++
	return true
}

func repeats(plan *roster.Plan, now roster.Time, f transceiver.Frame) bool {
	if b, err := routing.ParseBeacon(plan, now, f); err == nil {
		return b.Plea && (f.To != transceiver.Broadcast || !plan.Scale(b.Digest.Sensor).Alarming(b.Digest.Band))
	}
	start, _ := routing.ReportStart(f.Payload)
	h, err := report.ParseHeader(plan, start)
	if err == nil && h.HasReading && h.Alarming(plan) {
		return h.Attempt >= keptAttempts && h.Attempt < report.Recalled
	}
	return err == nil && h.Attempt > 0
}
