package revision

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

// Revision is one change. It is a stored format.
type Revision struct {
	// Number is one more than the highest that its author knew.
	Number uint64 `cbor:"1,keyasint"`
	// Action is its entry in the operator log, unless the control center made it unasked.
	Action *api.Action `cbor:"2,keyasint,omitempty"`
	Change Change      `cbor:"3,keyasint"`
	// Era is the one in which it was made.
	Era Era `cbor:"4,keyasint,omitempty"`
	// Until is set if it ends a token. What that asked for later is void.
	Until api.Time `cbor:"5,keyasint,omitempty"`
	// RootNumber is that of the root under which it was made, or which it brings in.
	RootNumber int `cbor:"6,keyasint,omitempty"`
}

// action returns its entry in the operator log, or else a blank one, with its true number.
func (r *Revision) action() (a api.Action) {
	if r.Action != nil {
		a = *r.Action
	}
	a.Revision = r.Number
	return a
}

// maxNumber is never reached, unless by a captured control process. Later revisions then share it.
const maxNumber = 1 << 52

// Signed is a Revision as it is kept and sent.
type Signed = api.SignedRevision

// ID names a revision by its contents.
type ID [16]byte

func idOf(s Signed) ID {
	sum := sha256.Sum256(s.Body)
	return ID(sum[:len(ID{})])
}

// Signers is the keys that may sign a revision.
type Signers struct {
	// Root is the CA's key, which no process holds. It may change anything.
	Root *ecdsa.PublicKey
	// Authority is the control center's. It may not change who belongs to the
	// network, so that a captured control machine can be locked out.
	Authority ed25519.PublicKey
	// RootNumber counts the Authority's former signers, and so rises with each replacement of the root.
	// No revision may name a higher one, or a thief could make a token for the next root.
	RootNumber int
}

// message keeps a signature from passing for any other that these keys make.
func message(body []byte) []byte {
	sum := sha256.Sum256(append([]byte("levee revision\x00"), body...))
	return append([]byte{'R'}, sum[1:]...)
}

// sign takes the root's key or the Authority's. Both sign without randomness.
func sign(key crypto.Signer, r Revision) (Signed, error) { return signBody(key, codec.Encode(r)) }

func signBody(key crypto.Signer, body []byte) (s Signed, err error) {
	var hash crypto.Hash
	if _, root := key.Public().(*ecdsa.PublicKey); root {
		hash = crypto.SHA256
	}
	s.Body = body
	s.Signature, err = key.Sign(nil, message(s.Body), hash)
	return s, err
}

// ErrSignature means that a revision is not signed by a key that may make it.
var ErrSignature = errors.New("the revision is not signed by a key of this network that may make such a change")

// ByRoot reports whether the root signed the revision.
func (k Signers) ByRoot(s Signed) bool {
	return k.Root != nil && ecdsa.VerifyASN1(k.Root, message(s.Body), s.Signature)
}

// StateOf returns what the genuine ones among some revisions put in force.
func (k Signers) StateOf(all []Signed) *State {
	genuine := map[ID]entry{}
	for _, s := range all {
		if _, twice := genuine[idOf(s)]; twice {
			continue
		}
		if e, err := k.open(s); err == nil {
			genuine[e.id] = e
		}
	}
	return newState(slices.Collect(maps.Values(genuine)))
}

func (k Signers) open(s Signed) (e entry, err error) {
	byAuthority := len(k.Authority) == ed25519.PublicKeySize && ed25519.Verify(k.Authority, message(s.Body), s.Signature)
	if !byAuthority && !k.ByRoot(s) {
		return e, ErrSignature
	}
	e = entry{signed: s, id: idOf(s), byAuthority: byAuthority}
	if err := codec.Decode(s.Body, &e.Revision); err != nil {
		return e, err
	}
	if byAuthority && e.Change.needsRoot() || e.Number > maxNumber || e.RootNumber > k.RootNumber {
		return e, ErrSignature
	}
	return e, nil
}

// Unchecked returns what some revisions put in force, for a reader of a backup who has not the root's key. It checks no
// signature, so nothing may be obeyed on its word. The Authority's signatures are shorter than the root's, which tells them apart.
func Unchecked(kept []Signed) (*State, error) {
	entries := make([]entry, len(kept))
	for i, s := range kept {
		entries[i] = entry{signed: s, id: idOf(s), byAuthority: len(s.Signature) == ed25519.SignatureSize}
		if err := codec.Decode(s.Body, &entries[i].Revision); err != nil {
			return newState(nil), err
		}
	}
	return newState(entries), nil
}

// entry is a revision whose signature has been checked.
type entry struct {
	Revision
	signed Signed
	id     ID
	// byAuthority is set unless the root signed it.
	byAuthority bool
}

// compareEntries puts each revision after all that its author knew.
func compareEntries(a, b entry) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.id[:], b.id[:]))
}
