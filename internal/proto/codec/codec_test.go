package codec

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
)

func TestAStatementNeedsItsKindABodyAndAWholeKey(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	public, signed := ed25519.PublicKey(key[32:]), Sign(key, 1, 7)
	var n int
	if err := signed.Peek(1, &n); err != nil || n != 7 || !errors.Is(signed.Peek(2, &n), ErrSignature) || !signed.By(public) || signed.By(nil) {
		t.Errorf("got %d, %v, or it passes as another kind or with no key", n, err)
	}
	for _, short := range []Signed{nil, bytes.Repeat([]byte{1}, ed25519.SignatureSize), ed25519.Sign(key, nil)} {
		if !errors.Is(short.Peek(1, &n), ErrSignature) || short.By(public) {
			t.Errorf("%x passes", short)
		}
	}
}

func TestAValueThatCannotBeEncodedIsNotStoredAsNothing(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("there is no panic")
		}
	}()
	Encode(func() {})
}
