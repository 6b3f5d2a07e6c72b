package storage

import "example.com/levee/internal/proto/message"

// A trial, for the simulator only: nodes send batches, shares and receipts straight
// to each other. It is the best case for that design, with no quotas and no pings.

func (n *Node) pushToBackups(push *message.Message) {
	for _, backup := range n.backups {
		n.Out.Send(message.StorageAddr(backup), push)
	}
}

func (n *Node) receiveFromNeighbour(from message.Addr, m *message.Message) {
	switch {
	case m.Push != nil && m.Push.Log.Subregion == from.Index:
		n.takePush(from, m.Push)
	case m.Stored != nil:
		m.Stored.Peer = from.Index
		n.takeShares(m.Stored)
	case m.Receipts != nil:
		n.Air(n.hostNow, m.Receipts.List)
	case m.Fetch != nil:
		n.serveFetch(from, *m.Fetch)
	case m.Batches != nil:
		n.takeBatches(from, m.Batches)
	}
}
