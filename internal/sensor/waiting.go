package sensor

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// When receipts are late everywhere, resends only make them later. So a storage node that cannot answer in time says
// at once that it has heard a report, and the sensor does not send it there again.
//
// The node may be captured, so its note cancels only the steps that were aimed at it, which it could have ignored
// anyway. The backups are asked and the trains are boarded as soon as ever.

// notices is what storage nodes have said of a report that they have yet to answer.
type notices struct {
	// heardBy has the nodes that need not be sent it again.
	heardBy []int
	// primaryWaits says that the primary has sent a wait note, which it does only while it is connected.
	primaryWaits bool
}

func (n *notices) spare(node int) {
	if !slices.Contains(n.heardBy, node) {
		n.heardBy = append(n.heardBy, node)
	}
}

// holdOn acts on a genuine wait note from the node that a sending was aimed at.
func (s *Sensor) holdOn(now roster.Time, e *entry, sent sending) {
	if e.custody || slices.Contains(e.heardBy, sent.node) {
		return
	}
	e.spare(sent.node)
	e.primaryWaits = e.primaryWaits || sent.to == primary
	switch {
	case len(e.heardBy) != 2 || len(e.steps) == 0:
	case e.primaryWaits:
		// A primary and a backup are not captured together, so the other backup need not be asked.
		s.shelve(now, e)
	case s.gauge.flood():
		// Both may be cut off, and the other backup not. But in a flood the long way there would jam the air, so trains go first.
		e.steps, e.due = eachBackup, now.Add(otherBackupAfter)
	}
}

// In a flood, a reading that its primary has heard waits backupPatience for a backup's answer. Once
// that backup has heard it too, it goes to the other one after otherBackupAfter.
const backupPatience, otherBackupAfter = 4 * time.Second, 12 * time.Second

// waitAfter returns how long to wait after a step.
func (s *Sensor) waitAfter(now roster.Time, e *entry, taken step) time.Duration {
	if taken.to != primary && s.gauge.flood() && s.hasHeard(now, e, primary) {
		return max(taken.wait, backupPatience)
	}
	return taken.wait
}

// hasHeard reports whether the node at the end of a route has said that it has the entry.
func (s *Sensor) hasHeard(now roster.Time, e *entry, to route) bool {
	return len(e.heardBy) > 0 && to != nowhere && slices.Contains(e.heardBy, s.router.Destination(&e.header, s.holder(now, &e.header, to)))
}

// testPrimary must be called when a backup has taken custody. Batches are moving then, so a primary that has only sent
// a note may have dropped the reading. The detector believes that only if several relays have handed it the reading.
// So an alarming one now makes the sendings that the note had put off.
func (s *Sensor) testPrimary(now roster.Time, e *entry) {
	if e.alarming && e.from == nil && slices.Contains(e.heardBy, e.header.Subregion) {
		e.heardBy, e.steps, e.due = nil, twiceToPrimary, now
	}
}

var twiceToPrimary = []step{{to: primary, wait: alarmWait}, {to: primary, wait: alarmWait}}
