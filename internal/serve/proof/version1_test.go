package proof_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/proof"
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

// asVersion1 signs the story as version 1 would have, with that version's word on subregion 0.
func (s *story) asVersion1(unavailable string) []byte {
	a, section := s.Answer, s.Sections[0]
	a.Started, a.Heading = 0, api.Heading{}
	for i := range a.Readings {
		a.Readings[i].KM = 0
	}
	for i := range a.Gaps {
		a.Gaps[i].Value = nil
	}
	type fields = map[string]any
	signed := codec.Sign(signer.Signer(), 'P', fields{"Query": s.Query, "Answer": a, "Issued": s.Issued, "Network": s.Network, "Storage": s.Storage,
		"Sections": []fields{{"Subregions": section.Subregions, "Batches": section.Batches, "Evidence": section.Evidence,
			"Standings": []fields{{"Unavailable": unavailable}}, "Orders": []ledger.OrderV1{{Sensor: section.Orders[0].Sensor, Retire: true, Heard: -1}}}}})
	envelope := must(json.Marshal(fields{"version": 1, "query": s.Query, "authority": authorityKey(), "signed": signed}))
	return slices.Concat(bytes.TrimSuffix(must(json.Marshal(a)), []byte("}")), []byte(`,"proof":`), envelope, []byte("}"))
}

func TestVersion1sLabelsAreWorkedOutAgainToo(t *testing.T) {
	for _, tc := range []struct {
		unavailable string
		label       api.Label
		holds       bool
	}{{"", api.Suspect, true}, {"", api.Complete, false}, {"down", api.Unavailable, true}, {"down", api.Suspect, false}} {
		s := newStory()
		s.Answer.Subregions[0].Label, s.Answer.Subregions[0].Retired = tc.label, 0
		if _, err := proof.Verify(s.asVersion1(tc.unavailable), authorityKey(), &signer); (err == nil) != tc.holds {
			t.Errorf("%+v: %v", tc, err)
		}
	}
	// A window that ends just as the network begins is held to its evidence.
	s := newStory()
	s.Answer.To, s.Answer.Label, s.Answer.Readings, s.Answer.Gaps = s.plan.Start.Stamp(), api.Complete, nil, nil
	s.Query = api.Query{Kind: "pressure", From: s.Answer.From, To: s.Answer.To}.Values().Encode()
	if _, err := proof.Verify(s.asVersion1(""), authorityKey(), &signer); err == nil || !strings.Contains(err.Error(), "label was changed") {
		t.Errorf("got %v", err)
	}
}
