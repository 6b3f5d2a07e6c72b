package daemon

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// reached returns the storage nodes that control process c follows, and their backups.
func reached(plan *roster.Plan, c int) (nodes []int) {
	followed := plan.Followed(c)
	for s := range plan.Widen(followed, roster.StorageReach).All {
		if slices.ContainsFunc(plan.Held(s), followed.Contains) {
			nodes = append(nodes, s)
		}
	}
	return nodes
}

// controlsOf returns the control processes that reach any of the storage nodes.
func controlsOf(plan *roster.Plan, nodes ...int) (controls []message.Addr) {
	var held []int
	for _, s := range nodes {
		held = append(held, plan.Held(s)...)
	}
	for c := range plan.Controls() {
		if slices.ContainsFunc(held, plan.Followed(c).Contains) {
			controls = append(controls, message.Addr{Role: message.Control, Index: c})
		}
	}
	return controls
}
