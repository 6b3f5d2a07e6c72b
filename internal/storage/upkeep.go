package storage

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// upkeep is what the node tells its leaders unasked, and seldom.
type upkeep struct {
	due steady.Time
	// vitals is nil until the host has given any.
	vitals *api.Vitals
}

// SetVitals takes what the host knows of the process. Any trouble is told at once.
func (n *Node) SetVitals(v api.Vitals) {
	if old := n.upkeep.vitals; old == nil || old.DiskLow() != v.DiskLow() || old.DamagedStores != v.DamagedStores || old.Troubles != v.Troubles {
		n.upkeep.due = 0
	}
	n.upkeep.vitals = &v
}

func (n *Node) tickUpkeep() {
	if n.now < n.upkeep.due {
		return
	}
	n.upkeep.due = n.now.Add(steady.Timeout)
	if n.upkeep.vitals != nil {
		n.tellLeaders(&message.Message{Vitals: n.upkeep.vitals})
	}
}
