package control

import "example.com/levee/internal/proto/steady"

// While storage is out, two replicas confirm a record between them. No holder has it until one of them reaches storage
// again. So the holders stand in for only one replica that cannot be compared.

// mayBeAmongReplicas reports whether two replicas that have not been compared may have confirmed a record.
func (c *comparer) mayBeAmongReplicas(sub *subregion) bool {
	unread := 0
	for _, p := range c.peers.answeringFor(sub) {
		if _, level := c.levelWith(p, sub); !level || c.gossip.MayHaveMore(p.addr) {
			unread++
		}
	}
	return unread > 1 && !c.unborn(sub)
}

// connected has the logs compared sooner for a while, since lists are in doubt until they have been.
func (c *comparer) connected(p *peer) {
	if p.owned == c.layout.owned {
		c.tellAt, c.meetUntil = 0, c.clock.Steady().Add(steady.Lapse)
	}
}

// Meeting reports whether a replica has just been linked, so that a doubt about records may be about to end.
func (n *Node) Meeting() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.comparer.meeting()
}

func (c *comparer) meeting() bool { return c.clock.Steady() < c.meetUntil }
