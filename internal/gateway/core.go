package gateway

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Links is a core's way to the control processes. No method blocks, or calls back into the core.
type Links interface {
	// Send queues a message, and opens the link if need be. If that fails, or the link breaks, the host calls Disconnected.
	Send(control int, m *message.Down)
	// HangUp closes a link. The core hears no more of that link, not even Disconnected.
	HangUp(control int)
}

// Options is what a core needs from its process.
type Options struct {
	Links Links
	// Replicas returns the control processes of a shard. Of those that are equally good, the first is asked.
	Replicas func(shard int) []int
	// Deadline is how long a control process waits for a storage node.
	Deadline time.Duration
}

// InOrder returns a shard's processes for Options.Replicas: the replica at a site first, and the standby last.
func InOrder(plan *roster.Plan, shard, site int) []int {
	all, first := plan.ProcessesOf(shard), site%plan.Replicas
	return slices.Concat(all[first:plan.Replicas], all[:first], all[plan.Replicas:])
}

// Core is the state machine. It is not safe for concurrent use. Its host reads Due after each call, and calls Tick once that time has come.
type Core struct {
	Options
	// replicas is by the index of the control process. It has nil for those that are not watched.
	replicas []*replica
	// flights are the requests that have been sent and have yet to end, oldest first.
	flights []*flight
	// lanes has those that wait for company, or that later ones may wait behind.
	lanes lanes
	// attempts has the questions that are under way, by their numbers.
	attempts   map[uint64]*attempt
	lastNumber uint64
	due        steady.Time
}

// beat is how often the core looks at the requests that are under way.
const beat = 10 * time.Millisecond

// New returns a core that has no link yet.
func New(o Options) *Core {
	return &Core{Options: o, attempts: map[uint64]*attempt{}, lanes: lanes{byShape: map[string]*lane{}}, due: steady.Never}
}

// Watch has the core keep links to a shard's replicas, and follow their pulses. Asking the shard something does so for two minutes.
func (c *Core) Watch(now steady.Time, shard int) {
	for _, r := range c.replicasOf(now, shard) {
		r.followed = true
		c.watch(now, r, watchIdleEvery)
	}
	c.wakeBy(now.Add(watchIdleEvery))
}

// Receive takes a control process's next message.
func (c *Core) Receive(now steady.Time, from int, m *message.Up) {
	r := c.replicas[from]
	r.hear(now, m.Pulse)
	switch {
	case m.Head != nil:
		c.takeHead(now, m.Head)
	case m.Piece != nil:
		c.credit(r, len(m.Piece.Bytes))
		c.takePiece(now, m.Piece)
	case m.Refusal != nil:
		c.takeRefusal(now, m.Refusal)
	}
}

// Disconnected says that a link has broken, or could not be opened. What was under way on it is lost.
func (c *Core) Disconnected(now steady.Time, control int) {
	r := c.replicas[control]
	r.disconnect()
	c.abandon(now, r)
}

// Due returns when Tick is next needed.
func (c *Core) Due() steady.Time { return c.due }

// Tick asks for pulses, and deals with whatever is overdue.
func (c *Core) Tick(now steady.Time) {
	c.excuseAbsence(now)
	c.due = steady.Never
	for _, r := range c.replicas {
		if r != nil {
			c.lookAfter(now, r)
		}
	}
	for _, f := range slices.Clone(c.flights) {
		for _, l := range f.legs {
			c.advance(now, l)
		}
	}
	c.sendOverdueLanes(now)
	if len(c.flights) > 0 || len(c.lanes.waiting) > 0 {
		c.wakeBy(now.Add(beat))
	}
}

func (c *Core) wakeBy(t steady.Time) { c.due = min(c.due, t) }

// excuseAbsence keeps the time for which this process did not run from counting against the others. Their replies may be waiting to be read.
func (c *Core) excuseAbsence(now steady.Time) {
	if now <= c.due {
		return
	}
	absent := now.Sub(c.due)
	if absent < beat {
		return
	}
	for _, r := range c.replicas {
		if r != nil {
			r.excuse(now, absent)
		}
	}
	for _, f := range c.flights {
		f.sentAt = min(now, f.sentAt.Add(absent))
	}
}

// credit acknowledges pieces, a quarter of the window at a time.
func (c *Core) credit(r *replica, bytes int) {
	r.unacknowledged += bytes
	if r.unacknowledged >= message.Window/4 {
		c.Links.Send(r.index, &message.Down{Credit: r.unacknowledged})
		r.unacknowledged = 0
	}
}
