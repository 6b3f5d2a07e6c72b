package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// Servers that are all fast together take the time for waits with them, and that cannot go back. Once they are put right, waits would
// be twice as long, and the detector would take every reading for an old one, for twice the error. So the process starts again.

// overrunFor is how long the first replica makes sure of that. Each of the others waits for a further round of the sensors' reports.
const overrunFor = 10 * time.Second

// overrun is since when the time for waits has been far ahead of a clock that is right, or 0.
type overrun struct {
	since   steady.Time
	leaving bool
}

// watchOverrun must be called once a heartbeat.
func (n *Node) watchOverrun() {
	o := &n.overrun
	if n.Reopen == nil || o.leaving || !n.clock.Overrun() {
		o.since = 0
		return
	}
	if o.since == 0 {
		o.since = n.clock.Steady()
	}
	turn := overrunFor + time.Duration(n.Plan.Rank(n.Index))*(n.Plan.Period+view.TurnPatience)
	if waited := n.clock.Steady().Sub(o.since); waited < turn || waited < turn+2*view.TurnPatience && !n.relieved() {
		return
	}
	o.leaving = true
	n.Log.Warn("starting again, since the clock was fast together with the other servers'", "by", n.clock.Now().Sub(n.clock.WallAt(n.clock.Now())))
	n.reader.checkpoint() // carried digests are in no log
	n.office.AfterSync(n.Reopen)
}

// relieved reports whether the process has no other replica, or one that answers.
func (n *Node) relieved() bool {
	return n.Plan.Replicas == 1 || slices.ContainsFunc(n.peers.all, func(p *peer) bool {
		return n.Plan.Serves(p.addr.Index) == n.Plan.Serves(n.Index) && p.said.Ready && n.clock.Steady().Sub(p.heardAt) <= 2*heartbeat
	})
}
