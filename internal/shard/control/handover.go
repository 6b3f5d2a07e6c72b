package control

import (
	"slices"

	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// A replica is removed only once the storage nodes have all that it has. From the
// claim to remove it on, it confirms nothing that would be on removed disks alone.

// Unshared returns the subregions of which this process may have something that one of their holders lacks.
func (n *Node) Unshared(now roster.Time) (subregions []int) {
	copies := map[int]int{}
	for _, node := range n.Nodes(now) {
		copies[node.Subregion] = node.Copies
	}
	n.lock(now)
	defer n.mu.Unlock()
	for _, sub := range n.layout.subregions {
		// A copy may lack the last few seconds. Readings that new are still with their sensors, or on two nodes, but records are not.
		lacksRecords := func(h *holder) bool { return h.node.down || h.office.Lacks(sub.office.Vector()) }
		if count, owned := copies[sub.index]; owned && count < len(sub.holders) || slices.ContainsFunc(sub.holders, lacksRecords) {
			subregions = append(subregions, sub.index)
		}
	}
	return subregions
}

// LeavesWith reports whether both this process and another are being removed. It needs no lock.
func (n *Node) LeavesWith(other int) bool {
	state := n.gossip.Book().State()
	replicas := state.Plan(n.Plan.InForce()).Replicas
	if _, claim := state.OpenClaim(); claim != nil {
		replicas = min(replicas, claim.Replicas)
	}
	return n.Plan.Rank(n.Index) >= replicas && n.Plan.Rank(other) >= replicas
}

// LevelStorage returns the storage nodes that were seen to have some revisions on disk, and at that time no others than this process.
func (n *Node) LevelStorage(ids []revision.ID) (nodes []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for s := range n.layout.followed.All {
		node := n.layout.node(s)
		if shared := n.gossip.Agreed(node.addr); shared != nil && !shared.Lacks(ids) && n.gossip.Keeps(node.addr, shared) && !node.down {
			nodes = append(nodes, s)
		}
	}
	return nodes
}
