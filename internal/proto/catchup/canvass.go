package catchup

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/steady"
)

// Canvassed is LevelSince for a step that cannot be undone, where one peer may be lying or as far behind
// as this node. It reports whether most of the storage nodes, and all of the given control processes, had just
// this node's revisions when asked at a given time or later. If not it asks the rest, so the caller calls again.
func (g *Gossip) Canvassed(now, since steady.Time, controls []message.Addr) bool {
	nodes, level, awaited := 0, 0, false
	for _, c := range g.peers {
		switch answered := c.levelAt >= since; {
		case c.addr.Role != message.Storage:
			awaited = awaited || !answered && slices.Contains(controls, c.addr)
		case answered:
			nodes, level = nodes+1, level+1
		default:
			nodes++
		}
	}
	if !awaited && (nodes == 0 || 2*level > nodes) {
		return true
	}
	g.canvass(now, since, steady.Lapse)
	return false
}

// LevelWithStorage is LevelSince for a node that has been away, as other control processes may have been too.
func (g *Gossip) LevelWithStorage(now, since steady.Time) bool {
	if slices.ContainsFunc(g.peers, func(c *contact) bool { return c.addr.Role == message.Storage && c.levelAt >= since }) {
		return true
	}
	g.canvass(now, since, steady.Moment)
	return false
}

// LevelWithAllStorage is LevelWithStorage, for which every storage node must answer.
func (g *Gossip) LevelWithAllStorage(now, since steady.Time) bool {
	if !slices.ContainsFunc(g.peers, func(c *contact) bool { return c.addr.Role == message.Storage && c.levelAt < since }) {
		return true
	}
	g.canvass(now, since, steady.Moment)
	return false
}

// PollOne asks one peer how its revisions stand. LevelAt has the outcome.
func (g *Gossip) PollOne(now steady.Time, who message.Addr) {
	if c := g.contact(who); c != nil {
		g.send(now, c, &revision.Note{Ask: true, Poll: now})
	}
}

// LevelAt returns when the last poll was sent that found a peer with just this node's revisions, or 0.
func (g *Gossip) LevelAt(who message.Addr) steady.Time {
	if c := g.contact(who); c != nil {
		return c.levelAt
	}
	return 0
}

func (g *Gossip) canvass(now, since steady.Time, again time.Duration) {
	for _, c := range g.peers {
		if c.levelAt < since && (c.canvassedAt < since || now.Sub(c.canvassedAt) >= again) {
			c.canvassedAt = now
			g.send(now, c, &revision.Note{Ask: true, Poll: now})
		}
	}
}
