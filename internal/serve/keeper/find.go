package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// Describe says what there is under each of some ids. For those without entries here, it asks every other process until ctx ends.
// It is sure unless one that may have more did not answer.
func (k *Keeper) Describe(ctx context.Context, ids []string) (all []api.Kept, sure bool) {
	all = make([]api.Kept, len(ids))
	var lacking, taking []string
	for i, id := range ids {
		busy := k.isTaking(id)
		if all[i] = k.store.Describe(id); !all[i].State.HasEntries() {
			if lacking = append(lacking, id); busy {
				taking = append(taking, id)
			}
		}
	}
	if sure = true; len(lacking) > len(taking) {
		var elsewhere []string
		elsewhere, sure = k.seek(ctx, lacking)
		taking = append(taking, elsewhere...)
	}
	for i, id := range ids {
		if all[i].State.HasEntries() {
			continue
		}
		switch all[i] = k.store.Describe(id); {
		case all[i].State.HasEntries():
		case slices.Contains(taking, id):
			all[i] = api.Kept{ID: id, State: api.KeptTaking}
		case all[i].State == api.KeptMissing && sure:
			all[i].Reason = "no control process has it: those that took it stopped first, or have lost their disks"
		case all[i].State == api.KeptMissing:
			all[i].Reason = "no control process that answers has it, but one that is out may"
		}
	}
	return all, sure
}

func (k *Keeper) lacks(id string) bool { return !k.store.Describe(id).State.HasEntries() }

// seek asks all the others at once. It is sure if it has found everything, or all have answered.
func (k *Keeper) seek(ctx context.Context, ids []string) (taking []string, sure bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers, sure := k.host.Peers()
	var mu sync.Mutex
	each(peers, func(peer int) {
		if peer != peers[0] { // that one mostly has them all
			sleep(ctx, pause/5)
		}
		busy, err := k.fetch(ctx, peer, slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !k.lacks(id) }))
		if !slices.ContainsFunc(ids, k.lacks) {
			cancel()
		}
		mu.Lock()
		defer mu.Unlock()
		taking, sure = append(taking, busy...), sure && err == nil
	})
	return taking, sure || !slices.ContainsFunc(ids, k.lacks)
}

// Await is Describe for one id, but that it waits while that is being taken, and gives the others so long each time. The record is set if the state is signed.
func (k *Keeper) Await(ctx context.Context, id string, patience time.Duration) (r kept.Record, about api.Kept, sure bool) {
	for wait := time.Millisecond; ; wait = min(2*wait, pause) {
		asking, cancel := context.WithTimeout(ctx, patience)
		all, sure := k.Describe(asking, []string{id})
		if cancel(); all[0].State != api.KeptTaking || ctx.Err() != nil {
			r, _ = k.store.Get(id)
			return r, all[0], sure
		}
		sleep(ctx, wait)
	}
}

func each(peers []int, do func(peer int)) {
	var all sync.WaitGroup
	for _, peer := range peers {
		all.Go(func() { do(peer) })
	}
	all.Wait()
}
