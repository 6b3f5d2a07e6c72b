package control

import (
	"slices"

	"example.com/levee/internal/platform/disk"
)

// While storage is out, two replicas confirm a record between them. No holder has it until one of them reaches
// storage again. So the holders stand in for one replica that cannot be compared, and only if the rest have kept their disks.

// refilledKey is in the store while comparer.refilled is set.
var refilledKey = []byte("Refilled")

func (c *comparer) loadRefilled() {
	if !slices.ContainsFunc(c.of, func(state comparison) bool { return state.stocked }) {
		c.disk.Write(disk.Change{Key: refilledKey, Value: []byte{1}})
	}
	c.refilled = c.disk.Get(refilledKey) != nil
}

// reviewRefilled ends the mark once every replica has been compared. A disk that is as old as the network has lost nothing.
func (c *comparer) reviewRefilled() {
	if c.refilled && (c.startup.sawBeginning() || !slices.ContainsFunc(c.layout.ownedSubregions(), func(sub *subregion) bool { return !c.state(sub).met })) {
		c.refilled = false
		c.disk.Write(disk.Delete(refilledKey))
	}
}

// mayBeAmongReplicas reports whether a replica that has not been compared may have confirmed
// a record with another such, or with one that has since lost its disk.
func (c *comparer) mayBeAmongReplicas(sub *subregion) bool {
	unread, refilled := 0, c.refilled
	for _, p := range c.peers.answeringFor(sub) {
		if _, level := c.levelWith(p, sub); !level || c.gossip.MayHaveMore(p.addr) {
			unread++
		} else {
			refilled = refilled || p.refilled
		}
	}
	return unread > 1 || unread == 1 && refilled
}
