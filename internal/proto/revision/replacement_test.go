package revision

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"math"
	"reflect"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
)

// successor is a book under a new root.
type successor struct {
	*Book
	key  *ecdsa.PrivateKey
	root keys.Root
}

func replaced(t *testing.T, old *State) successor {
	t.Helper()
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	signer := authority.Replaced(keys.Secret{9}, nil)
	next := successor{NewBook(Signers{Root: &key.PublicKey, Authority: signer.Key(), RootNumber: 1}), key, keys.RootOf([]byte("next"))}
	again, err := old.SignedAgain(key, signer.Signer(), 0)
	if err := errors.Join(err, next.Adopt(again...)); err != nil {
		t.Fatal(err)
	}
	change, err := NewReplacement(next.State(), next.Signers, next.root, 4, rootKey)
	if err := errors.Join(err, next.Revise(key, &api.Action{At: 100_000}, change)); err != nil {
		t.Fatal(err)
	}
	return next
}

func TestANewRootKeepsEveryChangeButTheTokens(t *testing.T) {
	rekey := NewRekey(keys.Root{}, storage3, 1)
	old := bookOf(t, rekey, NewToken(Token{Name: "dana", Hash: HashOf("dana's"), Operator: true}))
	dana := old.State().Tokens[HashOf("dana's")].Bearer
	err := errors.Join(
		old.Revise(authority.Signer(), &api.Action{At: 900_000}, Change{Rules: &Rules{Chosen: true}, By: &dana}),
		old.Revise(rootKey, nil, Change{Rotate: []Rotate{{OperatorToken, math.MaxInt, HashOf("thief's")}}}),
	)
	if err != nil {
		t.Fatal(err)
	}
	next := replaced(t, old.State())
	s := next.State()
	if s.Lacks(old.State().IDs()) || len(s.Tokens) > 0 || !s.HasEnded(dana) || s.Rotated[OperatorToken].Hash != HashOf(next.root.Token(OperatorToken, 1)) {
		t.Errorf("a revision is lost, or a token is left: %+v, %+v", s.Tokens, s.Rotated)
	}
	if want := []ed25519.PublicKey{rekey.Rekey.Key, next.root.Signer(3, 1).Public().(ed25519.PublicKey)}; !reflect.DeepEqual(s.LaterKeys(3), want) || s.KeysLockedOut(3) != 1 || s.KeysLockedOut(2) != 0 {
		t.Errorf("storage 3 has the keys %x, of which %d are locked out", s.LaterKeys(3), s.KeysLockedOut(3))
	}

	// Once it is dated, it disowns what the old tokens do later, and voids no revision that it has kept.
	dating := s.DatingOf(s.UndatedEndings()[0], 100_000)
	if err := errors.Join(next.Revise(next.key, nil, Change{Dating: &dating}), next.Revise(next.key, nil, NewToken(Token{Name: "dana", Hash: HashOf("new")}))); err != nil {
		t.Fatal(err)
	}
	s = next.State()
	for _, by := range []Bearer{dana, {Name: "unknown", Grant: ID{1}}, *old.State().BuiltIn(OperatorToken)} {
		if s.Disowns(by, 100_000) && by.Name != OperatorToken || !s.Disowns(by, 200_000) {
			t.Errorf("%s is disowned too early, or never", by.Name)
		}
	}
	rules := 0
	for range s.RuleChanges() {
		rules++
	}
	if rules != 1 || s.Disowns(*s.BuiltIn(OperatorToken), 200_000) || s.HasEnded(s.Tokens[HashOf("new")].Bearer) {
		t.Errorf("%d sets of rules stand, or a new token does not count", rules)
	}
}

func TestTheOldKeysSignNothingForTheNewRoot(t *testing.T) {
	old := bookOf(t)
	next := replaced(t, old.State())
	token := NewToken(Token{Name: "mallory", Hash: HashOf("mine"), Operator: true})
	byRoot, _ := next.State().Sign(rootKey, nil, token)
	byAuthority, _ := next.State().Sign(authority.Signer(), nil, token)
	for _, s := range []Signed{byRoot, byAuthority} {
		// The second would plant a token before the replacement, to be signed again by it.
		if !errors.Is(next.Add(s), ErrSignature) || !errors.Is(old.Add(s), ErrSignature) {
			t.Error("a token for the new root passes")
		}
	}
	if err := old.Revise(rootKey, nil, NewRestore(old.State(), 5000)); err != nil || replaced(t, old.State()).State().Era != 0 {
		t.Errorf("a thief's restore is signed again, or %v", err)
	}
	r := Peek(next.State().Signed())[0].Change.Replacement
	if !r.WarrantedBy(&rootKey.PublicKey) || r.WarrantedBy(&next.key.PublicKey) || r.Signers().StateOf(next.State().Signed()).RootNumber != 1 {
		t.Error("the record does not show who made it, or which keys it brings")
	}
}
