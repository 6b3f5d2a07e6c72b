package proof

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"os"
	"strings"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

func TestAKeptAnswerVerifiesOnlyAsItWasSigned(t *testing.T) {
	signer := kept.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	public := signer.Key.Public().(ed25519.PublicKey)
	type object = map[string]any
	file := func(subject string, tallied int) (f object) {
		action := api.Action{At: 5000, What: api.VerbAck, Subject: subject, Comment: "2027-01-05T04:20:28.790123 <é>"}
		action.Kept = kept.IDOf(action)
		content, err := KeptText(signer.Answer(kept.Order{Action: action}, 5001, &api.Answer{Label: api.Unavailable, Tallies: []api.Tally{{Readings: tallied}},
			Readings: []api.Reading{{Sensor: len(subject), Value: 90}}, Gaps: []api.Gap{{Band: &api.Band{new(80.0), nil}}}}), public)
		if err != nil || !IsKept(content) || json.Unmarshal(content, &f) != nil {
			t.Fatalf("%s: %v", content, err)
		}
		return f
	}
	for tallied, state := range []api.KeptState{api.KeptWhole, api.KeptCut} {
		f := file("a", tallied)
		var reformatted bytes.Buffer
		_ = json.Indent(&reformatted, []byte(text(f)), "", "\t")
		if v, err := VerifyKept(reformatted.Bytes(), public); err != nil || v.Kept.State != state || (f["label"] != nil) != (state == api.KeptWhole) {
			t.Errorf("%s: %+v, %v", state, v, err)
		}
	}
	in := func(f object, name string) object { return f[name].(object) }
	for want, edit := range map[string]func(f object){
		"the label was changed":       func(f object) { f["label"] = "complete" },
		"was removed":                 func(f object) { f["readings"] = []any{} },
		"the action was changed":      func(f object) { f["action"] = file("bb", 0)["action"] },
		"the description was changed": func(f object) { in(f, "kept")["taken"] = api.Time(5000) },
		"the entries are not those":   func(f object) { in(f, "proof")["entries"] = in(file("bb", 0), "proof")["entries"] },
		"signature does not match":    func(f object) { in(f, "proof")["signed"] = make([]byte, 100) },
		`"state":"summary"`:           func(f object) { delete(in(f, "proof"), "entries") },
		"unknown field":               func(f object) { f["remark"] = "all was well" },
		"added, removed or made null": func(f object) { delete(in(f, "totals"), "silent") },
		`signed is "cut"`: func(f object) {
			maps.Copy(f, file("a", 1))
			delete(f, "excerpt")
		},
	} {
		f := file("a", 0)
		edit(f)
		if _, err := VerifyKept([]byte(text(f)), public); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
}

func TestAKeptAnswerThatIsSavedWithoutWhatWasShownVerifiesAndTellsIt(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	action := api.Action{At: 5000, What: api.VerbNote}
	action.Kept = kept.IDOf(action)
	order := kept.Order{Action: action, Shown: &api.ShownAnswer{Label: api.Complete}}
	f, err := keptFileOf(kept.Signer{Key: private}.Answer(order, 5001, &api.Answer{Label: api.Unavailable}), public)
	if err != nil {
		t.Fatal(err)
	}
	f.Kept.Shown = nil
	if v, err := VerifyKept([]byte(text(f)), public); err != nil || !strings.Contains(v.Kept.String(), "DIFFERS") {
		t.Errorf("%+v: %v", v, err)
	}
	f.Kept.Shown = &api.ShownAnswer{Label: api.Unavailable}
	if _, err := VerifyKept([]byte(text(f)), public); err == nil {
		t.Error("what was shown can be changed")
	}
}

func TestAKeptAnswerOfTheFirstFormatStillVerifies(t *testing.T) {
	content, err := os.ReadFile("testdata/kept-1.json")
	var f keptFile
	if err != nil || json.Unmarshal(content, &f) != nil {
		t.Fatal("cannot read the file: ", err)
	}
	if v, err := VerifyKept(content, f.Proof.Authority); err != nil || v.Kept.String() != "complete, 144 readings, 0 gaps" {
		t.Errorf("%+v: %v", v, err)
	}
}
