package revision

import (
	"crypto"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
)

// maxSize bounds one revision, in bytes, so that it fits in a message.
const maxSize = 1 << 20

// Book is the revisions that one process knows. It only grows, and is safe for concurrent use.
type Book struct {
	Signers Signers

	state atomic.Pointer[State]

	mu       sync.Mutex
	watchers []func(*State)
}

// NewBook returns an empty book.
func NewBook(signers Signers) *Book {
	b := &Book{Signers: signers}
	b.state.Store(newState(nil))
	return b
}

// State returns what is in force. It costs one atomic load.
func (b *Book) State() *State { return b.state.Load() }

// Watch has each later state shown to see, just before it comes into force.
// That is the moment to save it. The calls do not overlap, and must not change the book.
func (b *Book) Watch(see func(*State)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watchers = append(b.watchers, see)
}

// Add takes revisions from anywhere. It stops at the first that is not genuine, and keeps those before.
func (b *Book) Add(revisions ...Signed) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(revisions)
}

func (b *Book) add(revisions []Signed) (err error) {
	held, added := b.State(), map[ID]entry{}
	for _, s := range revisions {
		if _, twice := added[idOf(s)]; twice || held.known[idOf(s)] {
			continue
		}
		var e entry
		if e, err = b.Signers.open(s); err != nil {
			break
		}
		added[e.id] = e
	}
	if len(added) > 0 {
		state := newState(slices.AppendSeq(slices.Clone(held.entries), maps.Values(added)))
		for _, see := range b.watchers {
			see(state)
		}
		b.state.Store(state)
	}
	return err
}

// Revise makes the next revision and adds it. The key is the root's or the
// Authority's. The action, if any, is given the revision's number.
func (b *Book) Revise(key crypto.Signer, action *api.Action, change Change) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := Revision{Number: min(b.State().Number+1, maxNumber), Action: action, Change: change}
	if action != nil {
		action.Revision = r.Number
	}
	s, err := sign(key, r)
	if len(s.Body) > maxSize {
		err = errors.Join(err, fmt.Errorf("the change takes %d bytes, and the limit is %d", len(s.Body), maxSize))
	}
	if err != nil {
		return err
	}
	return b.add([]Signed{s})
}
