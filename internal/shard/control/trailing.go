package control

import (
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/steady"
)

// UnreadHistory returns, for the owned subregions that have any, the times whose sealed history is still to be read.
func (n *Node) UnreadHistory() map[int]availability.Span {
	n.mu.Lock()
	defer n.mu.Unlock()
	unread := map[int]availability.Span{}
	for _, sub := range n.layout.ownedSubregions() {
		if from, until := n.history.Unread(sub.view); from < until {
			unread[sub.index] = availability.Span{From: from, Until: until}
		}
	}
	return unread
}

// JustBack reports whether the process has started, or been paused, starved, cut off or behind a poor link, within the last minute.
func (n *Node) JustBack() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clock.Steady().Sub(max(n.startup.began, n.comparer.awayAt, n.stranding.hamperedAt)) < steady.Seldom
}
