// Package proof is a signed answer with its evidence, and the checks that
// anyone can run on one offline. They need no running node.
package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/segmentio/encoding/json"

	"example.com/levee/api"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/keys"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/network"
)

const (
	version = 2
	// kindStatement differs from every other kind that the Authority signs.
	kindStatement = 'P'
)

// Statement is what the control center signs. It is a stored format.
type Statement struct {
	// Version is set by Sign.
	Version int
	// Query is the question in its URL form.
	Query   string
	Answer  api.Answer
	Issued  network.Time
	Control int
	Network network.Config
	// Storage has the public keys of the nodes whose signatures are in evidence.
	Storage map[int]ed25519.PublicKey
	// Sections has one entry for each shard that answered.
	Sections []ledger.Section

	// ordersV1 has each section's orders, if Version is 1.
	ordersV1 [][]ledger.OrderV1
}

// file is an ordinary answer with one more field, so that any tool can read it.
// The signed statement holds a second copy of the answer. The two are compared
// by value, so reformatting the file does no harm and a change can be named.
type file struct {
	api.Answer
	Proof struct {
		Version int    `json:"version"`
		Query   string `json:"query"`
		// Authority is the signer's public key, to tell a wrong key from a forgery.
		Authority []byte `json:"authority"`
		Signed    []byte `json:"signed"`
	} `json:"proof"`
}

// Sign returns the text of a proof.
func Sign(s *Statement, authority keys.Authority) ([]byte, error) {
	s.Version = version
	signer := authority.Signer()
	f := file{Answer: s.Answer}
	f.Proof.Version, f.Proof.Query = version, s.Query
	f.Proof.Authority, f.Proof.Signed = signer[ed25519.SeedSize:], codec.Sign(signer, kindStatement, s)
	text, err := json.Append(make([]byte, 0, base64.StdEncoding.EncodedLen(len(f.Proof.Signed))+100*len(s.Answer.Readings)), &f, 0)
	if len(text) >= MaxSize {
		return nil, ErrTooLarge
	}
	return append(text, '\n'), err
}

// open returns the answer that a file shows and the statement that the Authority signed.
func open(text []byte, authority ed25519.PublicKey) (*api.Answer, *Statement, error) {
	if err := checkText(text); err != nil {
		return nil, nil, fmt.Errorf("the file is not a whole proof: %w", err)
	}
	var f file
	// A field that a reader would see and this check would skip is refused.
	rest, err := json.Parse(text, &f, json.DisallowUnknownFields|json.DontMatchCaseInsensitiveStructFields)
	signed := codec.Signed(f.Proof.Signed)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("the file is not a whole proof: %.200w", err)
	case len(bytes.TrimSpace(rest)) > 0:
		return nil, nil, errors.New("the file has more text after the proof")
	case len(signed) == 0:
		return nil, nil, errors.New("the file has no signature: save an answer with `levee query --proof FILE`")
	case f.Proof.Version < 1 || f.Proof.Version > version:
		return nil, nil, fmt.Errorf("the proof has format %d, and this program reads 1 to %d", f.Proof.Version, version)
	case !bytes.Equal(f.Proof.Authority, authority):
		return nil, nil, errors.New("the proof is signed with another key than this Authority's: is it from another cluster?")
	case signed[0] != kindStatement || !signed.By(authority):
		return nil, nil, errors.New("the Authority's signature does not match: the signed statement or its evidence was changed")
	}
	s, err := decode(signed[1 : len(signed)-ed25519.SignatureSize])
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("the signed statement cannot be read: %w", err)
	case f.Proof.Version != s.Version:
		return nil, nil, fmt.Errorf("the version was changed: the file says %d, but the Authority signed %d", f.Proof.Version, s.Version)
	case f.Proof.Query != s.Query:
		return nil, nil, fmt.Errorf("the query was changed: the file says %q, but the Authority answered %q", f.Proof.Query, s.Query)
	}
	return &f.Answer, s, nil
}

// decode reads a statement of any version. One of version 1 does not name it.
func decode(body []byte) (*Statement, error) {
	var head struct{ Version int }
	if err := codec.DecodeOwn(body, &head); err != nil {
		return nil, err
	}
	if head.Version == 0 {
		return decodeV1(body)
	}
	s := new(Statement)
	return s, codec.DecodeOwn(body, s)
}
