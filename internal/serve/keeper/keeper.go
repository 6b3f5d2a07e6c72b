// Package keeper takes the answers that are kept with operators' actions, and has a few control processes hold each.
//
// A circle is the processes of two or three shards side by side, which compare their stores. An answer is held by the circle
// of each shard that logs its action, and by that of the process which took it. So it outlasts the loss of a whole shard.
//
// Invariants:
//   - Keep returns at once and cannot fail.
//   - An answer is taken within kept.Within of its action. Of a later one only the label and counts are kept, marked as late.
//   - Load may leave only a brief answer, which is never refused for it, nor given up for being slow.
//   - A second process takes one at the same time. That is kept only if the first gives none.
//   - An answer that comes in a ticket is kept as it was served, however long ago. Nothing is asked again.
package keeper

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// Host is what a Keeper needs of its process. It is safe for concurrent use.
type Host interface {
	Now() api.Time
	// Answer puts an order's query, and unless that fails calls use with the answer.
	Answer(ctx context.Context, o kept.Order, use func(*api.Answer)) error
	// Put stores a checked record. With file, its head also goes to storage.
	Put(r kept.Record, file bool)
	// Circles returns the other processes of this one's circle, and those of some shards' circles. It leaves out any that is
	// known to be down, and reports whether there is none such. The fittest to stand in comes first.
	Circles(shards []int) (indexes []int, all bool)
	// Others is Circles for every shard.
	Others() (indexes []int, all bool)
	// ShardsOf returns those that are known to log the action with which an answer is kept.
	ShardsOf(id string) []int
	// Ask has another process Serve a request.
	Ask(ctx context.Context, peer int, r Request) (Reply, error)
}

const (
	// mostAtOnce bounds the queries in progress. They mostly wait for one shared probe.
	mostAtOnce = 128
	pause      = 250 * time.Millisecond
	// briefAfter is how long an answer may take before a brief one is asked for too.
	briefAfter = time.Second
	// mostTries are as many as an idle process begins within kept.Within. A starved one takes longer over them.
	mostTries = int(kept.Within / pause)
	// patience is how long another process may take over a small request.
	patience = 2 * time.Second
)

// Keeper is safe for concurrent use.
type Keeper struct {
	host   Host
	store  kept.Store
	signer kept.Signer
	log    *slog.Logger
	// life ends with Close.
	life context.Context
	end  context.CancelFunc
	// Each has room for mostAtOnce.
	seats, briefSeats chan struct{}
	packing           sync.Mutex
	packingTickets    sync.Mutex
	// lackingSince is when the comparison in progress first found an answer that the store lacks.
	lackingSince atomic.Pointer[time.Time]

	mu sync.Mutex
	// taking has a channel for each order in progress, which is closed once its outcome is stored.
	taking   map[string]chan struct{}
	outboxes map[lane]*Request
}

// New starts nothing.
func New(host Host, store kept.Store, signer kept.Signer, log *slog.Logger) *Keeper {
	k := &Keeper{host: host, store: store, signer: signer, log: log,
		seats: make(chan struct{}, mostAtOnce), briefSeats: make(chan struct{}, mostAtOnce), taking: map[string]chan struct{}{}, outboxes: map[lane]*Request{}}
	k.life, k.end = context.WithCancel(context.Background())
	return k
}

// Authority returns the key that checks the records.
func (k *Keeper) Authority() ed25519.PublicKey {
	return ed25519.PublicKey(k.signer.Key[ed25519.SeedSize:])
}

// readable undoes the escapes that a query does not need, since people read it.
var readable = strings.NewReplacer("%3A", ":", "%2C", ",")

func queryText(q api.Query) string { return readable.Replace(q.Values().Encode()) }

// Keep begins to take the answer for an action that is about to be recorded by some shards, and gives the action its id. shown may be nil.
func (k *Keeper) Keep(a *api.Action, shards []int, q api.Query, shown *api.ShownAnswer) {
	a.Kept = kept.IDOf(*a)
	o := kept.Order{Action: *a, Shards: shards, Query: queryText(q), Taker: k.signer.Control, Shown: shown}
	k.begin(o)
	if peers, _ := k.host.Circles(nil); len(peers) > 0 {
		k.send(peers[0], Request{Orders: []kept.Order{o}})
	}
}

