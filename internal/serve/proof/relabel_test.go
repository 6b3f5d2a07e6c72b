package proof_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof"
)

func TestAProofOfVersion2CannotPassForAnother(t *testing.T) {
	var secret keys.Authority
	if err := json.Unmarshal(stored(t, "../format-2/authority.json"), &secret); err != nil {
		t.Fatal(err)
	}
	for _, other := range []string{`"version":1`, `"version":3`} {
		edited := bytes.Replace(stored(t, "../format-2/proof-retired.json"), []byte(`"version":2`), []byte(other), 1)
		if _, err := proof.Verify(edited, secret.Public(roster.Span{}).Authority, nil); err == nil || !strings.Contains(err.Error(), "the version was changed") {
			t.Errorf("with %s it gives %v", other, err)
		}
	}
}
