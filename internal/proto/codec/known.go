package codec

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// known is nil unless RememberSignatures has been called.
var known atomic.Pointer[signatures]

// RememberSignatures spares this process the check of a signature that it has lately made or
// checked, over the same bytes and under the same key. No result changes. It is for a
// process that plays both signer and reader, as a simulation does.
func RememberSignatures() {
	if known.Load() == nil {
		known.CompareAndSwap(nil, new(signatures))
	}
}

// signatures has the fingerprints of some valid signatures, and of the private keys that
// have made one. Each has a single place, and replaces what was there.
type signatures struct {
	mu     sync.Mutex
	places [1 << 14]fingerprint
}

// fingerprint is the hash of a public key and of a statement's hash, or of a private key.
type fingerprint [sha256.Size]byte

func fingerprintOf(key ed25519.PublicKey, s Signed) fingerprint {
	// The extra byte keeps it from being a private key's.
	var both [ed25519.PublicKeySize + sha256.Size + 1]byte
	hash := sha256.Sum256(s)
	copy(both[:], key)
	copy(both[ed25519.PublicKeySize:], hash[:])
	return sha256.Sum256(both[:])
}

func (k *signatures) place(f fingerprint) *fingerprint {
	return &k.places[int(binary.BigEndian.Uint16(f[:]))%len(k.places)]
}

func (k *signatures) has(f fingerprint) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return *k.place(f) == f
}

func (k *signatures) add(f fingerprint) {
	k.mu.Lock()
	defer k.mu.Unlock()
	*k.place(f) = f
}

// made notes a new signature. A private key whose halves do not match makes invalid
// ones, so each key's first is checked.
func (k *signatures) made(key ed25519.PrivateKey, s Signed) {
	public, signer := ed25519.PublicKey(key[ed25519.SeedSize:]), fingerprint(sha256.Sum256(key))
	if k.has(signer) || s.verify(public) {
		k.add(signer)
		k.add(fingerprintOf(public, s))
	}
}

func (k *signatures) verify(key ed25519.PublicKey, s Signed) bool {
	f := fingerprintOf(key, s)
	if k.has(f) {
		return true
	}
	valid := s.verify(key)
	if valid {
		k.add(f)
	}
	return valid
}
