package salvage

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

func TestALostRevocationIsRepeatedOnlyForTheTokenThatItEnded(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 3))
	if err != nil {
		t.Fatal(err)
	}
	var center keys.Authority
	revise := func(b *revision.Book, what string, c revision.Change) {
		if err := b.Revise(center.Signer(), &api.Action{What: what, Subject: "token dana"}, c); err != nil {
			t.Fatal(err)
		}
	}
	bookWith := func(secret string) *revision.Book {
		b := revision.NewBook(revision.Signers{Authority: center.Key()})
		revise(b, api.VerbAddToken, revision.Change{AddToken: &revision.Token{Name: "dana", Hash: revision.HashOf(secret)}})
		return b
	}
	lost := bookWith("stolen")
	revise(lost, api.VerbRevokeToken, revision.Change{RevokeToken: "dana"})
	for secret, want := range map[string]bool{"stolen": true, "given out since": false} {
		_, reply, err := Sifter{Plan: plan, Authority: center, Revisions: bookWith(secret)}.Sift(api.Salvage{Revisions: lost.State().Signed()})
		if listed := slices.ContainsFunc(reply.Unrepeated, func(a api.Action) bool { return a.What == api.VerbRevokeToken }); err != nil || listed != want {
			t.Errorf("with the token %q, the revocation is listed: %v, %v", secret, listed, err)
		}
	}
}
