package keeper

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// A new record is sent once to each process that is to hold it. Whatever that misses is found by comparing the stores of a circle.

const (
	compareEvery = 5 * time.Second
	// mostBytes is where a message of records ends, and sendPatience is how long that may take on a narrow link.
	mostBytes    = kept.MaxSize
	sendPatience = 30 * time.Second
	mostOrders   = 64
)

// Request is what one control process says to another. Any field may be empty.
type Request struct {
	// Orders has it stand in, and Records are for its store.
	Orders  []kept.Order  `json:",omitempty"`
	Records []kept.Record `json:",omitempty"`
	// Want asks for the records of some ids, and Under for the digests below some prefixes.
	Want, Under []string `json:",omitempty"`
	// Describe asks what there is under some ids, without their records.
	Describe []string `json:",omitempty"`
	// Gather, from the root, has it fetch all that it lacks from the others.
	Gather bool `json:",omitempty"`
}

// Reply answers Want, Describe and Under.
type Reply struct {
	Records []kept.Record `json:",omitempty"`
	About   []api.Kept    `json:",omitempty"`
	// Taking are the ids asked for that are in progress, and Rest the wanted ones that did not fit.
	Taking, Rest []string     `json:",omitempty"`
	Digests      kept.Digests `json:",omitempty"`
	// Whole answers Gather: the process has caught up, and lacks no answer that the office logs name.
	Whole bool `json:",omitempty"`
}

// Serve answers another process.
func (k *Keeper) Serve(r Request) (Reply, error) {
	for _, o := range r.Orders {
		if _, err := kept.TimeOf(o.Action.Kept); err != nil {
			return Reply{}, err
		}
		k.begin(o)
	}
	return k.answerQuestions(r), k.put(r.Records)
}

// answerQuestions is Read, and also says which ids are in progress.
func (k *Keeper) answerQuestions(r Request) Reply {
	// This comes first, since an answer is stored before its taking ends.
	taking := slices.DeleteFunc(slices.Concat(r.Want, r.Describe), func(id string) bool { return !k.isTaking(id) })
	reply := Read(k.store, r)
	reply.Taking = taking
	return reply
}

// HandOverPath is where the root has a process Serve a request, and sync what that has stored.
const HandOverPath = "/v1/revisions/kept"

// Read answers a request's Want, Describe and Under from a store, whose process need not run.
func Read(store kept.Store, r Request) Reply {
	reply, size := Reply{Digests: kept.Digests{}}, 0
	for i, id := range r.Want {
		if size >= mostBytes {
			reply.Rest = r.Want[i:]
			break
		}
		if record, found := store.Get(id); found {
			reply.Records, size = append(reply.Records, record), size+sizeOf(record)
		}
	}
	for _, id := range r.Describe {
		if about := store.Describe(id); about.State != api.KeptMissing {
			reply.About = append(reply.About, about)
		}
	}
	for _, prefix := range r.Under {
		maps.Copy(reply.Digests, store.Under(prefix))
	}
	return reply
}

func sizeOf(r kept.Record) int { return len(r.Head) + len(r.Body) }

func (k *Keeper) isTaking(id string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.taking[id] != nil
}

func (k *Keeper) put(records []kept.Record) error {
	for _, r := range records {
		if err := r.Check(k.Authority(), k.signer.Former...); err != nil {
			return err
		}
		k.host.Put(r, false)
	}
	return nil
}

// lane has one request under way at a time. Orders have their own, so that they never wait behind records.
type lane struct {
	peer   int
	orders bool
}

// send returns at once. It takes orders or records.
func (k *Keeper) send(peer int, r Request) {
	l := lane{peer, r.Orders != nil}
	k.mu.Lock()
	defer k.mu.Unlock()
	if waiting := k.outboxes[l]; waiting != nil {
		waiting.Orders, waiting.Records = append(waiting.Orders, r.Orders...), append(waiting.Records, r.Records...)
		return
	}
	k.outboxes[l] = &r
	go func() {
		for next := k.next(l, nil); next != nil; {
			_, err := k.ask(k.life, peer, *next)
			next = k.next(l, err)
		}
	}()
}

// next takes a request from an outbox, or closes that if it is empty or the last one failed.
func (k *Keeper) next(l lane, failure error) *Request {
	k.mu.Lock()
	defer k.mu.Unlock()
	waiting := k.outboxes[l]
	orders, records := min(len(waiting.Orders), mostOrders), 0
	for size := 0; records < len(waiting.Records) && size < mostBytes; records++ {
		size += sizeOf(waiting.Records[records])
	}
	if failure != nil || orders+records == 0 {
		delete(k.outboxes, l)
		return nil
	}
	next := &Request{Orders: waiting.Orders[:orders], Records: waiting.Records[:records]}
	waiting.Orders, waiting.Records = waiting.Orders[orders:], waiting.Records[records:]
	return next
}

func (k *Keeper) ask(ctx context.Context, peer int, r Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	return k.host.Ask(ctx, peer, r)
}

// fetch stores what a peer has of some ids, and returns those that it is still taking.
func (k *Keeper) fetch(ctx context.Context, peer int, ids []string) (taking []string, _ error) {
	for len(ids) > 0 {
		reply, err := k.ask(ctx, peer, Request{Want: ids})
		if err == nil {
			err = k.put(reply.Records)
		}
		if err != nil {
			return nil, err
		}
		taking, ids = append(taking, reply.Taking...), reply.Rest
	}
	return taking, nil
}

// pull fetches all that a peer has and this process lacks. It rests for twice as long as it works.
func (k *Keeper) pull(ctx context.Context, peer int) (done bool) {
	defer k.lackingSince.Store(nil)
	err := k.store.Compare(func(prefixes []string) (kept.Digests, error) {
		reply, err := k.ask(ctx, peer, Request{Under: prefixes})
		return reply.Digests, err
	}, func(ids []string) error {
		began := time.Now()
		if slices.ContainsFunc(ids, k.lacks) {
			k.lackingSince.CompareAndSwap(nil, &began)
		}
		_, err := k.fetch(ctx, peer, ids)
		if err == nil {
			sleep(ctx, 2*time.Since(began))
		}
		return err
	})
	if err != nil {
		k.log.Debug("could not compare the kept answers", "with", peer, "error", err)
	}
	return err == nil
}

func (k *Keeper) lacks(id string) bool { return !k.store.Describe(id).State.HasEntries() }

// Behind reports whether the process has been fetching answers for a while, so that another may have their only copy.
func (k *Keeper) Behind() bool {
	since := k.lackingSince.Load()
	return since != nil && time.Since(*since) > time.Second
}

// Digests are the same for two processes only if they have the same answers.
func (k *Keeper) Digests() kept.Digests { return k.store.Under("") }

// LevelWith reports whether another process has just the answers that this one has, and this one is taking none.
func (k *Keeper) LevelWith(ctx context.Context, peer int) bool {
	reply, err := k.ask(ctx, peer, Request{Under: []string{""}})
	return err == nil && len(k.seats)+len(k.briefSeats) == 0 && maps.EqualFunc(reply.Digests, k.Digests(), bytes.Equal)
}

// Run compares the store with the others' of its circle until ctx ends: every other time with the fittest peer's, and between those with each in turn.
func (k *Keeper) Run(ctx context.Context) {
	rest := time.Second // until it has caught up with one
	for round := 0; ctx.Err() == nil; round++ {
		if peers, _ := k.host.Circles(nil); len(peers) > 0 && k.pull(ctx, peers[round%2*(round/2+1)%len(peers)]) {
			rest = compareEvery
		}
		sleep(ctx, rest)
	}
}
