package keeper

import (
	"context"
	"slices"

	"example.com/levee/api"
)

// CatchUp is for a backup. It fetches what other processes have, and reports whether the store is then sure to have all
// that was kept with some actions, and every answer that it knows by its summary. One that no process has counts as had.
// Office logs keep both for good.
func (k *Keeper) CatchUp(ctx context.Context, actions []api.Action) (whole bool) {
	k.Settle(ctx)
	ids := append(api.KeptIDs(actions), k.store.Summaries()...)
	for some := range slices.Chunk(ids, mostSought) {
		if !k.obtain(ctx, some) {
			return false
		}
	}
	return true
}

// HasAll is CatchUp for a store that is to stand in for one that no process has any more. So no answer counts as had that may be there.
func (k *Keeper) HasAll(ctx context.Context, actions []api.Action) bool {
	return k.CatchUp(ctx, actions) && !slices.ContainsFunc(append(api.KeptIDs(actions), k.store.Summaries()...), k.mayBeElsewhere)
}

// mayBeElsewhere is lacks, but for an answer that its taker says it could not keep. A stand-in that had kept it would have
// filed a summary, which replaces that word. A stand-in's own failure says nothing of what the taker has.
func (k *Keeper) mayBeElsewhere(id string) bool {
	about := k.store.Describe(id)
	return !about.State.HasEntries() && (about.State != api.KeptFailed || about.StandIn)
}

// mostSought bounds the ids in one request.
const mostSought = 10_000

// obtain reports whether the store has all that any process has under some ids. It waits for those that are being taken.
func (k *Keeper) obtain(ctx context.Context, ids []string) bool {
	for {
		all, sure := k.Describe(ctx, ids)
		if !slices.ContainsFunc(all, func(about api.Kept) bool { return about.State == api.KeptTaking }) {
			return sure || !slices.ContainsFunc(ids, k.mayBeElsewhere)
		}
		if sleep(ctx, pause); ctx.Err() != nil {
			return false
		}
	}
}
