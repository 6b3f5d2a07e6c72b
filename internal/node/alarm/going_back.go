package alarm

import "slices"

// An operator's action leaves out a long danger's older reminders, and covers them by AndReminders. Release 0.5.0 does
// not read that, so the process that records the action lists them too.

// mostListed bounds the bytes that this adds, since the record must fit in a batch. An ask takes under askSize beside its cause.
const mostListed, askSize = 128 << 10, 64

// ListReminders adds to an action the reminders that it covers without listing them, the latest first, as far as they fit.
func (l *Log) ListReminders(answer *Event) {
	literal := *answer
	literal.AndReminders = false
	var older []Ask
	room := mostListed
	for _, e := range l.OfKind(answer.Kind) {
		if e.Closed < answer.Of {
			continue
		}
		_, waiting := e.acknowledgements()
		for _, a := range slices.Backward(waiting) {
			if room > 0 && answer.covers(a) && !literal.covers(a) {
				a.Shows = nil
				older, room = append(older, a), room-askSize-len(a.Cause)
			}
		}
	}
	answer.Shown = slices.Concat(older, answer.Shown)
}
