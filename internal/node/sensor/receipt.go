package sensor

import (
	"slices"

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
			if routing.RefOf(sent.id) == stub.Ref && s.genuine(e.header.Subregion, sent.id, stub) {
				s.settle(now, e, sent, stub.Custody)
				return
			}
		}
	}
}
