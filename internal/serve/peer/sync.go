package peer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/revision"
)

// Sync exchanges revisions with the other control processes. They also spread by way of
// the storage nodes' links, but this has a revoked token refused everywhere by the time that the
// operator is answered, whatever storage is down.
//
// Each side only ever adds signed revisions to its book, so an exchange may be repeated,
// interrupted or overtaken without harm.
type Sync struct {
	peers *Peers
	book  *revision.Book
	// wake is called after the book may have changed.
	wake func()
}

// NewSync returns the Sync of a book. wake is called after that may have changed.
func NewSync(peers *Peers, book *revision.Book, wake func()) Sync { return Sync{peers, book, wake} }

// Add takes some revisions into the book.
func (r Sync) Add(signed []revision.Signed) error {
	defer r.wake()
	return r.book.Add(signed...)
}

// ErrUnsaved means that a control process has the revisions, but not on its disk.
var ErrUnsaved = errors.New("it cannot save the revisions")

// With exchanges revisions with another control process, until each has all that the other had at the
// start. It returns this process's state at the start, which the other now has on disk.
func (r Sync) With(ctx context.Context, index int) (*revision.State, error) {
	ctx, cancel := context.WithTimeout(ctx, r.peers.Patience)
	defer cancel()
	var note revision.Note
	mine := note.Stamp(r.book) // mostly the digests show that there is nothing to list
	theirs, err := r.sendNote(ctx, index, &note)
	for wanted := theirs.Have; err == nil && theirs.Digest != note.Digest; {
		note = revision.Note{List: true}
		note.Revisions, _ = mine.Beyond(theirs.Have, MaxRevisions/4)
		state := note.Stamp(r.book)
		if note.Revisions == nil && !state.Lacks(wanted) {
			break
		}
		note.Have = state.IDs()
		theirs, err = r.sendNote(ctx, index, &note)
	}
	if err == nil && theirs.Unsaved {
		err = ErrUnsaved
	}
	if err != nil {
		return nil, err
	}
	return mine, nil
}

// sendNote returns another control process's reply, whose revisions it has taken.
func (r Sync) sendNote(ctx context.Context, index int, note *revision.Note) (theirs revision.Note, err error) {
	if err := r.peers.AskProcess(ctx, index, ExchangePath, note, &theirs); err != nil {
		return theirs, err
	}
	return theirs, r.Add(theirs.Revisions)
}

// WithEach runs an exchange with each of some processes, all at once, and returns each one's error by index.
func (r Sync) WithEach(ctx context.Context, others []int) map[int]error {
	ended := map[int]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, index := range others {
		asking.Go(func() {
			_, err := r.With(ctx, index)
			mu.Lock()
			defer mu.Unlock()
			ended[index] = err
		})
	}
	asking.Wait()
	return ended
}

// StoredByAny reports whether another process that has a state's revisions has seen them reach a storage node.
func (r Sync) StoredByAny(ctx context.Context, state *revision.State) bool {
	return r.anySays(ctx, r.peers.Others(), func(theirs *revision.Note) bool {
		missing, _ := state.Beyond(theirs.Have, 0)
		return theirs.InStorage && missing == nil
	})
}

// VouchedBy reports whether one of some processes that has caught up has no revision that this one then lacks.
func (r Sync) VouchedBy(ctx context.Context, others []int) bool {
	return r.anySays(ctx, others, func(theirs *revision.Note) bool { return theirs.Current && !r.book.State().Lacks(theirs.Have) })
}

// anySays has some other processes list their revisions, and send those that this one lacks. It reports whether any reply
// passes a test. It waits for them all, since the quickest may have missed a revision that another has.
func (r Sync) anySays(ctx context.Context, others []int, test func(theirs *revision.Note) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, r.peers.Patience)
	defer cancel()
	note := revision.Note{List: true, Have: r.book.State().IDs()} // it has no digest, so every reply has a list
	var passed atomic.Bool
	var asking sync.WaitGroup
	for _, index := range others {
		asking.Go(func() {
			if theirs, err := r.sendNote(ctx, index, &note); err == nil && test(&theirs) {
				passed.Store(true)
			}
		})
	}
	asking.Wait()
	return passed.Load()
}

// WithAll is WithEvery for all the other processes. The gateways are told too, but their disks confirm nothing.
func (r Sync) WithAll(ctx context.Context) (unreached []int) {
	var telling sync.WaitGroup
	defer telling.Wait()
	for number := range r.peers.Gateways() {
		telling.Go(func() { _, _ = r.With(ctx, GatewayIndex(number)) }) // one that is missed sees it in a pulse
	}
	return r.WithEvery(ctx, r.peers.Others())
}

// WithEvery runs an exchange with some processes, and returns those that did not put the revisions on disk.
func (r Sync) WithEvery(ctx context.Context, others []int) (unreached []int) {
	ended := r.WithEach(ctx, others)
	maps.DeleteFunc(ended, func(_ int, err error) bool { return err == nil })
	return slices.Sorted(maps.Keys(ended))
}
