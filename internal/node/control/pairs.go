package control

import (
	"slices"

	"example.com/levee/internal/proto/steady"
)

// While storage is out, two replicas confirm a record between them. No holder has it until one of them reaches storage
// again. So the holders stand in for one replica that cannot be compared, and only if the rest have been compared
// with it since they started: a disk that has gone back to an earlier copy looks just like a restart.

// unmet reports whether the process may have lost a record that it had confirmed with another replica.
func (c *comparer) unmet(sub *subregion) bool {
	return !c.state(sub).met && !c.startup.sawBeginning(sub)
}

func (c *comparer) anyUnmet() bool { return slices.ContainsFunc(c.layout.ownedSubregions(), c.unmet) }

// mayBeAmongReplicas reports whether a replica that has not been compared may have confirmed
// a record with another such, or with one that has since lost it.
func (c *comparer) mayBeAmongReplicas(sub *subregion) bool {
	unread, unmet := 0, c.unmet(sub)
	for _, p := range c.peers.answeringFor(sub) {
		if _, level := c.levelWith(p, sub); !level || c.gossip.MayHaveMore(p.addr) {
			unread++
		} else {
			unmet = unmet || p.unmet
		}
	}
	return !c.unborn(sub) && (unread > 1 || unread == 1 && unmet)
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
