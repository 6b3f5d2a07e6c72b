package watched

import (
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Layout is the subregions that a process deals with.
type Layout struct {
	// Owned is the subregions that it answers for, and Followed those whose logs it copies.
	Owned, Followed roster.Span
	// Subregions covers Followed.
	Subregions []*Subregion
}

// Subregion returns a followed one.
func (l *Layout) Subregion(s int) *Subregion { return l.Subregions[s-l.Followed.First] }

// OwnedSubregions returns those that the process answers for.
func (l *Layout) OwnedSubregions() []*Subregion {
	return l.Subregions[l.Owned.First-l.Followed.First:][:l.Owned.Len()]
}

// Keeper returns the subregion whose log holds the alarms about no subregion in particular.
func (l *Layout) Keeper() *Subregion { return l.Subregion(l.Owned.First) }

// Subregion is a followed one.
type Subregion struct {
	Index  int
	Alarms *alarm.Log
	// Holders are the storage nodes that keep its logs, the primary first.
	Holders []Holder
}

// Primary returns the subregion's own storage node.
func (sub *Subregion) Primary() Holder { return sub.Holders[0] }

// Holder is a storage node, and its copy of one subregion's logs. Package view says what the methods mean.
type Holder struct {
	Node
	Copy
}

// Node is what the process knows of one storage node.
type Node interface {
	Addr() message.Addr
	Down() bool
	Faltered() bool
	Restarts() int
	KeepsRestarting(now steady.Time) bool
}

// Copy is what it knows of one node's copy.
type Copy interface {
	HasMoreRecords() bool
	Lagging() bool
	LacksEarlierStarts() bool
	SilentFor(now steady.Time, long time.Duration) bool
}
