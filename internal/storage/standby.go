package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A link is paid for by the byte, so a node has none with a standby that sleeps. It dials one only while that is
// awake, or while no replica of the node's own shard probes it. In the second case it also calls on its own to wake.

const (
	// callAfter outlasts a change of leader, and a short break in the link.
	callAfter = 5 * time.Second
	callEvery = time.Second
)

// standbys is what the node wants of those that reach it.
type standbys struct {
	// probedAt is when a replica of its own shard last probed it.
	probedAt steady.Time
	dialled  []int
	reviewAt steady.Time
}

// noteProbe takes any probe, also that of a process which leaves the lead to another.
func (n *Node) noteProbe(from message.Addr) {
	if c := from.Index; n.Plan.Standby && n.Plan.HasControl(c) && !n.Plan.IsStandby(c) && n.Plan.Owned(c).Contains(n.Index) {
		n.standbys.probedAt = n.now
	}
}

func (n *Node) standbysDue() steady.Time {
	if !n.Plan.Standby {
		return steady.Never
	}
	if len(n.standbys.dialled) > 0 {
		return n.standbys.reviewAt
	}
	return max(n.standbys.reviewAt, n.standbys.probedAt.Add(callAfter))
}

// tickStandbys dials those that are wanted, and calls on the shard's own. A waking that the node has just heard of is seen at its next tick.
func (n *Node) tickStandbys() {
	s := &n.standbys
	if !n.Plan.Standby || n.now < s.reviewAt {
		return
	}
	s.reviewAt = n.now.Add(callEvery)

	state, abandoned := n.Revisions.State(), n.now.Sub(s.probedAt) >= callAfter
	wanted := slices.DeleteFunc(n.Plan.StandbysOf(n.Index), func(c int) bool { return !abandoned && !state.OnStandby(n.Plan.Serves(c)) })
	if !slices.Equal(wanted, s.dialled) {
		s.dialled = wanted
		n.gossip.SetPeers(n.controls())
		n.DialStandbys(wanted)
	}
	if shard := n.Plan.ShardOf(n.Index); abandoned && !state.OnStandby(shard) {
		own, _ := n.Plan.StandbyOf(shard)
		n.Out.Send(message.ControlAddr(own), &message.Message{Call: true})
	}
}

// controls returns the control processes that the node dials.
func (n *Node) controls() []message.Addr {
	return message.Controls(append(n.Plan.ControlsOf(n.Index), n.standbys.dialled...))
}
