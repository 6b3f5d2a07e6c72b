package revision

import (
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
}

// Stamp has the note describe the sender's book, and returns the state that it describes.
func (n *Note) Stamp(b *Book) *State {
	state := b.State()
	n.Digest, n.Unsaved = state.Digest, !b.Saved(state)
	return state
}

// Size returns about how many bytes the note takes.
func (n *Note) Size() int {
	size := 64 + len(n.Have)*len(ID{})
	for _, s := range n.Revisions {
		size += len(s.Body) + len(s.Signature)
	}
	return size
}

// Lacks reports whether any of these revisions is not in the set.
func (s *State) Lacks(ids []ID) bool {
	return slices.ContainsFunc(ids, func(id ID) bool { return !s.known[id] })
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
