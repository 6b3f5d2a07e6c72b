package storage

import (
	"time"

	"example.com/levee/internal/proto/message"
)

// remindEvery is how often a primary repeats its logs' horizons.
const remindEvery = 20 * time.Second

// remindOfHorizons tells the control processes what has been deleted. They never
// talk to each other, and only one grants it. Otherwise the rest would keep the
// originals, and miss the deleted branches in every holder's claim.
func (n *Node) remindOfHorizons() {
	if n.now < n.remindAt {
		return
	}
	n.remindAt = n.now.Add(remindEvery)
	for _, c := range n.copies {
		if _, signed := c.Horizon(); signed != nil && c.Log.Subregion == n.Index {
			for _, f := range n.followers.all {
				n.Out.Send(f.addr, &message.Message{Horizon: signed})
			}
		}
	}
}
