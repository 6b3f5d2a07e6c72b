package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/control/availability"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/message"
)

// condition returns what the latest replies say of a subregion's storage.
func (n *Node) condition(sub *subregion) availability.Reason {
	primary := sub.holders[0]
	node := primary.node
	switch {
	case node.down || node.replied == 0:
		return availability.NodeDown
	case primary.lagging || slices.ContainsFunc(sub.holders[1:], n.follower.holdsMore):
		return availability.LogUnread
	case primary.lacksEarlierStarts():
		return availability.Restarted
	case node.trouble == message.RadioQuiet:
		return availability.RadioCut
	case node.trouble == message.NoBackup:
		return availability.NoBackup
	case node.trouble != message.Well:
		return availability.DiskStalled
	}
	return availability.Available
}

// facts returns all that bears on a subregion's availability.
func (n *Node) facts(sub *subregion) availability.Facts {
	horizon, _ := sub.data.Horizon()
	unreadFrom, unreadUntil := n.unreadHistory(sub)
	return availability.Facts{Storage: n.condition(sub), InStep: n.clock.Verdict() == clock.InStep, Audited: sub.audit.audited(),
		Expired: max(horizon.Time, n.now.Add(-n.keptFor())), UnreadFrom: unreadFrom, UnreadUntil: unreadUntil}
}

// keptFor is how long readings are sure to be kept. A horizon spares a period
// more than the retention, so a query about the whole retention has a moment to be answered.
func (n *Node) keptFor() time.Duration {
	return n.Plan.Retention + max(0, n.Plan.Period/2-clock.Tolerance)
}