func (k *Keeper) begin(o kept.Order) {
	id, done := o.Action.Kept, make(chan struct{})
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.taking[id] != nil || k.life.Err() != nil {
		return
	}
	k.taking[id] = done
	go func() {
		if r := k.take(o); o.Taker == k.signer.Control || answered(r) && !k.takerKeeps(o) {
			k.publish(r, o.Shards)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.taking, id)
		close(done)
	}()
}

// take returns the whole answer if that comes in time. If it is slow or refused, a brief one is taken beside it.
func (k *Keeper) take(o kept.Order) kept.Record {
	ctx, cancel := context.WithTimeout(k.life, kept.Within)
	defer cancel()
	// Once there is a brief answer, the whole one is not asked for again.
	trying, settle := context.WithCancel(ctx)
	defer settle()
	brief := make(chan kept.Record, 1)
	wanted, drop := context.WithCancel(k.life)
	defer drop()
	go func(o kept.Order) {
		sleep(wanted, briefAfter)
		o.Brief = true
		r := k.answer(wanted, wanted, o, k.briefSeats)
		if brief <- r; answered(r) {
			settle()
		}
	}(o)
	whole := k.answer(ctx, trying, o, k.seats)
	if answered(whole) {
		return whole
	}
	if r := <-brief; answered(r) {
		return r
	}
	return whole
}

// answered reports whether a record that has just been made has at least a label and counts.
func answered(r kept.Record) bool { return len(r.Body) > 0 || r.Open().Kept.Late != nil }

// answer returns a failure if it has none. It begins up to mostTries until trying ends, and each may last until ctx does.
func (k *Keeper) answer(ctx, trying context.Context, o kept.Order, seats chan struct{}) (r kept.Record) {
	cause := fmt.Errorf("control %d was stopped, or had no answer within %v", k.signer.Control, kept.Within)
	for tries := 0; tries < mostTries && trying.Err() == nil; sleep(trying, pause) {
		tries++
		select {
		case <-trying.Done():
		case seats <- struct{}{}:
			err := k.host.Answer(ctx, o, func(a *api.Answer) { r = k.sign(o, a) })
			if <-seats; err == nil {
				return r
			} else if ctx.Err() == nil {
				cause = fmt.Errorf("the query was refused for %v: %w", kept.Within, err)
			}
		}
	}
	return k.signer.Failure(o, k.host.Now(), cause)
}

// sign packs large answers one at a time, so that they take one core at most.
func (k *Keeper) sign(o kept.Order, a *api.Answer) kept.Record {
	taken := k.host.Now()
	if isLarge(a) {
		k.packing.Lock()
		defer k.packing.Unlock()
	}
	return k.signer.Answer(o, taken, a)
}

func isLarge(a *api.Answer) bool { return len(a.Readings)+len(a.Gaps) > 5000 }

// takerKeeps waits for as long as the taker says that it is at work and may yet be in time, and reports whether its answer has come.
func (k *Keeper) takerKeeps(o kept.Order) bool {
	id := o.Action.Kept
	has := func() bool { return k.store.Describe(id).State.HasEntries() }
	for busy, began := true, time.Now(); busy && !has() && time.Since(began) < kept.Within; {
		if sleep(k.life, pause); !has() {
			ctx, cancel := context.WithTimeout(k.life, patience)
			taking, _ := k.fetch(ctx, o.Taker, []string{id}) // one that does not answer is at no work
			cancel()
			busy = len(taking) > 0
		}
	}
	return has()
}

func (k *Keeper) publish(r kept.Record, shards []int) {
	peers, _ := k.host.Circles(shards)
	for _, peer := range peers {
		k.send(peer, Request{Records: []kept.Record{r}})
	}
	if k.host.Put(r, true); len(r.Body) == 0 {
		h := r.Open()
		k.log.Warn("no answer was kept with an action", "what", h.Action.What, "subject", h.Action.Subject, "cause", h.Kept.Reason)
	}
}

// Settle returns once the orders that are now in progress have ended, or ctx has.
func (k *Keeper) Settle(ctx context.Context) {
	k.mu.Lock()
	all := slices.Collect(maps.Values(k.taking))
	k.mu.Unlock()
	for _, done := range all {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// Close gives the orders in progress a while, and then records them as failed. A stand-in keeps what it has.
func (k *Keeper) Close(grace time.Duration) {
	for range 2 {
		ctx, cancel := context.WithTimeout(context.Background(), grace)
		k.Settle(ctx)
		cancel()
		k.end()
	}
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
