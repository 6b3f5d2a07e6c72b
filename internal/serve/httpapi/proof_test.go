package httpapi

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/serve/proof"
)

var publicKey = authority.Public(roster.Span{}).Authority

func TestAProofAcrossShardsVerifies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := alarming(0, 7)
	text := must(w.client(0).Proof(t.Context(), q)).Body
	for _, secret := range []*keys.Authority{nil, &authority} {
		v, err := proof.Verify(text, publicKey, secret)
		if err != nil || v.Label != api.Suspect || v.Readings != len(w.produced(q)) || v.Withheld != 4 || v.Denials < 2 ||
			!slices.Equal(v.Proven, []string{"storage 3"}) || v.Recomputed != (secret != nil) {
			t.Errorf("got %+v, %v", v, err)
		}
	}
	stranger := keys.Authority{}.Public(roster.Span{}).Authority
	if _, err := proof.Verify(text, stranger, nil); err == nil || !strings.Contains(err.Error(), "another key") {
		t.Errorf("with a stranger's key: %v", err)
	}

	w.kill(2)
	w.kill(3)
	if v, err := proof.Verify(must(w.client(0).Proof(t.Context(), q)).Body, publicKey, &authority); err != nil || v.Label != api.Unavailable {
		t.Errorf("without one shard: %+v, %v", v, err)
	}
}

type object = map[string]any

func TestAnEditedProofFailsWithTheReason(t *testing.T) {
	t.Parallel()
	text := must(newWorld(t, settled).client(0).Proof(t.Context(), alarming(1, 3))).Body
	first := func(f object, list string) object { return f[list].([]any)[0].(object) }
	for reason, edit := range map[string]func(f object){
		"":                       func(object) {}, // sorted and indented, as jq leaves it
		"the reading of":         func(f object) { first(f, "readings")["value"] = 79.9 },
		"was removed (1 in all)": func(f object) { f["readings"] = f["readings"].([]any)[1:] },
		"was added (1 in all)":   func(f object) { f["readings"] = append(f["readings"].([]any), first(f, "readings")) },
		"the gap of sensor 45":   func(f object) { f["gaps"] = f["gaps"].([]any)[1:] },
		"the label was changed: the file has complete, but the signed answer has suspect": func(f object) { f["label"] = "complete" },
		"the part of subregion 1 was changed":                                             func(f object) { first(f, "subregions")["label"] = "complete" },
		"the watermark was changed":                                                       func(f object) { f["watermark"] = "2028-01-01T00:00:00.000Z" },
		"the query was changed":                                                           func(f object) { f["proof"].(object)["query"] = "kind=pressure&last=1h" },
		"the heading was changed":                                                         func(f object) { f["query"].(object)["kind"] = "moisture" },
		"the version was changed":                                                         func(f object) { f["proof"].(object)["version"] = 1 },
		"not a whole proof":                                                               func(f object) { f["Label"] = "suspect" },
		"no signature":                                                                    func(f object) { delete(f, "proof") },
		"signature does not match": func(f object) {
			signed := f["proof"].(object)["signed"].(string)
			f["proof"].(object)["signed"] = signed[:400] + signed[404:]
		},
	} {
		var f object
		if err := json.Unmarshal(text, &f); err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(reason, "the reading of") {
			reason = "the reading of sensor " + string(must(json.Marshal(first(f, "readings")["sensor"])))
		}
		edit(f)
		_, err := proof.Verify(must(json.MarshalIndent(f, "", " ")), publicKey, nil)
		if (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
	if _, err := proof.Verify(text[:len(text)/2], publicKey, nil); err == nil || !strings.Contains(err.Error(), "not a whole proof") {
		t.Errorf("half a file: %.300v", err)
	}
	// A person, like some parsers, would read the first label and not the signed one.
	twice := append([]byte(`{"label":"complete",`), text[1:]...)
	if _, err := proof.Verify(twice, publicKey, nil); err == nil || !strings.Contains(err.Error(), "a field twice") {
		t.Errorf("two labels: %.300v", err)
	}
}

// A control center that signs a false answer is caught by the evidence.
func TestAFalseAnswerFailsThoughSigned(t *testing.T) {
	t.Parallel()
	var file struct{ Proof struct{ Signed codec.Signed } }
	if err := json.Unmarshal(must(newWorld(t, settled).client(0).Proof(t.Context(), alarming(0, 3))).Body, &file); err != nil {
		t.Fatal(err)
	}
	for reason, lie := range map[string]func(*proof.Attestation){
		"was removed": func(s *proof.Attestation) { s.Answer.Readings = s.Answer.Readings[1:] },
		"was changed": func(s *proof.Attestation) { s.Answer.Readings[0].Value++ },
		"the label":   func(s *proof.Attestation) { s.Answer.Label = api.Complete },
		"the gap of sensor 45": func(s *proof.Attestation) {
			s.Answer.Gaps, s.Answer.Subregions[1].Label = s.Answer.Gaps[1:], api.Complete
		},
		"the heading": func(s *proof.Attestation) { s.Answer.Query.Above = nil },
		"sensor 131 at 2027-01-04T10:00:28.873Z is not proven withheld": func(s *proof.Attestation) {
			*s.Answer.Gaps[1].Value, *s.Sections[0].Evidence[1].Value = 84, 84
		},
		"not proven withheld": func(s *proof.Attestation) { s.Answer.Gaps[0].Cause = api.Withheld },
		// Dropping a row together with its report leaves a silent slot.
		"gap of sensor": func(s *proof.Attestation) {
			row := s.Answer.Readings[0]
			s.Answer.Readings = s.Answer.Readings[1:]
			plan := must(roster.NewPlan(s.Network))
			for i, signed := range s.Sections[0].Batches {
				b := must(signedlog.ParseBatch(signed))
				b.Entries = slices.DeleteFunc(b.Entries, func(entry []byte) bool {
					r, _ := b.RowOf(plan, entry)
					return int(r.Sensor) == row.Sensor && plan.TimeOf(r.Slot).Stamp() == row.Time
				})
				s.Sections[0].Batches[i] = signedlog.Sign(authority.Storage(b.Log.Subregion).Signer, b.Contents).Signed
			}
		},
	} {
		var s proof.Attestation
		if err := file.Proof.Signed.Peek('P', &s); err != nil {
			t.Fatal(err)
		}
		lie(&s)
		if _, err := proof.Verify(must(proof.Sign(&s, authority)), publicKey, &authority); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	q := alarming(3, 3)
	q.To = q.From + 2000
	plan := must(roster.NewPlan(roster.DefaultConfig(start, 4)))
	a := api.Answer{Label: api.Unavailable, From: q.From, To: q.To, Started: start.Stamp(), Subregions: []api.Part{{Subregion: 3, Label: api.Unavailable}}}
	a.Heading = query.Heading(plan, q, &a)
	genuine := must(proof.Sign(&proof.Attestation{Query: q.Values().Encode(), Network: plan.Config, Answer: a}, authority))
	must(proof.Verify(genuine, publicKey, &authority))
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, text []byte) {
		if v, err := proof.Verify(text, publicKey, &authority); err == nil && v.Label != api.Unavailable {
			t.Errorf("verified as %s", v.Label)
		}
	})
}
