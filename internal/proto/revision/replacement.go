package revision

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"errors"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
)

// When the root is replaced, the new keys sign every revision again. An id goes by the body alone, so all references
// hold, and whatever the old keys sign from then on is simply not genuine. See journal/replacing-the-root.md.
//
// Invariant: a token counts only under the root that it was made under.

// Replacement records a new root and a new signer for the Authority. It is a stored format.
type Replacement struct {
	Successor
	// Warrant is the master key's signature of the Successor, so that a directory which has missed the replacement
	// can trust a machine's word for it. A network on one machine has none.
	Warrant []byte `cbor:",omitempty"`
	// Storage has each node's next signing key.
	Storage []ed25519.PublicKey
}

// Successor is Signers in a form that can be stored.
type Successor struct {
	RootNumber int
	Root       []byte
	Authority  ed25519.PublicKey
}

func (s Successor) digest() []byte {
	sum := sha256.Sum256(append([]byte("levee replacement\x00"), codec.Encode(s)...))
	return sum[:]
}

// Signers returns the keys that it names. They have no Root if that is damaged.
func (s Successor) Signers() Signers {
	root, _ := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), s.Root)
	return Signers{Root: root, Authority: s.Authority, RootNumber: s.RootNumber}
}

// WarrantedBy reports whether a master key has signed the replacement.
func (r *Replacement) WarrantedBy(master *ecdsa.PublicKey) bool {
	return ecdsa.VerifyASN1(master, r.digest(), r.Warrant)
}

// NewReplacement returns the change that brings in the next signers, for a network of so many storage nodes.
// The state is what they have signed again. The master key is nil on one machine.
func NewReplacement(s *State, next Signers, root keys.Root, nodes int, master crypto.Signer) (_ Change, err error) {
	r := &Replacement{Successor: Successor{RootNumber: next.RootNumber, Authority: next.Authority}}
	if r.Root, err = next.Root.Bytes(); err == nil && master != nil {
		r.Warrant, err = master.Sign(nil, r.digest(), crypto.SHA256)
	}
	for n := range nodes {
		r.Storage = append(r.Storage, root.Signer(n, s.Rekeys(Process{"storage", n})).Public().(ed25519.PublicKey))
	}
	// No control process may be in reach, or willing, to vouch for the time.
	change, first := Change{Replacement: r, Undated: true}, s.Era.After(0)
	for _, name := range []string{OperatorToken, ViewerToken} {
		change.Rotate = append(change.Rotate, Rotate{Name: name, Generation: first, Hash: HashOf(root.Token(name, first))})
	}
	return change, err
}

// Peek decodes some revisions without checking who signed them. It leaves out those that it cannot read.
func Peek(all []Signed) (unchecked []Revision) {
	for _, s := range all {
		if r := new(Revision); codec.Decode(s.Body, r) == nil {
			unchecked = append(unchecked, *r)
		}
	}
	return unchecked
}

// SignedAgain returns the revisions under new keys: the Authority's for those that its former key had signed, and otherwise the root's.
// It leaves out any from after a given era, which only a thief or a copy for practice can have made.
func (s *State) SignedAgain(root, authority crypto.Signer, era Era) (all []Signed, err error) {
	for _, e := range s.entries {
		if e.Era > era || e.Change.Restore != nil && e.Change.Restore.Era > era {
			continue
		}
		key := root
		if e.byAuthority {
			key = authority
		}
		signed, failure := signBody(key, e.signed.Body)
		all, err = append(all, signed), errors.Join(err, failure)
	}
	return all, err
}

// Lacking returns those of some revisions that are not in the set, each once.
func (s *State) Lacking(some []Signed) []Signed { return Without(some, s.IDs()) }

// Without returns those of some revisions that are not named, each once.
func Without(some []Signed, ids []ID) (rest []Signed) {
	seen := make(map[ID]bool, len(ids))
	for _, id := range ids {
		seen[id] = true
	}
	for _, s := range some {
		if id := idOf(s); !seen[id] {
			seen[id], rest = true, append(rest, s)
		}
	}
	return rest
}

// Signers returns the Authority's signer under each root that a replacement has brought in.
func (s *State) Signers() (all []ed25519.PublicKey) {
	for _, e := range s.replacements {
		all = append(all, e.Change.Replacement.Authority)
	}
	return all
}

// BuiltIn returns what stands for a built-in token in the changes that it asks for.
func (s *State) BuiltIn(name string) *Bearer {
	return &Bearer{Name: name, Generation: s.Rotated[name].Generation, RootNumber: s.RootNumber}
}

// outlivedRoot reports whether a token acted after the root that it was made under had been replaced.
func (s *State) outlivedRoot(by Bearer, at api.Time) bool {
	return slices.ContainsFunc(s.replacements, func(e *entry) bool { return e.RootNumber > by.RootNumber && at > s.untilOf(e) })
}
