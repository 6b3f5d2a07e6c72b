package codec

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestRememberedSignaturesPassOnlyWhatEd25519Does(t *testing.T) {
	RememberSignatures()
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	impostor := slices.Concat(other[:32], key[32:])
	public, othersPublic := ed25519.PublicKey(key[32:]), ed25519.PublicKey(other[32:])
	for n := range 3 {
		signed := Sign(key, 1, n)
		if !known.Load().has(fingerprintOf(public, signed)) {
			t.Error("a new signature is not remembered")
		}
		for range 2 {
			if !signed.By(public) || signed.By(othersPublic) {
				t.Error("a signature does not pass under its own key alone")
			}
			if Sign(impostor, 1, n).By(public) {
				t.Error("a private key passes for the public key that it only names")
			}
			for i := range signed {
				signed[i] ^= 1
				if signed.By(public) {
					t.Errorf("a statement passes with byte %d changed", i)
				}
				signed[i] ^= 1
			}
		}
	}
}
