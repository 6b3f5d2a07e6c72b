package control

import "example.com/levee/internal/network"

// EnrolledSpares returns the spares of the owned subregions that have ever been enrolled.
func (n *Node) EnrolledSpares() (ids []network.SensorID) {
	for home := range n.owned.All {
		ids = append(ids, n.ledger.EnrolledSpares(home)...)
	}
	return ids
}
