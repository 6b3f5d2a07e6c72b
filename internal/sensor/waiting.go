package sensor

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// When receipts are late everywhere, resends only make them later. So a storage node that cannot answer in time sends
// a wait note, and the sensor does not send it that report again.
//
// The primary may be captured, so its note cancels the steps that were aimed at it, which it could have ignored
// anyway. A backup is asked, and the trains are boarded, as soon as ever.

// holdOn acts on a genuine wait note from the node that a sending was aimed at. A backup's ends the quick attempts, as
// its custody note will. It does not show that the backup can reach the control center, so it counts as no answer.
func (s *Sensor) holdOn(now roster.Time, e *entry, sent sending) {
	switch {
	case e.custody:
	case sent.to == primary:
		e.primaryHeard = true
	default:
		s.shelve(now, e)
	}
}

// cancels reports whether the primary's note has made a step needless. The way to a backup is four times as long, and
// in a flood all the neighbours' readings take it too. So there a reading goes that way only once, and then by train.
func (s *Sensor) cancels(e *entry, next step) bool {
	toBackup := func(sent sending) bool { return sent.to != primary }
	return e.primaryHeard && (next.to == primary || s.gauge.flood() && slices.ContainsFunc(e.sendings, toBackup))
}

// testPrimary must be called when a backup has taken custody. Batches are moving then, so a primary that has only sent
// a note may have dropped the reading. The detector believes that only if several relays have handed it the reading.
// So an alarming one now makes the sendings that the note had put off.
func (e *entry) testPrimary(now roster.Time) {
	if e.primaryHeard && e.alarming && e.from == nil {
		e.primaryHeard, e.steps, e.due = false, twiceToPrimary, now
	}
}

var twiceToPrimary = []step{{to: primary, wait: alarmWait}, {to: primary, wait: alarmWait}}
