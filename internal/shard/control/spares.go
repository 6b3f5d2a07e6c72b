package control

import "example.com/levee/internal/proto/roster"

// EnrolledSpares returns the spares of the owned subregions that have ever been enrolled.
func (n *Node) EnrolledSpares() (ids []roster.SensorID) {
	for home := range n.layout.owned.All {
		ids = append(ids, n.ledger.EnrolledSpares(home)...)
	}
	return ids
}
