package sensor

import (
	"slices"

	"example.com/levee/internal/mesh"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

// genuine reports whether the stub is a receipt that the subregion's primary
// made with one of its backups, or a custody note from one of those backups.
func (s *Sensor) genuine(subregion int, id report.ID, stub mesh.Stub) bool {
	if stub.Custody {
		return s.receipts.Single(stub.Tag, s.plan.Backups(subregion), id.CustodyTag)
	}
	return s.receipts.Joint(stub.Tag, subregion, s.plan.Backups(subregion), id.Share)
}

// answered settles the entry that a stub is for, if the stub is genuine.
func (s *Sensor) answered(now network.Time, stub mesh.Stub) {
	for _, e := range slices.Backward(s.entries) {
		for _, sent := range e.sendings {
			if mesh.RefOf(sent.id) == stub.Ref && s.genuine(e.header.Subregion, sent.id, stub) {
				s.settle(now, e, sent, stub.Custody)
				return
			}
		}
	}
}
