package control

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A process that has not heard of a revocation goes on showing the sensor's readings, and may die before it tells
// anybody. So the order locks the sensor out and excuses nothing. A second revocation excuses the slots from when nobody
// can read on unawares: every control process has the order, or every primary has. A slot between the two is a row or a gap.
//
// In the second case the process that took the order also reads the logs once more, and keeps what another may have
// shown. It does so only before the order is confirmed, since nothing that the sensor claims after that may count.

// takersTurn is how long the process that took an order has for that, once the order has left it. The others wait as long.
const takersTurn = 5 * time.Second

// lockout is a revocation that excuses no slot yet.
type lockout struct {
	// state has the order. since is when it was first known to be on another disk.
	state *revision.State
	since steady.Time
	// taken is set if this process took the order, reading while it reads the logs again, and read once it has.
	taken, reading, read bool
	// resumed is set if an earlier start took it, after so many revisions as before.
	resumed bool
	before  int
}

func (l *lockout) turnOver(now steady.Time) bool {
	return l.since != 0 && now.Sub(l.since) >= takersTurn
}

// Revoking reports whether a sensor's revocation must not be confirmed yet, since the process that took it may still add to it.
func (n *Node) Revoking(id roster.SensorID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.revoker.lockouts[id]
	return l != nil && !l.turnOver(n.clock.Steady())
}

// excuseRevoked takes each lockout as far as it can go.
func (n *Node) excuseRevoked() {
	if len(n.revoker.lockouts) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(n.revoker.lockouts)) {
		if l := n.revoker.lockouts[id]; l != nil {
			n.excuse(n.revoker.first[id], l)
		}
	}
}

func (n *Node) excuse(order revision.Revocation, l *lockout) {
	now := n.clock.Steady()
	logs := n.revoker.logsOf(order.Sensor)
	unaware := func(who message.Addr) bool { return n.gossip.OutOfStep(who) && !n.gossip.Keeps(who, l.state) }
	peerKeeps := func(p *peer) bool { return n.gossip.Keeps(p.addr, l.state) }
	spread := n.gossip.Spread(l.state) && (!l.resumed || n.Ready()) // or the wait for its links would use up its turn
	if l.since == 0 && (!l.taken || spread || slices.ContainsFunc(n.peers.all, peerKeeps)) {
		if l.since = now; l.taken {
			n.Disk.Write(disk.Delete(takingKey(order.Sensor)))
			n.office.sync()
		}
	}
	inTurn := !l.turnOver(now)
	if inTurn && (!l.taken || l.reading) || n.clock.Verdict() != clock.InStep || !n.startup.ready.Load() {
		return
	}
	readerUnaware := func(s int) bool { return slices.ContainsFunc(message.Controls(n.Plan.ControlsOf(s)), unaware) }
	primaryUnaware := func(s int) bool {
		node := n.layout.subregion(s).holders[0].node
		return unaware(node.addr) || inTurn && node.down
	}
	if slices.ContainsFunc(logs, readerUnaware) {
		if slices.ContainsFunc(logs, primaryUnaware) {
			return
		}
		if inTurn && !l.read && !n.mayHaveLeft(l, logs) {
			l.reading = true
			n.beginLocked(&PendingQuery{query: query.Query{Subregions: logs}, arrived: n.clock.Now(), everyHolder: true, ready: func() {
				if l.reading, l.read = false, true; !l.turnOver(n.clock.Steady()) && n.revoker.lockouts[order.Sensor] == l {
					n.revoker.keepRead(order)
				}
			}})
			return
		}
	}
	order.ExcuseFrom(n.ledger.NewOrder(n.clock.Date(), n.clock.Date(), order.Sensor, ledger.Revoke).First)
	if err := n.Revisions.Revise(n.revoker.signer, nil, revision.Change{RevokeSensor: &order}); err != nil {
		n.Log.Error("cannot excuse a revoked sensor's slots", "sensor", order.Sensor, "error", err)
	}
	n.revoker.follow()
}
