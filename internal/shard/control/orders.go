package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// ReadOrders calls done, under the lock, once the holders of a sensor's home have been read afresh, as far as they answer. An order
// follows those that are known, so it must come after that: another replica may just have confirmed one, by a clock that is a little ahead.
func (n *Node) ReadOrders(now roster.Time, home int, done func()) {
	n.lock(now)
	defer n.mu.Unlock()
	host{n}.ReadAfresh(now, []int{home}, done)
}

// ActOnSensor retires or enrolls a sensor. It calls confirmed once the action is on two disks,
// and an enrolment on enough of those of every subregion where the sensor can be.
func (n *Node) ActOnSensor(now roster.Time, id roster.SensorID, a api.Action, by *revision.Bearer, confirmed func()) error {
	return n.ActOnSensorInTurn(now, id, &a, by, confirmed)
}

// ActOnSensorInTurn is ActOnSensor, and leaves the action with the date that it has in the log.
func (n *Node) ActOnSensorInTurn(now roster.Time, id roster.SensorID, a *api.Action, by *revision.Bearer, confirmed func()) error {
	n.lock(now)
	defer n.mu.Unlock()
	return n.office.ActOnSensor(id, a, by, confirmed)
}

// RevokeSensor revokes a sensor of an owned home, once all that has been logged
// is read. It calls done with the entry in the operator log, when that is on this disk. See Revoking for when it may be confirmed.
func (n *Node) RevokeSensor(now roster.Time, id roster.SensorID, a api.Action, done func(api.Action, error)) {
	n.lock(now)
	defer n.mu.Unlock()
	n.revoker.Revoke(now, id, a, done)
}

// Revoking reports whether a sensor's revocation must not be confirmed yet, since the process that took it may still add to it.
func (n *Node) Revoking(id roster.SensorID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.revoker.Revoking(id)
}

// mayHideReceipts reports whether a subregion may have acknowledged readings that
// have not been read. Each is on either backup, and on the primary unless that hides or has lost it.
// Every holder that is neither down nor lagging must just have been read. One that has never been
// read may have the only copy, since nothing shows whether the others have lost their disks.
func (f *follower) mayHideReceipts(sub *subregion) bool {
	unread := func(h *holder) bool { return h.node.down || h.lagging }
	backups := sub.holders[1:]
	unknown := func(h *holder) bool { return h.node.down && h.node.replied == 0 }
	return slices.ContainsFunc(sub.holders, unknown) || unread(sub.holders[0]) && slices.ContainsFunc(backups, unread) || slices.ContainsFunc(backups, f.holdsMore)
}
