// Package codec is the one encoding of messages, signed statements and disk
// records: CBOR, with limits that hold against a captured node.
package codec

import (
	"crypto/ed25519"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"
)

func limitedTo(elements int) cbor.DecMode {
	mode, err := cbor.DecOptions{MaxNestedLevels: 12, MaxArrayElements: elements, MaxMapPairs: 1 << 16}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

var decoder, ownDecoder = limitedTo(1 << 16), limitedTo(math.MaxInt32)

// Encode encodes one of the program's own types, which cannot fail.
func Encode(v any) []byte {
	b, err := cbor.Marshal(v)
	if err != nil {
		panic(err)
	}
	return b
}

var orderedEncoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode() // the options are valid

// EncodeInOrder encodes a map so that the same one always gives the same bytes.
func EncodeInOrder[K comparable, V any](m map[K]V) ([]byte, error) { return orderedEncoder.Marshal(m) }

// Decode decodes untrusted bytes.
func Decode(b []byte, v any) error { return decoder.Unmarshal(b, v) }

// DecodeOwn decodes what this node wrote to its own disk, whatever its size.
func DecodeOwn(b []byte, v any) error { return ownDecoder.Unmarshal(b, v) }

// Signed is an encoded statement followed by its Ed25519 signature. The first
// byte says what kind of statement it is, so that none passes as another.
type Signed []byte

// ErrSignature means a statement is not of the expected kind and signer.
var ErrSignature = errors.New("bad signature")

// Sign encodes and signs a statement.
func Sign(key ed25519.PrivateKey, kind byte, statement any) Signed {
	body := Assemble(kind, statement, nil)
	signed := append(body, ed25519.Sign(key, body)...)
	if k := known.Load(); k != nil {
		k.made(key, signed)
	}
	return signed
}

// Assemble puts a statement together with a signature that came apart from it.
func Assemble(kind byte, statement any, signature []byte) Signed {
	return append(append(Signed{kind}, Encode(statement)...), signature...)
}

// Peek decodes the statement without checking who signed it.
func (s Signed) Peek(kind byte, statement any) error {
	if len(s) <= ed25519.SignatureSize || s[0] != kind {
		return ErrSignature
	}
	return Decode(s[1:len(s)-ed25519.SignatureSize], statement)
}

// By reports whether key signed the statement.
func (s Signed) By(key ed25519.PublicKey) bool {
	if len(s) <= ed25519.SignatureSize || len(key) != ed25519.PublicKeySize {
		return false
	}
	if k := known.Load(); k != nil {
		return k.verify(key, s)
	}
	return s.verify(key)
}

func (s Signed) verify(key ed25519.PublicKey) bool {
	body := len(s) - ed25519.SignatureSize
	return ed25519.Verify(key, s[:body], s[body:])
}
