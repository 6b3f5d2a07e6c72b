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
	return k.CatchUp(ctx, actions) && !slices.ContainsFunc(append(api.KeptIDs(actions), k.store.Summaries()...), k.mayLack)
}

func (k *Keeper) mayLack(id string) bool { return mayBeElsewhere(k.store.Describe(id)) }

// mayBeElsewhere is true of an answer without entries, unless its taker says that it could not keep it. A stand-in that had kept it would have
// filed a summary, which replaces that word. A stand-in's own failure says nothing of what the taker has.
func mayBeElsewhere(about api.Kept) bool {
	return !about.State.HasEntries() && (about.State != api.KeptFailed || about.StandIn)
}

// mostSought bounds the ids in one request.
const mostSought = 10_000

// obtain reports whether the store has all that any process has under some ids. It waits for those that are being taken.
func (k *Keeper) obtain(ctx context.Context, ids []string) bool {
	for {
		finds, sure := k.search(ctx, ids)
		byHolder, taking := map[int][]string{}, false
		for id, f := range finds {
			byHolder[f.holder] = append(byHolder[f.holder], id)
			taking = taking || f.taking && hasNoEntries(f)
		}
		delete(byHolder, k.signer.Control)
		fetched := true
		for holder, some := range byHolder {
			_, err := k.fetch(ctx, holder, some)
			fetched = fetched && err == nil
		}
		if fetched && !taking {
			return sure || !slices.ContainsFunc(ids, k.mayLack)
		}
		if sleep(ctx, pause); ctx.Err() != nil {
			return false
		}
	}
}
