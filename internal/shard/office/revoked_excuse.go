package office

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
)

// A process that has not heard of a revocation goes on showing the sensor's readings, and may die before it tells
// anybody. So the order locks the sensor out and excuses nothing. A second revocation excuses the slots from when nobody
// can read on unawares: every control process has the order, or every primary has. A slot between the two is a row or a gap.
//
// In the second case the process that took the order also reads the logs once more, and keeps what another may have
// shown. It does so only before the order is confirmed, since nothing that the sensor claims after that may count.
// If it misses that turn, only the first case will do: a row that was dated ahead could lie among the excused slots.
// So too if a primary is out for the turn. The process then keeps what that node's backups have.

// takersTurn is how long the process that took an order has for that, once the order has left it. The others wait as long.
const takersTurn = 5 * time.Second

// lockout is a revocation that excuses no slot yet.
type lockout struct {
	// state has the order. since is when it was first known to be on another disk.
	state *revision.State
	since steady.Time
	// taken is set if this process took the order, reading while it reads the logs again, and read once it has.
	// kept is set if that was within its turn. salvaged is set once it has read them without a primary.
	taken, reading, read, kept, salvaged bool
	// resumed is set if an earlier start took it, after so many revisions as before.
	resumed bool
	before  int
}

func (l *lockout) turnOver(now steady.Time) bool {
	return l.since != 0 && now.Sub(l.since) >= takersTurn
}

// Excuse takes each lockout as far as it can go.
func (r *Revoker) Excuse() {
	if len(r.lockouts) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.lockouts)) {
		if l := r.lockouts[id]; l != nil {
			r.excuse(r.first[id], l)
		}
	}
}

func (r *Revoker) excuse(order revision.Revocation, l *lockout) {
	now := r.clock.Steady()
	logs := r.logsOf(order.Sensor)
	unaware := func(who message.Addr) bool { return r.gossip.OutOfStep(who) && !r.gossip.Keeps(who, l.state) }
	spread := r.gossip.Spread(l.state) && (!l.resumed || r.process.Ready()) // or the wait for its links would use up its turn
	if l.since == 0 && (!l.taken || spread || r.office.peerKeeps(l.state)) {
		if l.since = now; l.taken {
			r.disk.Write(disk.Delete(takingKey(order.Sensor)))
			r.office.Sync()
		}
	}
	inTurn := !l.turnOver(now)
	if inTurn && (!l.taken || l.reading) || r.clock.Verdict() != clock.InStep || !r.process.Ready() {
		return
	}
	readerUnaware := func(s int) bool {
		awake := slices.DeleteFunc(r.plan.StandbysOf(s), func(c int) bool { return !r.book.State().OnStandby(r.plan.Serves(c)) })
		return slices.ContainsFunc(message.Controls(append(r.plan.ControlsOf(s), awake...)), unaware)
	}
	primaryUnaware := func(s int) bool {
		node := r.layout.Subregion(s).Primary()
		return unaware(node.Addr()) || inTurn && node.Down()
	}
	if slices.ContainsFunc(logs, readerUnaware) {
		mayRead := inTurn && !l.read && !r.mayHaveLeft(l, logs)
		if slices.ContainsFunc(logs, primaryUnaware) {
			// Halfway, the links that were broken are up, and there is time left to read.
			if mayRead && !l.salvaged && l.since != 0 && now.Sub(l.since) >= takersTurn/2 {
				r.readAgain(order, l, func(bool) { l.salvaged = true })
			}
			return
		}
		if mayRead {
			r.readAgain(order, l, func(kept bool) { l.read, l.kept = true, kept })
			return
		}
		if !l.kept {
			return
		}
	}
	order.ExcuseFrom(r.ledger.NewOrder(r.clock.Date(), r.clock.Date(), order.Sensor, ledger.Revoke).First)
	if err := r.book.Revise(r.signer, nil, revision.Change{RevokeSensor: &order}); err != nil {
		r.log.Error("cannot excuse a revoked sensor's slots", "sensor", order.Sensor, "error", err)
	}
	r.Follow()
}

// readAgain reads the sensor's logs, and keeps what they have unless the turn is over by then.
func (r *Revoker) readAgain(order revision.Revocation, l *lockout, done func(kept bool)) {
	l.reading = true
	r.logs.ReadAfresh(r.clock.Now(), r.logsOf(order.Sensor), func() {
		l.reading = false
		inTurn := !l.turnOver(r.clock.Steady()) && r.lockouts[order.Sensor] == l
		if inTurn {
			r.keepRead(order)
		}
		done(inTurn)
	})
}

// Revoking reports whether a sensor's revocation must not be confirmed yet, since the process that took it may still add to it.
func (r *Revoker) Revoking(id roster.SensorID) bool {
	l := r.lockouts[id]
	return l != nil && !l.turnOver(r.clock.Steady())
}
