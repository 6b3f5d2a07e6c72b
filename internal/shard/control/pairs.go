package control

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/steady"
)

// While storage is out, two replicas confirm a record between them. No holder has it until one of them reaches storage
// again. So the holders stand in for only one replica that cannot be compared, and only if the rest have kept what
// they confirmed with it. One whose disk is new, or a copy, has not until it has met every other on that disk.

// metKey holds the origin of the disk on which the process has met every replica.
var metKey = []byte("Met")

func (c *comparer) loadMet(origin uint64) {
	c.origin = binary.BigEndian.AppendUint64(nil, origin)
	c.loadExchanged()
	if c.metSaved = bytes.Equal(c.disk.Get(metKey), c.origin); c.metSaved {
		c.noteAllMet()
	}
}

// noteAllMet is for a process that is known to have confirmed nothing which its disk lacks.
func (c *comparer) noteAllMet() {
	for i := range c.of {
		c.of[i].met = true
	}
}

// saveMet writes after the records that the meeting brought, so no power cut keeps the one and loses the others.
// It needs no sync, since a process that loses it only doubts.
func (c *comparer) saveMet() {
	if !c.metSaved && !slices.ContainsFunc(c.layout.ownedSubregions(), func(sub *subregion) bool { return !c.state(sub).met }) {
		c.disk.Write(disk.Change{Key: metKey, Value: c.origin})
		c.metSaved = true
	}
}

// mayBeAmongReplicas reports whether a replica that has not been compared may have confirmed
// a record with another such, or with one that has since lost it.
func (c *comparer) mayBeAmongReplicas(sub *subregion) bool {
	unread, unmet := 0, !c.state(sub).met
	for _, p := range c.peers.answeringFor(sub) {
		if word, level := c.levelWith(p, sub); !level || c.gossip.MayHaveMore(p.addr) {
			unread++
		} else {
			unmet = unmet || word.Unmet
		}
	}
	return (unread > 1 || unread == 1 && unmet) && !c.unborn(sub)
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
