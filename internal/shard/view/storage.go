package view

import (
	"fmt"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// Node is what the process knows of one storage node. There is one value for each.
type Node interface {
	Addr() message.Addr
	// Down reports whether a reply has been overdue, and none has come in time since.
	Down() bool
	// Incarnation returns the start that its latest reply named.
	Incarnation() signedlog.Incarnation
	// Chain returns the one that it says it is writing.
	Chain() signedlog.Incarnation
	// Relayed reports whether the process deals with it through another, its leader.
	Relayed() bool
	// RoutedAt returns when its leader last changed.
	RoutedAt() steady.Time
	// Faltered reports whether it has been down, restarted or in trouble since the detector last asked.
	Faltered() bool
	// Restarts counts the new starts that it has named, after the first.
	Restarts() int
	// KeepsRestarting reports whether it answers probes, but restarts too often to log much.
	KeepsRestarting(now steady.Time) bool
}

// Holder is one storage node's copy of one subregion's logs.
type Holder interface {
	Node() Node
	// Claimed returns the tips that it claims of the log of readings.
	Claimed() signedlog.Vector
	// ClaimedRecords returns those that it claims of the office log.
	ClaimedRecords() signedlog.Vector
	// LacksRecords reports whether it claims less than a position in the office log.
	LacksRecords(signedlog.Vector) bool
	// HasMoreRecords reports whether it is believed to have records that the process has not read, other than instruments' readings.
	HasMoreRecords() bool
	// HasBeenRead reports whether the ledger has caught up with any of its replies since the process started.
	HasBeenRead() bool
	// Lagging reports whether the ledger has been behind one of its replies for longer than the deadline.
	Lagging() bool
	// Stale reports whether it has been away, and has not been compared since.
	Stale() bool
	// SilentFor reports whether so long has passed since a reply.
	SilentFor(now steady.Time, long time.Duration) bool
	// IsCopy reports whether it has every batch, of every branch, that it owes.
	IsCopy() bool
	// LacksEarlierStarts reports whether a primary has yet to copy back something that it wrote before it last started.
	LacksEarlierStarts() bool
	// LackedFormerTips returns those of a primary's chains under old keys that it has yet to copy.
	LackedFormerTips() signedlog.Vector
}

// IncarnationName puts a start of a node into words, for the API.
func IncarnationName(inc signedlog.Incarnation) string { return fmt.Sprintf("%016x", uint64(inc)) }
