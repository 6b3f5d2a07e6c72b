package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// custodyNotes notes who took each alarming reading, and each courier's first sending,
// that this sensor handed on. The control center knows which sendings arrived,
// so the notes tell it where the others went missing.
//
// A note rides in the next period's report whatever became of the reading.
// Sending bad news sooner would make every relay look worse than it is.
type custodyNotes struct{ notes []report.Note }

// freshFor is how old a reading may be and still be noted. The control center
// compares its fate with that of the ordinary readings taken at the same time.
const freshFor = 12 * time.Second

// handed takes a sending, bound for its primary, that next has acknowledged.
func (w *custodyNotes) handed(now roster.Time, plan *roster.Plan, self roster.SensorID, h *report.Header, next transceiver.Addr) {
	if !worthNoting(now, plan, h) {
		return
	}
	n := report.Note{Slot: h.Slot, Attempt: h.Attempt, Courier: !h.HasReading, ToPrimary: next == transceiver.OfStorage(h.Subregion)}
	if !n.ToPrimary {
		n.To, _ = next.Sensor()
	}
	if n.Courier {
		n.Eighth = uint8(max(0, min(7, 8*now.Sub(plan.TimeOf(h.Slot))/plan.Period)))
	}
	// A relay cannot tell spoofed reports from real ones, so a flood of them
	// can crowd out its other notes, but never those of its own reading.
	rank := func(n report.Note) int {
		switch {
		case n.Courier:
			return 0
		case n.Sensor != self:
			return 1
		}
		return 2
	}
	switch {
	case slices.Contains(w.notes, n):
	case len(w.notes) < report.MaxNotes:
		w.notes = append(w.notes, n)
	default:
		if i := slices.IndexFunc(w.notes, func(o report.Note) bool { return rank(o) < rank(n) }); i >= 0 {
			w.notes[i] = n
		}
	}
}

func worthNoting(now roster.Time, plan *roster.Plan, h *report.Header) bool {
	age := now.Sub(plan.TimeOf(h.Slot))
	if !h.HasReading {
		// A courier's report bears the slot of its last reading.
		return h.Attempt == 0 && age.Abs() <= plan.Period+freshFor
	}
	return h.Alarming(plan) && h.Attempt < report.MaxNotedAttempts && age.Abs() <= freshFor
}

// take empties the notes into the report of the given period.
func (w *custodyNotes) take(period roster.Period) []report.Note {
	notes := slices.DeleteFunc(w.notes, func(n report.Note) bool { return !n.Fits(period) })
	w.notes = nil
	return notes
}
