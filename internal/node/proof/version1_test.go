package proof_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/proof"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func stored(t testing.TB, name string) []byte {
	t.Helper()
	text, err := os.ReadFile("../../../testdata/format-1/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// verify checks a proof of the stored network with its secret.
func verify(t testing.TB, text []byte) (*proof.Verdict, error) {
	t.Helper()
	var secret keys.Authority
	if err := json.Unmarshal(stored(t, "authority.json"), &secret); err != nil {
		t.Fatal(err)
	}
	return proof.Verify(text, secret.Public(roster.Span{}).Authority, &secret)
}

func TestVersion1VerifiesUnderItsOwnRules(t *testing.T) {
	for name, label := range map[string]api.Label{
		"proof-all.json": api.Suspect, "proof-retired.json": api.GapsExplained,
		"proof-before-start.json": api.Complete, "proof-no-value.json": api.Complete,
	} {
		text := stored(t, name)
		if v, err := verify(t, text); err != nil || !v.Recomputed || v.Label != label || (v.Withheld > 0) != (label == api.Suspect) {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
		if _, err := verify(t, bytes.Replace(text, []byte(label), []byte(api.Unavailable), 1)); err == nil {
			t.Errorf("%s verifies with another label", name)
		}
	}
}
