package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// Describe says what there is under each of some ids. For those without entries here, it asks other processes until ctx ends.
// It is sure unless one that may have more did not answer.
func (k *Keeper) Describe(ctx context.Context, ids []string) (all []api.Kept, sure bool) {
	finds, sure := k.search(ctx, ids)
	all = make([]api.Kept, len(ids))
	for i, id := range ids {
		all[i] = finds[id].describe(sure)
	}
	return all, sure
}

// Await is Describe for one id, but that it waits while that is being taken, and gives the others so long each time. The record is set if the state is signed.
func (k *Keeper) Await(ctx context.Context, id string, patience time.Duration) (_ kept.Record, about api.Kept, sure bool) {
	for wait := time.Millisecond; ; wait = min(2*wait, pause) {
		asking, cancel := context.WithTimeout(ctx, patience)
		finds, sure := k.search(asking, []string{id})
		cancel()
		about := finds[id].describe(sure)
		switch {
		case about.State.Signed():
			return k.read(ctx, finds[id], sure)
		case about.State != api.KeptTaking || ctx.Err() != nil:
			return kept.Record{}, about, sure
		}
		sleep(ctx, wait)
	}
}

// read returns the record that was found. It stores none from elsewhere, or a process that serves the whole network would come to have them all.
func (k *Keeper) read(ctx context.Context, f *find, sure bool) (kept.Record, api.Kept, bool) {
	request := Request{Want: []string{f.about.ID}}
	var reply Reply
	var err error
	if f.holder == k.signer.Control {
		reply = Read(k.store, request)
	} else {
		reply, err = k.ask(ctx, f.holder, request)
	}
	if err != nil || len(reply.Records) != 1 || reply.Records[0].Check(k.Authority(), k.signer.Former...) != nil {
		return kept.Record{}, missing(f.about.ID, false), false
	}
	return reply.Records[0], reply.Records[0].Open().Kept, sure
}

// find is the best that a search has found under an id.
type find struct {
	about api.Kept
	// holder is the process that has that, and taking says that some process is still at work on the id.
	holder int
	taking bool
}

func (f *find) describe(sure bool) api.Kept {
	switch {
	case f.about.State.HasEntries():
		return f.about
	case f.taking:
		return api.Kept{ID: f.about.ID, State: api.KeptTaking}
	case f.about.State == api.KeptMissing:
		return missing(f.about.ID, sure)
	}
	return f.about
}

func missing(id string, sure bool) api.Kept {
	if sure {
		return api.Kept{ID: id, State: api.KeptMissing, Reason: "no control process has it: those that took it stopped first, or have lost their disks"}
	}
	return api.Kept{ID: id, State: api.KeptMissing, Reason: "no control process that answers has it, but one that is out may"}
}

// hasNoEntries and mayBeFarAway choose the ids of the two rounds of a search.
func hasNoEntries(f *find) bool { return !f.about.State.HasEntries() }

func mayBeFarAway(f *find) bool { return !f.taking && mayBeElsewhere(f.about) }

// search is safe for concurrent use.
type search struct {
	mu    sync.Mutex
	finds map[string]*find
}

// ids returns those whose finds pass a test.
func (s *search) ids(pass func(*find) bool) (ids []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, f := range s.finds {
		if pass(f) {
			ids = append(ids, id)
		}
	}
	return ids
}

// take notes what a process has. It passes over an id that was not asked for.
func (s *search) take(holder int, reply Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range reply.Taking {
		if f := s.finds[id]; f != nil {
			f.taking = true
		}
	}
	for _, about := range reply.About {
		if f := s.finds[about.ID]; f != nil && kept.Better(about, f.about) {
			f.about, f.holder = about, holder
		}
	}
}

// search looks in this process's store, then asks the circles that should have the rest. Only for what those lack does it ask every
// process: an answer may have missed its circle, or be from a release that kept each everywhere.
func (k *Keeper) search(ctx context.Context, ids []string) (_ map[string]*find, sure bool) {
	s := &search{finds: map[string]*find{}}
	for _, id := range ids {
		s.finds[id] = &find{about: missing(id, true), holder: k.signer.Control}
	}
	s.take(k.signer.Control, k.answerQuestions(Request{Describe: ids}))
	sought := s.ids(func(f *find) bool { return hasNoEntries(f) && !f.taking })
	if len(sought) == 0 {
		return s.finds, true
	}
	var shards []int
	for _, id := range sought {
		shards = append(shards, k.host.ShardsOf(id)...)
	}
	near, allNear := k.host.Circles(shards)
	ctx, found := context.WithCancel(ctx)
	defer found()
	nearAnswered, nearDone := false, make(chan struct{})
	go func() {
		defer close(nearDone)
		nearAnswered = k.askAbout(ctx, s, near, sought, found)
	}()
	select {
	case <-nearDone:
	case <-time.After(pause): // one that hangs must leave time to ask the rest
	}
	far, allFar := k.host.Others()
	far = slices.DeleteFunc(far, func(peer int) bool { return slices.Contains(near, peer) })
	farAnswered := k.askAbout(ctx, s, far, s.ids(mayBeFarAway), found)
	<-nearDone
	return s.finds, len(s.ids(hasNoEntries)) == 0 || allNear && nearAnswered && (len(s.ids(mayBeFarAway)) == 0 || allFar && farAnswered)
}

// askAbout asks some processes at once, and reports whether all have answered. It calls found once every id of the search has entries.
func (k *Keeper) askAbout(ctx context.Context, s *search, peers []int, ids []string, found func()) bool {
	if len(ids) == 0 {
		return true
	}
	failed := make([]bool, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() {
			reply, err := k.ask(ctx, peer, Request{Describe: ids})
			failed[i] = err != nil
			s.take(peer, reply)
			if len(s.ids(hasNoEntries)) == 0 {
				found()
			}
		})
	}
	asking.Wait()
	return !slices.Contains(failed, true)
}
