package keeper

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// Ticket returns what lets a note keep an answer that is about to be served. Large ones are packed one at
// a time, and not in the line of the actions' own answers, which a crowd of readers could otherwise make late.
func (k *Keeper) Ticket(era uint64, q api.Query, a *api.Answer) api.Keepable {
	now := k.host.Now()
	if isLarge(a) {
		k.packingTickets.Lock()
		defer k.packingTickets.Unlock()
	}
	q.Last, q.From, q.To = 0, a.From, a.To
	return k.signer.Ticket(era, queryText(q), now, a)
}

// KeepServed keeps a served answer with an action that is about to be recorded by some shards, and gives the action its id.
func (k *Keeper) KeepServed(a *api.Action, shards []int, answer kept.Served) {
	a.Kept = kept.IDOf(*a)
	k.publish(k.signer.Served(*a, answer), shards)
}
