package control

import (
	"regexp"

	"example.com/levee/api"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// plainVersion keeps a captured node's text out of terminals and metric labels.
var plainVersion = regexp.MustCompile(`^[\w.+()-]{1,64}$`)

// TakeVitals notes what a storage node says of itself. No answer depends on it.
func (n *Node) TakeVitals(now network.Time, from peer.Addr, v api.Vitals) {
	if from.Role != peer.Storage || !n.owned.Contains(from.Index) {
		return
	}
	if !plainVersion.MatchString(v.Version) {
		v.Version = "unknown"
	}
	n.lock(now)
	defer n.mu.Unlock()
	n.node(from.Index).vitals = v
}
