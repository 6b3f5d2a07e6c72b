package proof_test

import (
	"encoding/json"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof"
)

func TestVersion2StillVerifies(t *testing.T) {
	var secret keys.Authority
	if err := json.Unmarshal(stored(t, "../format-2/authority.json"), &secret); err != nil {
		t.Fatal(err)
	}
	for name, label := range map[string]api.Label{"proof-all.json": api.Suspect, "proof-retired.json": api.GapsExplained} {
		v, err := proof.Verify(stored(t, "../format-2/"+name), secret.Public(roster.Span{}).Authority, &secret)
		if err != nil || !v.Recomputed || v.Label != label {
			t.Errorf("%s: %+v, %v", name, v, err)
		}
	}
}
