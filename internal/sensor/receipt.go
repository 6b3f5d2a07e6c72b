package sensor

import (
	"slices"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// genuine reports whether the stub is a receipt that the subregion's primary
// made with one of its backups, or a custody note from one of those backups.
func (s *Sensor) genuine(subregion int, members report.Members, stub routing.Stub) bool {
	if stub.Custody {
		return s.receipts.Single(stub.Tag, s.plan.Backups(subregion), members.CustodyTag)
	}
	return s.receipts.Joint(stub.Tag, subregion, s.plan.Backups(subregion), members.Share)
}

// lastSettled is the latest sending that a receipt has settled.
type lastSettled struct {
	ref       routing.Ref
	subregion int
	members   report.Members
}

// answered settles the entry that a stub is for, if the stub is genuine.
func (s *Sensor) answered(now roster.Time, stub routing.Stub) {
	// A thief with a replaced key stores nothing, so it can always answer first. The true receipt must still show the rekey.
	if last := &s.settled; stub.Ref == last.ref && len(last.members) > 0 && !stub.Wait {
		s.genuine(last.subregion, last.members, stub)
	}
	for _, e := range slices.Backward(s.entries) {
		for _, sent := range e.sendings {
			switch {
			case sent.ref != stub.Ref:
			case stub.Wait:
				if s.receipts.Single(stub.Tag, []int{sent.node}, sent.members[0].WaitTag) {
					s.holdOn(now, e, sent)
					return
				}
			case s.genuine(e.header.Subregion, sent.members, stub):
				if stub.Tired && !stub.Custody && sent.to == primary {
					s.thriftUntil = now.Add(thriftFor * s.plan.Period)
				}
				s.settled = lastSettled{sent.ref, e.header.Subregion, append(s.settled.members[:0], sent.members...)}
				s.settle(now, e, sent, stub.Custody)
				return
			case stub.Custody && s.receipts.Single(stub.Tag, []int{e.header.Subregion}, sent.members.CustodyTag):
				s.router.ToldCutOff(sent.at, e.header.Subregion)
				s.leaveWithPrimary(now, e, sent)
				return
			case stub.Custody && s.receipts.Single(stub.Tag, []int{e.header.Subregion}, sent.members.LoneTag):
				s.leaveWithLonePrimary(now, e, sent)
				return
			}
		}
	}
}

// leaveWithPrimary acts on a primary's own custody note, which says that it has logged the reading, but is cut off or has no backup. A captured
// one could use that to keep a reading from the backups, so it is no more than a wait note while a backup may answer. After that it
// ends only probes: an alarming reading goes on looking for a way out. The reading is then on one disk and in no answer,
// so it still goes to a backup if one of those answers first.
func (s *Sensor) leaveWithPrimary(now roster.Time, e *entry, sent sending) {
	if !s.silent() || !e.header.HasReading {
		e.primaryHeard = !e.custody
		return
	}
	s.mark(e, sent, flash.Noted)
	s.notedAt, e.wanted = now, nil
	if e.from != nil {
		s.quickenBacklog(now)
	}
	if s.onlyProbes(now, e.alarming) {
		s.shelve(now, e)
	}
}
