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

	state, saved atomic.Pointer[State]

	mu       sync.Mutex
	aside    func(save func())
	watchers []func(*State)

	// saving is held for as long as the disk takes. It is never taken before mu.
	saving sync.Mutex
	save   func(*State) error
}

// NewBook returns an empty book.
func NewBook(signers Signers) *Book {
	b := &Book{Signers: signers}
	b.state.Store(newState(nil))
	b.saved.Store(b.State())
	return b
}

// State returns what is in force. It costs one atomic load.
func (b *Book) State() *State { return b.state.Load() }

// Saved reports whether one of the book's states is on disk. One that is not is in force all
// the same, since a full disk must not keep a thief in, but this copy confirms nothing.
func (b *Book) Saved(s *State) bool { return len(b.saved.Load().entries) >= len(s.entries) }

// SaveBy has save put each later state on disk, before it comes into force.
func (b *Book) SaveBy(save func(*State) error) {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.save = save
}

// SaveAside is for an owner that must not wait for its disk. Each later state comes into force at once, just after
// enqueue has been given its save. That must run ahead of the owner's later writes, which may rest on the state.
func (b *Book) SaveAside(enqueue func(save func())) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.aside = enqueue
}

// SaveAgain waits until what is in force, or just coming into force, is on disk or has failed to get there.
func (b *Book) SaveAgain() {
	b.mu.Lock()
	wanted := b.State()
	b.mu.Unlock()
	if !b.Saved(wanted) {
		b.trySave(wanted)
	}
}

func (b *Book) trySave(state *State) {
	b.saving.Lock()
	defer b.saving.Unlock()
	if b.Saved(state) {
		return
	}
	if latest := b.State(); latest.Len() > state.Len() { // one save serves all that have waited
		state = latest
	}
	if b.save == nil || b.save(state) == nil {
		b.saved.Store(state)
	}
}

// Watch has each later state shown to see, just before it comes into force.
// The calls do not overlap, and must not change the book.
func (b *Book) Watch(see func(*State)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.watchers = append(b.watchers, see)
}

// ErrLaterEra keeps a copy that was restored for practice from voiding what the real network has done since.
var ErrLaterEra = errors.New("the revisions are those of a later restore of this network: stop this one first, or use the directory that it was started from")

// Add takes revisions from anywhere. It stops at the first that is not genuine
// or that is a restore not earlier than its own, and keeps those before.
func (b *Book) Add(revisions ...Signed) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(revisions, false)
}

// Adopt is Add for a source that may begin a later era: the owner's own files.
func (b *Book) Adopt(revisions ...Signed) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.add(revisions, true)
}

func (b *Book) add(revisions []Signed, anyEra bool) (err error) {
	held, added := b.State(), map[ID]entry{}
	for _, s := range revisions {
		if _, twice := added[idOf(s)]; twice || held.known[idOf(s)] {
			continue
		}
		var e entry
		if e, err = b.Signers.open(s); err != nil {
			break
		}
		if r := e.Change.Restore; r != nil && r.Era >= held.Era && !anyEra {
			err = ErrLaterEra
			break
		}
		added[e.id] = e
	}
	if len(added) > 0 {
		state := newState(slices.AppendSeq(slices.Clone(held.entries), maps.Values(added)))
		if b.aside != nil {
			b.aside(b.SaveAgain)
		} else {
			b.trySave(state)
		}
		for _, see := range b.watchers {
			see(state)
		}
		b.state.Store(state)
	}
	return err
}

// ErrEnded refuses a change whose token has been revoked or rotated.
var ErrEnded = errors.New("the token that asks for the change has been revoked")

// Revise makes the next revision and adds it. The key is the root's or the
// Authority's. The action, if any, is given the revision's number.
func (b *Book) Revise(key crypto.Signer, action *api.Action, change Change) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	s, err := b.State().Sign(key, action, change)
	if err != nil {
		return err
	}
	return b.add([]Signed{s}, true)
}

// Sign makes the revision that follows a state, and adds it to no book.
func (s *State) Sign(key crypto.Signer, action *api.Action, change Change) (Signed, error) {
	if change.By != nil && !s.good(*change.By) {
		return Signed{}, ErrEnded
	}
	r := Revision{Number: min(s.Number+1, maxNumber), Action: action, Change: change, Era: s.Era, RootNumber: s.RootNumber}
	if change.Replacement != nil {
		r.RootNumber = change.Replacement.RootNumber
	}
	if r.Until = s.until(&r); change.Rules != nil {
		r.Change.Rules = s.ranked(*change.Rules, r.action())
	}
	if change.DistrictRules != nil {
		r.Change.DistrictRules = s.ranked(*change.DistrictRules, r.action())
	}
	if action != nil {
		action.Revision = r.Number
	}
	signed, err := sign(key, r)
	if len(signed.Body) > maxSize {
		err = errors.Join(err, fmt.Errorf("the change takes %d bytes, and the limit is %d", len(signed.Body), maxSize))
	}
	return signed, err
}
