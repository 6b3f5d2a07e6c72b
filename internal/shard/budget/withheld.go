package budget

import "time"

const (
	// A mark that is later than stallFrom has waited out a stall.
	stallFrom = MarkEvery / 2
	// The share of stalls is of about the last marksCounted marks. So one pause, however long, is not enough.
	marksCounted = 32
	// The CPU is withheld once that share is over withheldFrom, and until it is under withheldUntil.
	withheldFrom, withheldUntil = 0.4, 0.1
)

// Withholding finds out whether a process is kept from running again and again, as by a quota or a crowded host.
// That differs from being busy: its marks are late although it leaves most of its cores unused. It reads no clock.
type Withholding struct {
	stalls   float64
	withheld bool
}

// Mark takes how late a mark was, and the share of its cores that the process has used since the one before. It reports whether the CPU is withheld.
func (w *Withholding) Mark(late time.Duration, busy float64) bool {
	stalled := 0.0
	if late > stallFrom && busy < 0.6 {
		stalled = 1
	}
	w.stalls += (stalled - w.stalls) / marksCounted
	w.withheld = w.stalls > withheldFrom || w.withheld && w.stalls >= withheldUntil
	return w.withheld
}
