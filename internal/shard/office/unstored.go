package office

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/view"
)

// A flood must be acknowledged in an outage, so two replicas' disks end an operator's wait. But if one then goes back to
// a snapshot while the other is down, no disk in reach shows that anything is missing. So the operator is told when only replicas have it.

// Unstored reports whether the wait for an action has ended without a storage node, and none is known to have taken it since.
func (o *Office) Unstored(a api.Action) bool {
	return slices.ContainsFunc(o.unstored, func(p pendingAction) bool { return p.Action == a && !o.held(p) })
}

// held reports whether a storage node claims to have an action's record.
func (o *Office) held(a pendingAction) bool {
	return slices.ContainsFunc(o.layout.Subregion(a.Subregion).Holders, func(h view.Holder) bool { return !h.LacksRecords(signedlog.Vector{a.Head}) })
}
