package control

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/office"
	"example.com/levee/internal/proto/roster"
)

// Note adds to the operator log. It calls confirmed once the note is on two disks.
// Any subregion's log will do, so it takes the first of those with the most storage nodes up.
func (n *Node) Note(now roster.Time, a api.Action, confirmed func()) {
	n.lock(now)
	defer n.mu.Unlock()
	up := func(sub *subregion) (count int) {
		for _, h := range sub.holders {
			if !h.node.down {
				count++
			}
		}
		return count
	}
	keeper := slices.MaxFunc(n.layout.ownedSubregions(), func(a, b *subregion) int { return cmp.Compare(up(a), up(b)) })
	n.office.Record(keeper.view, office.Record{Action: &a}, confirmed)
}
