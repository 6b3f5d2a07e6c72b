package revision

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
)

var (
	authority  = keys.Authority{Secret: keys.Secret{1}}
	rootKey, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	signers    = Signers{Root: &rootKey.PublicKey, Authority: authority.Key()}
	storage3   = Process{"storage", 3}
)

func revise(t *testing.T, b *Book, key crypto.Signer, by string, c Change) {
	t.Helper()
	if err := b.Revise(key, &api.Action{By: by}, c); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheRootChangesWhoBelongs(t *testing.T) {
	b := NewBook(signers)
	stranger := keys.Authority{Secret: keys.Secret{2}}.Signer()
	for _, err := range []error{
		b.Revise(authority.Signer(), nil, NewRekey(keys.Root{}, storage3, 1)),
		b.Revise(authority.Signer(), nil, Change{Rotate: []Rotate{{Name: OperatorToken, Generation: 1}}}),
		b.Revise(stranger, nil, Change{AddToken: &Token{Name: "thief"}}),
	} {
		if !errors.Is(err, ErrSignature) || b.State().Number != 0 {
			t.Errorf("got %v, and revision %d", err, b.State().Number)
		}
	}
}

func TestTwoSidesOfAPartitionEndAlike(t *testing.T) {
	west, east := NewBook(signers), NewBook(signers)
	for side, b := range map[string]*Book{"west": west, "east": east} {
		revise(t, b, authority.Signer(), side, Change{AddToken: &Token{Name: "dana", Hash: HashOf(side)}})
		revise(t, b, rootKey, side, NewRekey(keys.Root{}, storage3, 1))
	}
	revise(t, west, authority.Signer(), "west", Change{RevokeToken: "dana"})
	revise(t, west, authority.Signer(), "west", Change{AddToken: &Token{Name: "dana", Hash: HashOf("again")}})
	backwards := west.State().Signed()
	slices.Reverse(backwards)
	if err := errors.Join(east.Add(backwards...), west.Add(east.State().Signed()...)); err != nil {
		t.Fatal(err)
	}
	s := west.State()
	if !reflect.DeepEqual(s, east.State()) || len(s.Actions) != 6 {
		t.Fatalf("west has %+v, east %+v", s.Actions, east.State().Actions)
	}
	if _, good := s.Tokens[HashOf("again")]; !good || len(s.Tokens) != 1 || len(s.LaterKeys(3)) != 1 || s.Generation(storage3) != 1 {
		t.Errorf("the tokens are %+v, and storage 3 has %d later keys", s.Tokens, len(s.LaterKeys(3)))
	}
}

func TestATokenWithTheHighestNumberCanStillBeRevoked(t *testing.T) {
	b := NewBook(signers)
	planted, err := sign(authority.Signer(), Revision{Number: maxNumber, Change: Change{AddToken: &Token{Name: "thief"}}})
	if err = errors.Join(err, b.Add(planted)); err != nil {
		t.Fatal(err)
	}
	if revise(t, b, authority.Signer(), "ana", Change{RevokeToken: "thief"}); len(b.State().Tokens) > 0 {
		t.Error("it survives")
	}
}
