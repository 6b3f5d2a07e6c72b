package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"testing"
)

// FuzzTagIsHMAC holds both ways of tagging to the standard library.
func FuzzTagIsHMAC(f *testing.F) {
	for size := range 600 {
		f.Add(make([]byte, size), []byte("short"), byte(size))
	}
	f.Add([]byte("digest"), []byte("digesT"), byte(ForDigest))
	f.Add([]byte("digest"), []byte("dige"), byte(ForDigest))
	f.Fuzz(func(t *testing.T, first, second []byte, purpose byte) {
		key := Secret(sha256.Sum256(first))
		mac := NewMAC(key)
		for _, purpose := range []byte{purpose, purpose + 1} {
			for _, message := range [][]byte{first, first, second, first} {
				h := hmac.New(sha256.New, key[:])
				h.Write(append([]byte{purpose}, message...))
				want := Tag(binary.BigEndian.Uint64(h.Sum(nil)))
				if tag, again := mac.Tag(Purpose(purpose), message), mac.Retag(Purpose(purpose), message); tag != want || again != want {
					t.Fatalf("tags of %x are %x and %x, want %x", message, tag, again, want)
				}
			}
		}
	})
}

func TestDerivedKeysAreHMAC(t *testing.T) {
	secret := Secret{1, 2, 3}
	h := hmac.New(sha256.New, secret[:])
	h.Write([]byte("sensor\x00\x00\x00\x01\x02"))
	if got := secret.derive("sensor", 258); got != Secret(h.Sum(nil)) {
		t.Errorf("derived %x, want %x", got, h.Sum(nil))
	}
}

func BenchmarkTag(b *testing.B) {
	mac, message := NewMAC(Secret{1}), make([]byte, 16)
	for b.Loop() {
		mac.Tag(ForReceipt, message)
	}
}
