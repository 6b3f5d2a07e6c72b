package sensor

import (
	"slices"

	"example.com/levee/internal/node/flash"
	"example.com/levee/internal/node/routing"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// genuine reports whether the stub is a receipt that the subregion's primary
// made with one of its backups, or a custody note from one of those backups.
func (s *Sensor) genuine(subregion int, id report.ID, stub routing.Stub) bool {
	if stub.Custody {
		return s.receipts.Single(stub.Tag, s.plan.Backups(subregion), id.CustodyTag)
	}
	return s.receipts.Joint(stub.Tag, subregion, s.plan.Backups(subregion), id.Share)
}

// answered settles the entry that a stub is for, if the stub is genuine.
func (s *Sensor) answered(now roster.Time, stub routing.Stub) {
	for _, e := range slices.Backward(s.entries) {
		for _, sent := range e.sendings {
			switch {
			case routing.RefOf(sent.id) != stub.Ref:
			case s.genuine(e.header.Subregion, sent.id, stub):
				s.settle(now, e, sent, stub.Custody)
				return
			case stub.Custody && s.receipts.Single(stub.Tag, []int{e.header.Subregion}, sent.id.CustodyTag):
				s.router.ToldCutOff(sent.at, e.header.Subregion)
				s.leaveWithPrimary(now, e)
				return
			}
		}
	}
}

// leaveWithPrimary acts on a primary's own custody note, which says that it is cut off and has logged the reading. A captured
// one could use that to keep a reading from the backups, so it counts only while no backup answers either, and it
// ends only probes: an alarming reading goes on looking for a way out. The reading is then on one disk and in no answer,
// so it still goes to a backup if one of those answers first.
func (s *Sensor) leaveWithPrimary(now roster.Time, e *entry) {
	if !s.silent() || !e.header.HasReading || e.logged() {
		return
	}
	s.mark(e, flash.Noted)
	if s.onlyProbes(now, e.alarming) {
		e.steps, e.due = nil, now.Add(s.backoff(e))
	}
}
