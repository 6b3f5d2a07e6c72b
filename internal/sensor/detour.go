package sensor

import (
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
)

// The relays beside a backup can stand in for half of a dead primary's subregion. They have no room for all of it, as at an end of the levee
// or beside a second dead node, nor for half in a flood. On such a detour a sensor gathers its ordinary readings, and sends them in one pack.

const (
	// With no other sign, a primary is taken for dead once it has missed deadAfter readings in a row. On a long, poor path a live one misses two or three.
	deadAfter = 4
	// gatherReadings fit in a frame with their witness records, and leave time for several tries within five minutes.
	gatherReadings = 3
	// A pack that gets no answer goes again with each new reading, up to detourTries times. Every otherEvery-th goes to the other backup.
	detourTries, otherEvery = 10, 4
	// floodedLoad is the most Plan.DetourLoad that leaves room for a flood's alarming readings and their trains.
	floodedLoad = 0.6
)

// detour is what a sensor has learnt of the storage nodes around it.
type detour struct {
	standIn standIn
	// aloneAt is when a primary last said that it has no backup.
	aloneAt roster.Time
	// The sensor has taken its readings in subregion since the period arrived.
	subregion int
	arrived   roster.Period
	// crowded and primaryAlone are as of the latest reading.
	crowded, primaryAlone bool
}

// standIn is the backup that has answered last, if any has since a primary did.
type standIn struct {
	known bool
	// node stands in for the primary dead.
	node, dead int
	// far counts the latest answers in a row that did not come from the nearer backup.
	far int
}

// reviewDetour must be called with the header of each new reading.
func (s *Sensor) reviewDetour(now roster.Time, h *report.Header) {
	if h.Subregion != s.subregion {
		s.subregion, s.arrived = h.Subregion, h.Period
	}
	s.primaryAlone = s.aloneAt != 0 && now.Sub(s.aloneAt) < 2*s.plan.Period
	s.crowded = false
	// Receipts on their way to others show that the primary is alive, or back.
	if in := s.standIn; in.known && !s.router.ReceiptsPass(now) && in.dead == h.Subregion && s.primarySeemsDead() && s.unheard <= detourTries {
		load := s.plan.AsPlanned().DetourLoad(in.dead, in.node, s.plan.BetweenBackups(in.dead) && !s.twoAreOut(now))
		s.crowded = load > 1 || load > floodedLoad && s.gauge.flood()
	}
}

// primarySeemsDead counts one missed reading as enough if the neighbours are pleading too. Until sensors gather, the relays
// beside the backup spend their budget at twice the pace that they can keep up, and then refuse packs for minutes.
func (s *Sensor) primarySeemsDead() bool {
	return s.unanswered >= deadAfter || s.unanswered > 0 && s.gauge.outage()
}

// noteStandIn takes an answered sending.
func (s *Sensor) noteStandIn(h *report.Header, sent sending) {
	switch {
	case sent.to == primary:
		s.standIn, s.crowded = standIn{}, false
	case sent.node == s.plan.Backups(h.Subregion)[s.nearerBackup(h)]:
		s.standIn = standIn{true, sent.node, h.Subregion, 0}
	default:
		s.standIn = standIn{true, sent.node, h.Subregion, s.standIn.far + 1}
	}
}

// twoAreOut reports whether a backup seems to be dead too.
func (s *Sensor) twoAreOut(now roster.Time) bool {
	return s.standIn.far >= quietAfter || s.router.OnLongWay(now)
}

// nearerBackup returns the index in Plan.Backups of the one that is nearer to where a report was made.
// They come lower neighbour first; at an end of the levee, nearer first.
func (s *Sensor) nearerBackup(h *report.Header) int {
	if s.plan.BetweenBackups(h.Subregion) && h.X >= 128 {
		return 1
	}
	return 0
}

// firstBackup returns the index of the one to try first: the nearer, unless there is reason to think it dead.
func (s *Sensor) firstBackup(now roster.Time, h *report.Header) int {
	for i, node := range s.plan.Backups(h.Subregion) {
		switch {
		case !s.standIn.known:
		case node == s.standIn.dead:
			return 1 - i
		case node == s.standIn.node && s.twoAreOut(now):
			return i
		}
	}
	return s.nearerBackup(h)
}

// sparesDetour reports whether a new reading is to take the detour's few attempts. Outside a flood, alarming ones are few enough to keep all theirs.
func (s *Sensor) sparesDetour(e *entry) bool {
	return s.crowded && e.header.HasReading && (!e.alarming || s.gauge.flood())
}

// gathers reports whether a queue's readings are to ride with one that the sensor has yet to take. That must be in the same subregion.
func (s *Sensor) gathers(now roster.Time, q *flash.Queue) bool {
	if !s.crowded || q.Standing != flash.Unlogged || q.Subregion() != s.subregion {
		return false
	}
	fix := s.instruments.Locate(now)
	return (s.unheard > 0 || !q.Alarming() && q.Len() < gatherReadings) && s.plan.SubregionAt(fix.X+fix.VX*s.plan.Period.Seconds()) == s.subregion
}

// waitsForMore reports whether a new reading is one that the sensor gathers. It then expects no answer.
func (s *Sensor) waitsForMore(now roster.Time, e *entry) bool {
	if !s.crowded || s.unheard > 0 {
		return false
	}
	for q := range s.flash.Queues() {
		if q.Has(e.place) && s.gathers(now, q) {
			return true
		}
	}
	return false
}

// detourSteps returns the attempts of a new reading on a crowded detour. Each goes to the primary, in case that is back.
// A flood leaves no room to do that with one that is gathered.
func (s *Sensor) detourSteps(now roster.Time, e *entry) []step {
	if s.waitsForMore(now, e) {
		if s.gauge.flood() {
			return []step{{to: nowhere}}
		}
		return []step{{to: primary, wait: receiptWait}}
	}
	to := nearBackup
	if s.unheard%otherEvery == otherEvery-1 {
		to = farBackup
	}
	return []step{{to: primary}, {to: to, wait: receiptWait}}
}

// leaveWithLonePrimary acts on a primary's note that it has no backup. The reading needs no more resends there.
// A captured primary could say so too, so each backup is still asked.
func (s *Sensor) leaveWithLonePrimary(now roster.Time, e *entry, sent sending) {
	if s.aloneAt = now; len(e.steps) > len(eachBackup) && !e.alarming {
		e.steps = eachBackup
	}
	s.leaveWithPrimary(now, e, sent)
}

var eachBackup = []step{{to: nearBackup, wait: receiptWait}, {to: farBackup, wait: receiptWait}}
