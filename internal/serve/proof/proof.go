package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

const (
	version = 3
	// kindStatement differs from every other kind that the Authority signs.
	kindStatement = 'P'
)

// Attestation is what the control center signs. It is a stored format.
type Attestation struct {
	// Version is set by Sign.
	Version int
	// Query is the question in its URL form.
	Query   string
	Answer  api.Answer
	Issued  roster.Time
	Control int
	Network roster.Config
	// Storage has the first keys of the nodes whose signatures are in evidence, and Rekeyed
	// any later ones. Under a key that was replaced, only batches that count are in evidence.
	Storage map[int]ed25519.PublicKey
	Rekeyed map[int][]ed25519.PublicKey `cbor:",omitempty"`
	// Former is set by Sign. It has the Authority's former signers, under which segments may be in evidence.
	Former []ed25519.PublicKey `cbor:",omitempty"`
	// Sections has one entry for each shard that answered.
	Sections []ledger.Section

	// Reconciled is set by Sign. Up to 0.5.0, a silent gap stayed although another shard had its reading.
	Reconciled bool `cbor:",omitempty"`

	// ordersV1 has each section's orders, if Version is 1.
	ordersV1 [][]ledger.OrderV1
}

// AddKeys takes every key that a storage node has had, oldest first.
func (s *Attestation) AddKeys(node int, all []ed25519.PublicKey) {
	if s.Storage == nil {
		s.Storage, s.Rekeyed = map[int]ed25519.PublicKey{}, map[int][]ed25519.PublicKey{}
	}
	s.Storage[node] = all[0]
	if len(all) > 1 {
		s.Rekeyed[node] = all[1:]
	}
}

// file is an ordinary answer with one more field, so that any tool can read it.
// The signed attestation holds a second copy of the answer. The two are compared
// by value, so reformatting the file does no harm and a change can be named.
type file struct {
	api.Answer
	Proof envelope `json:"proof"`
}

type envelope struct {
	Version int    `json:"version"`
	Query   string `json:"query"`
	// Authority is the signer's public key, to tell a wrong key from a forgery.
	Authority []byte `json:"authority"`
	Signed    []byte `json:"signed,omitempty"`
}

// The signed attestation is most of a file's text, and comes last.
const beforeSigned, afterSigned = `,"signed":"`, "\"}}\n"

// textBeforeSigned returns the rest of the file.
func textBeforeSigned(s *Attestation, authority []byte) ([]byte, error) {
	answer, err := export.JSON(nil, &s.Answer, nil)
	if err != nil {
		return nil, err
	}
	unsigned, err := json.Marshal(envelope{Version: s.Version, Query: s.Query, Authority: authority})
	return slices.Concat(bytes.TrimSuffix(answer, []byte("}\n")), []byte(`,"proof":`), bytes.TrimSuffix(unsigned, []byte("}"))), err
}

// Sign returns the text of a proof.
func Sign(s *Attestation, authority keys.Authority) ([]byte, error) {
	s.Version, s.Reconciled, s.Former = version, true, authority.Former
	signer := authority.Signer()
	text, err := textBeforeSigned(s, signer[ed25519.SeedSize:])
	if err != nil {
		return nil, err
	}
	signed := codec.Sign(signer, kindStatement, s)
	rest := len(beforeSigned) + base64.StdEncoding.EncodedLen(len(signed)) + len(afterSigned)
	if len(text)+rest > MaxSize {
		return nil, ErrTooLarge
	}
	text = append(slices.Grow(text, rest), beforeSigned...)
	return append(base64.StdEncoding.AppendEncode(text, signed), afterSigned...), nil
}

func openSigned(signed codec.Signed, authority ed25519.PublicKey) (*Attestation, error) {
	if !signed.By(authority) || signed[0] != kindStatement {
		return nil, errors.New("the Authority's signature does not match: the signed statement or its evidence was changed")
	}
	s, err := decode(signed[1 : len(signed)-ed25519.SignatureSize])
	if err != nil {
		return nil, fmt.Errorf("the signed statement cannot be read: %w", err)
	}
	return s, nil
}

// ErrOtherKey means that a file names another signer than the one that it was checked with.
var ErrOtherKey = errors.New("the proof is signed with another key than this Authority's: is it from another cluster?")

// open returns the statement that the Authority signed, if the file shows its answer.
// Every file takes this one path, so nothing that a JSON reader would see can escape the checks.
func open(text []byte, authority ed25519.PublicKey) (*Attestation, error) {
	var f file
	fields, err := decodeStrictly(text, 0, &f)
	switch {
	case err != nil:
		return nil, err
	case len(f.Proof.Signed) == 0:
		return nil, errors.New("the file has no signature: save an answer with `levee query --proof FILE`")
	case f.Proof.Version < 1 || f.Proof.Version > version:
		return nil, fmt.Errorf("the proof has format %d, and this program reads 1 to %d", f.Proof.Version, version)
	case !bytes.Equal(f.Proof.Authority, authority):
		return nil, ErrOtherKey
	}
	s, err := openSigned(f.Proof.Signed, authority)
	switch {
	case err != nil:
		return nil, err
	case f.Proof.Version != s.Version:
		return nil, fmt.Errorf("the version was changed: the file says %d, but the Authority signed %d", f.Proof.Version, s.Version)
	case f.Proof.Query != s.Query:
		return nil, fmt.Errorf("the query was changed: the file says %q, but the Authority answered %q", f.Proof.Query, s.Query)
	}
	if err := (comparison{claim: "the file", source: "the signed answer", ordered: true}).answers(&f.Answer, &s.Answer); err != nil {
		return nil, err
	}
	return s, fields.matches(s)
}

// decode reads a statement of any version. One of version 1 does not name it.
func decode(body []byte) (*Attestation, error) {
	var head struct{ Version int }
	if err := codec.DecodeOwn(body, &head); err != nil {
		return nil, err
	}
	if head.Version == 0 {
		return decodeV1(body)
	}
	s := new(Attestation)
	return s, codec.DecodeOwn(body, s)
}
