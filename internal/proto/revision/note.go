package revision

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/proto/steady"
)

// Note is one step in bringing two books level.
type Note struct {
	// Digest is that of the sender's book.
	Digest ID `cbor:"1,keyasint"`
	// Ask wants any Note back. List wants the revisions that are not in Have, which is all the sender's.
	Ask  bool `cbor:"2,keyasint,omitempty"`
	List bool `cbor:"3,keyasint,omitempty"`
	Have []ID `cbor:"4,keyasint,omitempty"`
	// Revisions are some that the receiver lacks, and All says that it lacks no others.
	Revisions []Signed `cbor:"5,keyasint,omitempty"`
	All       bool     `cbor:"6,keyasint,omitempty"`
	// Unsaved says that the sender's book is not all on its disk.
	Unsaved bool `cbor:"7,keyasint,omitempty"`
	// Poll is when the sender asked, if it needs to know that the reply is fresh. The reply has it as Echo.
	Poll steady.Time `cbor:"8,keyasint,omitempty"`
	Echo steady.Time `cbor:"9,keyasint,omitempty"`
	// Current says that the sender has heard enough since it started to know of every revision.
	Current bool `cbor:"10,keyasint,omitempty"`
	// Count is how many revisions the sender has. A receiver whose first so many have that Digest needs no list.
	Count int `cbor:"11,keyasint,omitempty"`
	// Edition counts the sender's amendments, and Bearing stands for all its revisions that bear on how logs are read.
	Edition int    `cbor:"12,keyasint,omitempty"`
	Bearing uint64 `cbor:"13,keyasint,omitempty"`
	// InStorage says that the sender, a control process, has seen its book reach the storage nodes' disks.
	InStorage bool `cbor:"14,keyasint,omitempty"`
	// ButRules stands for all the sender's revisions but the sets of danger rules. It is 0 if there is no such set.
	ButRules uint64 `cbor:"15,keyasint,omitempty"`
}

// Stamp has the note describe the sender's book, and returns the state that it describes.
func (n *Note) Stamp(b *Book) *State {
	state := b.State()
	n.Digest, n.Unsaved = state.Digest, !b.Saved(state)
	n.Count, n.Edition, n.Bearing = state.Len(), len(state.Amendments), state.Bearing()
	if sum, hasRules := state.butRules(); hasRules {
		n.ButRules = sum
	}
	return state
}

// Size returns about how many bytes the note takes.
func (n *Note) Size() int {
	size := 80 + len(n.Have)*len(ID{})
	for _, s := range n.Revisions {
		size += len(s.Body) + len(s.Signature)
	}
	return size
}

// Bulky reports whether the note would hold up a narrow link for over a quarter of a second. Other notes may overtake it.
func (n *Note) Bulky() bool { return n.Size() > 8<<10 }

// Lacks reports whether any of these revisions is not in the set.
func (s *State) Lacks(ids []ID) bool {
	return slices.ContainsFunc(ids, func(id ID) bool { return !s.known[id] })
}

// Len returns how many revisions there are.
func (s *State) Len() int { return len(s.entries) }

// Bearing stands for the revisions that say what the logs mean: all but those about tokens, rules and machines.
func (s *State) Bearing() (sum uint64) {
	for i := range s.entries {
		if e, c := &s.entries[i], &s.entries[i].Change; c.RevokeSensor != nil || c.Rekey != nil || c.Pin != nil || c.Amend != nil || c.Restore != nil || c.Replacement != nil {
			sum += binary.BigEndian.Uint64(e.id[:])
		}
	}
	return sum
}

func (s *State) butRules() (sum uint64, hasRules bool) {
	for i := range s.entries {
		if e := &s.entries[i]; e.Change.rules() == nil {
			sum += binary.BigEndian.Uint64(e.id[:])
		} else {
			hasRules = true
		}
	}
	return sum | 1, hasRules
}

// DiffersOnlyInRules reports whether the sender of a note has some sets of danger rules, and otherwise just these revisions.
func (s *State) DiffersOnlyInRules(n *Note) bool {
	sum, _ := s.butRules()
	return n.ButRules == sum
}

// Extends reports whether the sender of a note has just the first of these revisions, or all of them.
func (s *State) Extends(n *Note) bool {
	if n.Digest == s.Digest || n.Count < 0 || n.Count >= len(s.entries) {
		return n.Digest == s.Digest
	}
	digest := sha256.New()
	for i := range n.Count {
		digest.Write(s.entries[i].id[:])
	}
	var first ID
	copy(first[:], digest.Sum(nil))
	return first == n.Digest
}

// FirstInclude reports whether the first so many revisions include all those of another state.
func (s *State) FirstInclude(count int, other *State) bool {
	if other.Len() == 0 {
		return true
	}
	return count > 0 && compareEntries(other.entries[other.Len()-1], s.entries[count-1]) <= 0 && !s.Lacks(other.IDs())
}

// HasIssued reports whether any revision has added a token, whether or not that is still good.
func (s *State) HasIssued(hash TokenHash) bool {
	return slices.ContainsFunc(s.entries, func(e entry) bool {
		added := e.Change.addedToken()
		return added != nil && added.Hash == hash || slices.ContainsFunc(e.Change.Rotate, func(r Rotate) bool { return r.Hash == hash })
	})
}

// IDs names the revisions, in order.
func (s *State) IDs() []ID {
	ids := make([]ID, len(s.entries))
	for i, e := range s.entries {
		ids[i] = e.id
	}
	return ids
}

// Beyond returns the first revisions that are not among those named, until they pass a given number
// of bytes, and whether that is all of them.
func (s *State) Beyond(have []ID, limit int) (revisions []Signed, all bool) {
	known, size := make(map[ID]bool, len(have)), 0
	for _, id := range have {
		known[id] = true
	}
	for _, e := range s.entries {
		switch {
		case known[e.id]:
		case size > limit:
			return revisions, false
		default:
			revisions, size = append(revisions, e.signed), size+len(e.signed.Body)+len(e.signed.Signature)
		}
	}
	return revisions, true
}

// RulesLast is Beyond, but leaves out the sets of danger rules if they do not all fit and something else is lacking.
// Every set is kept for good, since old alarms are judged by them, so they can be most of a book.
func (s *State) RulesLast(have []ID, limit int) (revisions []Signed, all bool) {
	if revisions, all = s.Beyond(have, limit); all {
		return revisions, true
	}
	have = slices.Clone(have)
	for i := range s.entries {
		if e := &s.entries[i]; e.Change.rules() != nil {
			have = append(have, e.id)
		}
	}
	if others, _ := s.Beyond(have, limit); others != nil {
		return others, false
	}
	return revisions, false
}
